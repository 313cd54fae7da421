---
state: fixed
---

# Y11: a mirror that was far behind said that it was ready, with no lag

**How it showed.** The independent tester who found [Y7](2027-01-06-bug-Y7-a-mirror-flooded-its-own-link.md) saw `lag_ms` of 0 on a mirror that was 673 blocks behind.
A mirror that is handed one old block each second also stays `ready`. Its answers were never wrong, since clients judge a header's age themselves, but operators and load balancers were misled.

**Cause.** A mirror heard of certificates only with the runs of blocks that it executed. A run that was slow to arrive, or that a liar had kept back, has a certificate as old as its blocks.

**The fix.** Every 5 s a mirror that answers asks f + 1 of its upstreams, in turn, for their newest certified header. The replies are small, and so arrive where runs of blocks do not.
Only a genuine certificate counts, so unless the chain has forked, no liar can make a mirror that is level seem behind.

**Test.** `troth: mirrors::a_mirror_that_is_fed_old_blocks_says_that_it_is_behind` fails without the fix.

**Cost.** Each mirror makes f + 1 small queries in 5 s. One that knows that it is behind also sends clients on at first, as a server does.

**What is left.** `lag_ms` can be too low by the time since the last honest reply, which is usually under 5 s. A mirror whose upstreams are all behind, or all lie, cannot know.

**A design that was dropped.** The mirror could compare its header's date with its own clock. But it needs no right clock otherwise, and a network's dates may be ahead of all clocks for good.

**Review.** An independent tester found that a liar could make a level mirror seem behind after all, with a certificate of a history that had been given up. That is [Y14](2027-01-06-bug-Y14-an-old-certificate-made-a-mirror-seem-behind.md).
