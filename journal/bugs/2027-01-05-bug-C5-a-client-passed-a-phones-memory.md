---
state: fixed
---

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

**Review.** An independent review ran the real binary under a cap of 64 MiB. Against three hoarding liars it timed out, and a sort of 10,000 rows among twelve honest addresses finished.
`the_widest_reply_fits_the_memory` had come to accept any error, and had lost its largest reply. It now requires the right refusal, also for that reply. The review fixed four more faults, with tests in `client_memory`.

| The fault | The fix | The cost |
|---|---|---|
| Three liars that each held 3 MiB had an honest reply of 4 MiB cut off every time, so the answer timed out. | A server whose reply is cut off keeps its turn, and is asked for a small page. If its reply is the largest again, an older one goes. | More than f liars may still crowd out a page that hostile keys keep at several MiB. |
| A select list far wider than its table could make 512 MiB of one page. | The rows of a page may take 32 MiB. Past that, its server starts again with smaller pages. A row of over 128 values is measured before it is made. | Each server may send up to three pages in vain. A query is refused if even its smallest page makes over 32 MiB, or if its groups make over 48 MiB of rows. |
| Groups were measured only after a whole page, so 1,600 copies of a long key took 93 MiB. | What each row adds to the groups is counted as it is added. | A grouping of over 32 MiB is now refused even if it comes in one reply. |
| Replies that were kept as evidence stayed in memory until a row was final, which for a total can be 256 MiB. | `troth sql --save` writes each to a temporary file as it comes. Other callers are refused once such replies pass the budget. | The JavaScript package cannot give evidence for a total of over 32 MiB of proofs. |

`hostile: a_select_list_cannot_blow_up_a_reply` now expects its refusal at 32 MiB, not 512.

A second review read how `--save` spools its replies, and found no way for a failure to leave a file that verifies as a whole answer. It did not fill a disk.
`evidence_is_spooled_or_refused` failed without the limit on evidence. The two changed tests still require their exact refusals.

**A wrong guess.** Reserving a reply's promised length at once lets each liar claim 8 MiB of address space with one byte.
