---
state: fixed
---

# TB12: a byte that was not UTF-8 split a transaction

**Found by** an independent test of the proxy.

**How it showed.** A block was pasted into interactive psql from a terminal in Latin-1. The proxy ended the connection at an accented name, psql connected again by itself, and the `DELETE` between `BEGIN` and `ROLLBACK` committed.

**Cause.** Every message that could not be read ended the connection, even if it had arrived whole. So did one of over 4 MiB.

**Fix.** Both are ordinary errors, which fail the transaction. The excess of a long message is read and dropped, up to PostgreSQL's own limit of 1 GiB.

**Test.** Four more stories in `proxy::by_hand`. One older story had expected the end of the connection, and now expects the same error and a ready session.

**Cost.** None.
