---
area: sql
summary: Why a replica's columns have the widest types, and how an older replica widens one without emptying it for its readers
---

# A replica alters its tables in place

## The problem

A replica dropped a table whose columns had changed, and copied it again (CL11, MA4). It had recorded the permanent ids all along, so `ALTER TABLE` can do the same. Renamed things pass through temporary names, since a proposal can swap two.

Two of PostgreSQL's rules remain. It changes no column's type under a view. And a change from `INTEGER` to `BIGINT` rewrites the table, after which an older snapshot finds it empty.

## Widening

The first three were ruled out by those rules, and not built.

| Option | Why |
|---|---|
| `ALTER TYPE` as in the ledger | It empties the table for older snapshots, and any `SELECT *` view stops the replica. |
| A new column, filled by `UPDATE` | An older snapshot sees NULLs, and users lose their indexes. |
| Rewrite while no reader has a snapshot | A reader that waits for the lock has one already. |
| **The widest type from the start** | Kept. No type is ever altered. It costs up to six bytes for a small integer. |
| **Wait for readers of earlier heights, then rewrite with `COPY FREEZE`** | Kept for the columns that Troth 0.3.0 made. Frozen rows are visible to every snapshot, and all remaining snapshots are of the height that those rows have. |

An added column's default becomes PostgreSQL's own default for existing rows, so that needs no copy either, and an older snapshot sees what `AS OF` gives.

## Locks

A change needs exclusive locks on tables that readers take in any order. It waits 200 ms for each, and otherwise gives all of them up and tries again with 200 ms more. So a deadlock does not stop the replica. Nothing has been timed.
