---
area: recovery
summary: A damaged segment is rebuilt from a verified query, and checked against its seal
---

# Damaged segments are fetched by ordinary queries

One damaged page used to cost a whole state sync, and a quorum of the other servers.

A segment's seal is in the journal, so it outlives the image. Its summary bounds the lost rows, and its hash tells whether a replacement is right.
So a repair needs no new message: it asks for every version within those bounds, as of the saved height. [docs/storage.md](../docs/storage.md#repair) has the steps.

| Damage, in a table of 6,000 rows with text keys and NULLs (*measured*) | Segments | Bytes fetched |
|---|--:|--:|
| A running validator, in all ten tries that had images: primary, secondary, history, receipts and keys | 25 | 386,461 |
| A mirror, in its whole primary index and that index's history | 20 | 318,073 |
| A mirror, in a whole index on texts, a quarter of them too long for a summary, and in that history | 26 | 471,095 |

The first repair took 118 ms, and the server answered again 0.9 s after it met the damage.

We did not build two other designs. A request for a segment by its hash fails as soon as the peer has changed that segment. A repair inside the running server
would spare the stop, but execution would have to wait for the network in the middle of a block.

**The cost** is that the server stops, and reads its whole file. That finds all the damage at once, but it has not been timed on a large state.
Where long texts leave a summary without useful bounds, the query may find most of a table, and the server then falls back to a state sync.
