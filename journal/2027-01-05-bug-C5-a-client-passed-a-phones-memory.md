# C5: a client passed a phone's 64 MiB

| How it showed | Heap before | After | The fix |
|---|--:|--:|---|
| A table of 120 empty columns, with honest servers and with a liar | 108 and 555 MiB | 12 MiB | A reply may show at most 524,288 / (4 + the query's width) rows and groups. Servers cut wide tables into shorter pages. |
| One liar sends 65,000 true rows in one reply | 67 MiB | 21 MiB | The same. Rows are also freed as they are shown. |
| Liars each hold back the last byte of 8 MiB | 16 MiB each | 12 MiB in all | Replies are collected in chunks, and the largest is cut off when those of one request pass 12 MiB. |
| An unindexed sort among 12 honest servers | 73 MiB | 26 MiB | All attempts share one budget. Past it the largest are dropped, except the leading one. |
| A grouping, `DISTINCT` or sort that fills the budget, even with one server | 57 to 127 MiB | at most 54 MiB | See below. |

The last row was found while fixing the others. Each page goes into a copy of the shared state, in case its cursor is bad, so a large state was held twice.
A state of over 4 MiB that yields no row now stays with its server. `SELECT DISTINCT` must share its state, and so gets half the budget. The budget also now
counts the spare room of sets and vectors. The wasm client runs the same code.

**The tests.** `client_memory`, and `spoilers: whatever_servers_do_to_answers_that_reach_the_budget`. The test `the_widest_reply_fits_the_memory` used to require that
8 million values be accepted, and now checks both sides of the limit.

**The cost.**
- The limit on rows changes the protocol: a new client refuses an old server's pages of wide tables. Queries of over 16 columns in all take more pages.
- `SELECT DISTINCT`, `count(DISTINCT ...)` and sorts of narrow rows are refused at fewer rows than before.
- A large grouping or sort pays for second opinions (29% more bytes in one case), and goes back to its first 4 MiB if its server dies.
- A liar that leads with a large state can have honest attempts dropped, and so cost up to its budget of 256 MiB.

**Still open.** A select list that is far wider than its tables can make one page take up to 512 MiB. `a_select_list_that_is_far_wider` shows it, as an expected failure.
The cure is to make such rows in parts. Replies that are kept as evidence are also held until a row is final.

**A wrong guess.** Reserving a reply's promised length at once lets each liar claim 8 MiB of address space with one byte.
