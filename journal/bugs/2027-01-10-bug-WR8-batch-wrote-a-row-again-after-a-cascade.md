---
state: fixed
---

# WR8: `BATCH` wrote a row again if it cascaded into the primary key

**Found by** an independent test of writes.

**How it showed.** Adding 100 to the codes 1 to 5 left 103, 104, 105, 902 and 1001.

**Cause.** Only a `SET` of the key itself was refused, but a cascade moves rows ahead of the cursor too.

**Fix.** Any write whose actions can set the table's primary key is refused. Other cascades into the table are still taken.

**Test.** `a_batch_is_refused_only_if_a_cascade_can_move_its_rows`, in `crates/testkit/tests/governance/meaning.rs`.

**Cost.** Such a write must fit one transaction.
