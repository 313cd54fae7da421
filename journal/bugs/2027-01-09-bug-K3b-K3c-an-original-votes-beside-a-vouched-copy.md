---
state: open
---

# K3b, K3c: an original votes beside a copy that was vouched for

**Found by** the reviews of [takeovers and the lease](2027-01-05-bug-K3-restored-servers-voted-twice.md). Both need a liar, and an original that runs although an operator has vouched for its copy.

## K3b: the old folder is started again

**How it shows.** Among exactly 3f + 1 validators, the old folder hears only liars and the f peers that missed the copy, and votes.

**Partly fixed.** Under [the restart rule](../2027-01-09-the-restart-rule.md), an old folder whose machine has rebooted is suspect. It then needs all 3f peers or 2f + 1 trusted ones. Either group shares f + 1 with the 2f that saved the takeover, so an honest one shows it that.
`among_4_an_old_folder_whose_machine_has_rebooted` tests this.

**The rest cannot be fixed.** An old folder that has kept its memory sees just what it would after a crash beside f dead peers, and must then vote unattended. The copy sees just what a vouching is for: f peers are down, and the chain needs its vote.
The only peers that both hear are the f liars. A copy in memory that expired would not close this, and would turn a long outage of the process into a reboot. `among_4_no_vouched_copy` is expected to fail.

## K3c: the original was only paused

**How it shows.** The vouched copy votes at once. The original wakes, and enters a view that its last grants still cover.

**The attempt.** The lease was made to lapse once it had not grown for 2 s, until peers had answered a new nonce. That is as long as a copy waits for a chain that stands still.
The original in `a_paused_original_enters_no_round` then stayed silent. But on slow links every view lapses, and pays another round trip. Five of the 33 tests of slow links, routes and timeouts failed, among them `the_chain_moves_on_slow_links_and_regains_its_pace`.

It would not have been a whole fix either. The original needs no message to time out and nullify the view that it was paused in, a frozen machine's monotonic clock need not advance, and among 3f + 1 the peers of K3b can renew the lease.
Without a clock, each vote would need a round trip after it is journalled, which an earlier attempt found too slow. So the change was dropped, and the test is still expected to fail.
