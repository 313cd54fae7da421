---
state: open
---

# ST3: one short query takes the proxy all its memory

**Found by** an independent test of the system's limits.

**How it shows.** A join on `repeat(g::text, 10000)` had the proxy killed at 2,000 MB, where 512 MiB are the bound.

**Cause.** `Evaluation::attach` does not count the keys that it collects, and `aggregate` drops the bytes that `Total::add` returns.

**A fix to try.** Count both against the room.

**Test.** The expected failure `st3_...` in `crates/troth/tests/open-bugs`.
