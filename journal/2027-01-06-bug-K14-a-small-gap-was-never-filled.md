# K14: a server that lacked a few blocks waited for them for ever

**How it showed.** An independent tester of the operator's tools stopped one server of four, and replaced the disks of two others in turn, so that their logs began at snapshots. The fourth then died, and the first came back
55 blocks behind. Three whole disks were running, but the chain stood still and nothing was logged, in 3 runs of 3. From 550 blocks behind, the same server fetched a state.

**Cause.** The executor gave up on missing blocks only when it was over 256 behind, since a peer that trims its log keeps that many. A peer that began at a snapshot does not, and a chain that waits for this server never widens the gap.

**The fix.** A storm found the same halt, and [K5's entry](2027-01-05-bug-K5-no-state-sync-while-the-chain-stood-still.md#a-server-that-was-only-a-little-behind) has the fix for a server that has just started.
`simulation/lost_disks::a_server_that_lacks_a_few_blocks` is the tester's case, and fails without it.

**What is left.** A server that was only cut off does not give up within 40 s, and `a_running_server_that_lacks_a_few_blocks` is the expected failure. We first thought that it waited for ever.
But its votes move the chain on with empty blocks until it is far behind, and it then recovers by itself: `a_running_server_takes_that_snapshot_within_three_minutes`.

**What was tried.** A second count would cover it: each second in which nothing arrives, while a final block is missing, a quorum is in reach and no save holds the log up. A new final block resets that count.
It ended the tester's halt on real servers. But in that build, which had an earlier fix of K13 too, `replay::a_server_that_gains_on_the_chain` failed. The cause was not found, so the count was left out.
The existing count cannot simply cover every small gap, since it demands blocks at twice the chain's pace.

**Review.** An independent tester reran the first case on the landed build: the server fetches a state and the chain goes on within a minute, in 2 runs of 2.
With `every_start_is_a_restore` that state sync ends the server's vouching, so the operator must vouch again.
