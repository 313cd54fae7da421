---
area: runs
summary: One scenario had been loosened and is restored; cut dumps, cut CSV files and some dates were still misread
---

# A second review of scripts, imports and the drafts of scenarios

An independent review, which wrote none of the product's code, looked at what 0.2.0 had released without one. It then searched again for input that is stored as something else, and **found further cases**. Some of them remain.

## The last changes of 0.2.0

These lie between f676edd1 and ffd7f27f.

| Change | Verdict |
|---|---|
| The order of `RETURNING` (d5099ac8) | Sound. 150 random upserts that assign to their own key ran through the proxy on four servers, against a model of PostgreSQL's rules. 94 gave the model's rows in its order, and both refused the other 56 |
| 40001 for a lost identity (a4089ce2) | Sound, by reading. Only the two guards of a foreseen id reach the new mark, so no `ASSERT` of a user's becomes a retry |
| The limit on ods files (d1cc93a0) | Sound, by reading. The same pass could see a formula that was never computed, and now refuses it |
| Following a fund in the app (e398d3b6), and its words for scopes (b2064e77) | Sound, by reading. The subscription starts at the height of the figures on the screen |
| The `sql` fuzz target passes over `BeforeFounding` (c90569f0) | A right correction, since the verifier gives that only after a proof. The target does not check that the time really is that early |
| The checker judges at a low priority (503c9ab7) | As strict. Every server has ended by then |
| `scripts/overload stall` (af6dac25) | Looser by one second of writes, as was recorded. No query is excused |

## The corrections to the drafts of scenarios

[The check of 0.2.0](2027-01-08-the-check-of-the-promises-of-0.2.0.md#runs-before-the-final-build) lists them. They are in d5f09ce5 and 58338ca1.

| Scenario | Verdict |
|---|---|
| `audits` | **Looser.** A question was narrowed to 2,500 ids because its several pages had broken promises 10 and 11. That was the product's doing, and no mistake of the test. The first form held on 0.2.0 with the same seed, 422704, so it is restored |
| `key-scopes` | The draft was wrong, since the manual allows a refusal without a receipt after 4 MB of rejections. But the scenario now never reaches that state. Only `a_key_cannot_use_more_than_its_share_even_by_being_rejected` does, with no real server |
| `subscriptions` | As strict. The last writes change all seven results, so every cursor must still pass every write of the load. The limit of 2 s is the same |
| `overload` | Stricter, with fewer cores and a quicker crowd |
| `approvals` | As strict. The servers get the same approval from another network |
| `closed-books` | Stricter. It also falsifies the date of the reversed entry |

## Further cases of input that is misread

All ran on four real servers of 0.2.0, with default settings, and each ended with exit code 0. Dates, amounts and workbooks were read by `--dry-run`.

| Input | What 0.2.0 made of it | Now |
|---|---|---|
| A script with `COPY ... FROM stdin;`, cut within a line of its data, through psql | 2, 25 or 250 in place of 2500 | Refused |
| The same, cut between two lines | Only the first rows | **Remains** |
| A CSV file that is cut within its last field | -12.00 in place of -1250.50 | **Remains** |
| `psql -1` on a script with its own `BEGIN`, cut before its `ROLLBACK` or between its writes | psql adds a `COMMIT`, so the first part is stored | **Remains** |
| A cut `WHERE` in the first statement after `\connect`, or after only a query that ends in `\gset` | It deletes too many rows, as in a file's first statement | **Remains** |
| `KES.500`, `INR.50` | 0.50 | Refused |
| `1.23457E+11` in a `NUMERIC` | 123457000000.00 | Refused |
| A formula that was never computed | NULL | Refused in ods. It **remains** in xls |
| `March 10-12`, `4 Mar 0930`, `4 Mar 2026 9:00-11:00` | The years 2012 and 930, and an offset of 11 hours | Refused |
| `Mar 4 1230`, the Hijri `1447/09/15`, the Thai `2569-03-04`, and a cell with 2026 in a date's format | The years 1230, 1447, 2569 and 1905 | **Remains** |
| `1403261230` or `1403202612`, for 14 March 2026 | Unix seconds in 2014 | It **remains** in a column of under six dates |

Nine scripts were cut at every byte, through psql and `psql -1`, and five of them also through `troth sql -f` and a pipe. **No cut through `troth sql` wrote anything that the whole script would not.**
The search also tried 140 spellings of dates, 61 of amounts, 22 workbooks and 74 variants of a CSV file. No variant was misread.

## The fuzzer

`cargo install cargo-fuzz` failed with the project's Rust, because a dependency's newest version needs a later one. The manual now says `--locked`.
`fuzz/run 20` then built, and ran all 28 targets on 1,476,554 inputs without a fault. It had three crowded cores, and its sources were those of 0.2.0 with some later changes to imports and the proxy.

## Changes after 0.2.0

| Change | What the review did, and found |
|---|---|
| Version 3 of the planner | 2,506 random queries, with every kind of join, NULLs, casts and a transaction's own writes, ran through the old and the new client. Only one differed: 300 sums of multiples in one `SELECT` are now too long to send, while 150 pass |
| The cheaper execution of rows | Two validators of 0.2.0 and two new ones took 1,690 random writes. Seven times one was killed, and its store was opened by the other version. Each then gave all 227,301 rows rightly, and none logged another header. Memory was not capped |
| Two rounds of an import at once | By reading, a kill could make a premature rejection final. That was fixed |
| The cap on a stamp's age | By reading, it had disabled the guard for machines that wake from a suspension. That was fixed before it landed |
| Three syncs for a view | No double vote was found, by reading. The first form made further syncs real, which was fixed. A validator of 0.2.0 takes the new record for a restore, so going back on more than f at once can halt the chain |
| Files that are removed in the background | By reading, unused ones went in another order than the library's. That was fixed |
