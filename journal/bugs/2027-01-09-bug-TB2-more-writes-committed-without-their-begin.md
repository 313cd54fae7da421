---
state: fixed
---

# TB2: more writes whose `BEGIN` was lost still committed

**Found by** an independent test of the proxy.

**How it showed.** Before a stray `ROLLBACK`, a `COPY`, a `\copy`, an `EXECUTE` and a write with `id>:a` all committed. So did any write if a `\set`, a `\gset` or a `SAVEPOINT` followed it, or if the script set `AUTOCOMMIT` on.

**Cause.** The reader of psql's files listed the harmless forms, and gave up at any other.

**Fix.** It now lists the few commands that can begin a transaction or pass over statements. It reads what `\g` sends as a statement, and knows variables wherever they stand.
A stray `SAVEPOINT` shows a lost `BEGIN` too. So does a stray `COMMIT` after such a `SAVEPOINT`, or after a comment that ends in `BEGIN;`.

**Test.** In `troth: proxy::damaged_scripts`, `a_lost_begin_is_noticed_whatever_the_write_and_whatever_follows_it`.

**Cost.** Such a damaged file has its other lone `\copy`s refused too.

**What is left.** Any other `COMMIT` without a `BEGIN` is not refused, because scripts that were written for Oracle end so, and run in PostgreSQL. That is part of G12.
