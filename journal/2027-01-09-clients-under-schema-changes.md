---
area: testing
summary: A seeded test compares new, idle and current clients with PostgreSQL while the schema changes
---

# Comparing clients with PostgreSQL while the schema changes

[An upsert lost rows](bugs/2027-01-09-bug-D1-an-upsert-went-by-a-dropped-unique.md) and [a view changed its meaning](bugs/2027-01-09-bug-D2-a-new-column-changed-a-view.md), although thousands of random statements agreed with PostgreSQL.
Those comparisons never changed the schema, and the tests of changes used clients that were current.

## The test

`js/troth/test/schema-changes.test.ts` runs 150 seeded steps on one validator and on PostgreSQL. A step is a change of the schema, a query, a saved answer, a subscription, a write, a transaction, or a transaction that stays open across a change.
It goes through the command, the proxy in either protocol, or the package. Its client is new, has missed a change, or is current. After every write, all tables are compared.
It is in TypeScript because the package is a library, whereas the other front ends are programs that any language can drive.

All tables take their columns from one list of six names. A new column therefore often captures a name that a view or a subquery has taken from another table. PostgreSQL gets triggers in place of `FOR EACH` and `REVOKE`.

## Results

| Program | Seeds | Result |
|---|---|---|
| 0bbf725c, through the command and the proxy | 0 to 3 | All four failed. Seeds 0 to 2 found views that had changed or could no longer be read. Seed 3 found an upsert that committed without its row |
| With the fixes | 104 to 125 | All agreed |

A seed takes about a minute on a busy machine. `./check` runs seed 0.

## What it leaves out

- It compares whether a statement fails, and not why. The order of rows is left to the other comparisons.
- A transaction that is open across a change may fail. Only its commit is held to PostgreSQL's result.
- It has one validator, so that every query must see every confirmed write without the wait of a strict read.

**A wrong guess.** The first version wrote `kind::text LIKE` in writes, which servers cannot evaluate. PostgreSQL now gets a `LIKE` for labels instead.
Three of the seeds 100 to 111 then failed for mistakes in the test: its stand-in for `REVOKE` could not be repeated, and it did not expect the command's status `refused` for an error in a value.
