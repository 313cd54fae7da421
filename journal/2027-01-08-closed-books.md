---
area: sql
summary: Months close by the block's time, and reversals are plain constraints
---

# Closed books

In an independent review, a charity deleted a payment of 99,000.00, added another dated ten months back, and cut a third to a hundredth. Every proof stayed right.

## Closing a period

One option was a table in which each charity records the date up to which it has closed its books. That needs a new kind of constraint, and a dishonest charity would never close anything.
A `CHECK` on the block's time closes each month by itself, and needed no change to execution. The month stays open for 90 days, since the workload back-dates entries by up to that much.

## Reversals

| Option | Outcome |
|---|---|
| A new kind of constraint that compares a row with its negated parent | One column fewer, but new code in every validator |
| A rule over sums, by the id of the original entry | Every ordinary entry would have to repeat its own id, which breaks every writer |
| A foreign key over the entry's id and amount, a `CHECK` and a `UNIQUE` | Chosen. It is plain SQL, and ordinary entries do not change. It costs one more index |

At first a reversal could be dated before its entry. An entry in April with a reversal in March then lowered the year's total up to March.
The foreign key now covers the entry's date too, and a `CHECK` compares the two dates. That takes one more column.

## Funds

We first left `funds` open. An independent review then swapped two funds' ids in one `UPDATE`, which the foreign key allows, so closed months showed under another name. A rename did the same.

| Option | Outcome |
|---|---|
| Revoke every update of `funds` | Budgets could no longer change |
| Move budgets to a table of their own | It breaks every program that reads or writes a budget |
| `REVOKE UPDATE (id, charity, name)` | Chosen. As in PostgreSQL, it judges the columns that a statement sets, so it compares no rows. Each column is its own rule, so a rejection names the column |

## What else had to change

The client used to refuse a revoked write by itself, so its writer had no proof that validators would. It now sends the write, and gets a proven rejection.

The demo's first step was to record a bill from last March, which is one of the three rewrites. It now audits last month, and ends by having all three rejected.
