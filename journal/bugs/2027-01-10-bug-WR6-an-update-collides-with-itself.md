---
state: open
---

# WR6: an `UPDATE` with a subquery collides with itself

**Found by** an independent test of writes.

**How it shows.** `SET place = place + 1 WHERE list = (SELECT ...)` was rejected for a `UNIQUE` that its result keeps.

**Cause.** The client computes the `SET`, and sends one statement for each row. It orders those only if the table refers to itself.

**A fix to try.** Leave such a `SET` to validators, and order the rest in every table.

**Test.** The expected failure `wr6_...` in `crates/troth/tests/open-bugs`.
