---
area: sql
summary: Why schema diff tries the whole migration first, compares views by their plans, and keeps what a pg_dump cannot hold
---

# `schema diff` proves its result

## The problem

The command called two schemas equal once it found no statement to write. So each difference that it had no statement for passed as none (OP1 to OP3), and each thing that a dump cannot hold passed as unwanted (MA5).
It also printed the first proposal of a migration whose second could never be made, and the first is the one that drops things.

## The proof

It now runs every proposal on a copy of the catalogue, with all jobs taken as successful, and then compares the tables in full. Of 300 random pairs of schemas, 121 were reached and the rest refused.
Nearly all refusals were of narrower types, moved labels and `ERASABLE`. Six wanted `DROP NOT NULL` on a column whose index a constraint needs, which takes a proposal by hand.

The order of columns counts, although it is usual to write a new column in the middle of a file. `SELECT *` and an `INSERT` without a list go by that order, so a program that was tested on the file would misplace its values.

Rules are compared by the SQL that they are spelt as, and by the widths of their arithmetic. `CHECK (due <= day + 30)` is spelt with `30 * 86400`, and `n::bigint * n` without its cast, so each reads back as another rule. Such a rule cannot be added, and the command fails.

## Views

The options here and below were weighed by reasoning, and only the kept ones were built.

| Option | Why |
|---|---|
| Compare the names that each view is bound to | It misses a `*` in a subquery, and `pg_dump` rewrites the text of every view. |
| **Declare the wanted view on a copy, and compare the plans** | Kept. It is how `DROP ... CASCADE` already finds its views. |

## Dumps

| Option | Why |
|---|---|
| An option that keeps the rules | Whoever forgets it drops them. |
| Have `troth dump` carry them in a comment | It does nothing for a database that a migration tool made. |
| **Recognise a dump by its preamble, and keep what it need not hold** | Kept. One module says which rules and indexes mean the same in PostgreSQL, and both `troth dump` and `schema diff` ask it. |

A dump can hold a view, but `troth dump` gives PostgreSQL none, so a missing view is ambiguous. It is kept, since that can be undone.
