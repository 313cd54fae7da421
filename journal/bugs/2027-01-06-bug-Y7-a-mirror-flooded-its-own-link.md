---
state: fixed
---

# Y7: a mirror flooded its own link

**How it showed.** An independent tester of the core paused a mirror for 25 s. Its downlink of 3 Mbit/s was five times what it needed. The link was full from then on, and the mirror executed no further block.
A new mirror on 4 Mbit/s stuck in the middle of its snapshot. A mirror that followed only one server had neither trouble.

**The cause.** A mirror asked one more upstream for the same run whenever no *whole* reply had come for 350 ms, and cut no call short. A run takes up to 2 MiB, so soon all twelve were sending it, and all timed out after 15 s.
A snapshot asks for eight pieces of up to 2 MiB at once. On a slow link each came too late, or with a header that was too old by then, and was asked for again at the same size.

**The fix, for blocks.** While replies are arriving, a rival is asked only every 2 s. `host/mirror/race.rs` cuts it off unless it arrives half as fast again as the earlier calls together, or is about to end.
The call to the upstream that is followed is *sure*, which means that it is cut off only after 15 s of silence. A run that keeps arriving may now take two minutes.

**Liars.** One that is silent or trickles is overtaken as before. One that sends junk at two fifths of the link's speed gets honest rivals cut off, so after every 16 MiB the next upstream in turn gets a sure call.
Whoever brings mostly new blocks is followed, and its calls are sure from then on. The rule that sends a mirror for a snapshot (Y3) and the spool (J2) are unchanged.

**The fix, for snapshots.** Pieces are halved whenever one takes over 4 s, and cut to an eighth when one times out, down to 64 KiB. They double again when one takes under 2 s. This also holds for a validator's state sync.
Peers get equal shares of the time (Y4), so slow liars supply few of the pieces, and cannot keep them small.

**The tests.** `narrow_mirrors::a_mirror_on_a_slow_link_catches_up_without_flooding_it` and `a_new_mirror_on_a_slow_link_gets_its_snapshot` fail without the fix. They count the bytes that cross a shared link of 3.2 Mbit/s.
`liars_that_fill_a_slow_link_with_junk_do_not_keep_a_mirror_behind` and the unit tests in `race.rs` attack the fix.
In the tester's case the paused mirror was level after 30 s, and the one that followed a single server after 20 s. The new mirror had 265,000 rows and was level after 73 s.

**The cost.** Rivals still take up to a third of a slow link while a mirror catches up (computed). An upstream that sends over 12 KB/s of a reply that never ends delays the next rival by up to 2 s, where it was 350 ms.
Liars can delay a mirror that is far behind by 16 MiB for each of them. They need not fill its link for that: two thirds of the speed of one honest upstream will do.
A snapshot on a slow link can lose its first 20 s. No format changed.

**Designs that were dropped.** Two calls at most would let two slow liars hold both. Cutting off the slower of any two calls would let junk beat true blocks every time.
Cutting off all other calls once a run is taken would let a liar that doles out single blocks cancel every honest run.

**Review.** An independent tester gave a real mirror twelve upstreams, of which the honest ones sent 600 KB/s each, under 200 to 350 KB of writes a second. Three liars took the lead with a true run and then sent junk at 480 KB/s.
In all three runs the mirror was level within 50 s, and stayed within 10 blocks. But in one of them it took 30 to 40 s, where it took 11 s without liars, and 6 s with them before the fix. That is the cost above, on a link that was not full.
Liars that retake the lead after every sure call could impose it again and again (reasoned). These did not manage that.
Three upstreams that took 4.5, 9 or 60 s for each piece did not make a snapshot's pieces smaller: the median stayed at 1 MB. A new mirror was ready after 45 to 59 s, against 45 to 50 s before the fix, and 33 s without liars (one run each).
