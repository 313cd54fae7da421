---
state: fixed
---

# Y3: an upstream that doled out blocks kept a mirror behind for good

**How it showed.** A mirror's honest upstream no longer had its next block. A liar supplied one true block a second, where the chain makes four, and the mirror never took a snapshot.

**Cause.** Any new block stopped the clock that leads to a snapshot.

**Fix.** Each upstream that lacks the next block starts a clock of its own, which stops only when the mirror reaches the height that this upstream proved.
Blocks earn back half of the time that they span, and waiting for the executor does not count. So a liar must supply blocks at twice the chain's pace, or the mirror takes its snapshot.

**Test.** `troth: sync_liars::an_upstream_that_doles_out_old_blocks_cannot_keep_a_mirror_from_its_snapshot`, which fails without the fix.

**Cost.** A liar can send a mirror for a needless snapshot, if its honest upstreams are that slow. No format changed.

**Validators.** Their clock was stopped by each block in the same way. It now follows the same rule (K6).

**Review.** An independent review read the fix and repeated its test on a busy machine. It found nothing beyond the same flaw in validators.
