---
state: fixed
---

# K14: a server that lacked a few blocks waited for them for ever

**How it showed.** An independent tester of the operator's tools stopped one server of four, and replaced the disks of two others in turn, so that their logs began at snapshots. The fourth then died, and the first came back
55 blocks behind. Three whole disks were running, but the chain stood still and nothing was logged, in 3 runs of 3. From 550 blocks behind, the same server fetched a state.

**Cause.** The executor gave up on missing blocks only when it was over 256 behind, since a peer that trims its log keeps that many. A peer that began at a snapshot does not, and a chain that waits for this server never widens the gap.

**The fix.** A storm found the same halt, and [K5's entry](2027-01-05-bug-K5-no-state-sync-while-the-chain-stood-still.md#a-server-that-was-only-a-little-behind) has the fix for a server that has just started.
`simulation/lost_disks::a_server_that_lacks_a_few_blocks` is the tester's case, and fails without it.

**What that left.** A server that was only cut off did not give up within 40 s. We first thought that it waited for ever.
But its votes move the chain on with empty blocks until it is far behind, and it then recovers by itself: `a_running_server_takes_that_snapshot_within_three_minutes`.

**What was tried.** A second count would cover it: each second in which nothing arrives, while a final block is missing, a quorum is in reach and no save holds the log up. A new final block resets that count.
It ended the tester's halt on real servers. But in that build, which had an earlier fix of K13 too, `replay::a_server_that_gains_on_the_chain` failed. The cause was not found, so the count was left out.
The existing count cannot simply cover every small gap, since it demands blocks at twice the chain's pace.

**Review.** An independent tester reran the first case on the landed build: the server fetches a state and the chain goes on within a minute, in 2 runs of 2.
With `every_start_is_a_restore` that state sync ends the server's vouching, so the operator must vouch again.

## A server that was only cut off

A server that is answering now also gives up on a small gap, if all of these hold:

- It knows of a certificate for a later header than its own. So a quorum has had the block, and a state sync has something to gain. Servers that are all slow to get a block keep waiting.
- No block has come for `catch_up_timeout_ms`, in which a quorum was in reach and no save held the log up. Any block starts that wait afresh, so a slow link need not keep pace.
- It has also waited for 2(f + 1) timeouts of a fetch, which grow while rounds are slow. That is twice the time to ask every faulty peer in vain, and then an honest one.
- Its log really lacks the next block. A sync that hangs on its own disk is therefore no reason.

**Why it is safe.** It only starts a state sync in one more case, and [K5's argument](2027-01-05-bug-K5-no-state-sync-while-the-chain-stood-still.md#why-it-is-safe) does not depend on why one starts. The server keeps its log and its record of votes.

**Test.** `a_running_server_that_lacks_a_few_blocks_takes_a_snapshot` was the expected failure, and is now an ordinary test.

**Cost.** The halt still lasts 30 s, then 20 s for a new block, and a state sync. A server whose own link needs over 30 s for one block turns to a state sync a minute earlier than it did.

**Wrong guess.** The count that was tried above would not have covered this case. The server's own votes keep making empty blocks final, and each of those reset the count.

**Review.** An independent tester paused one real server, had all the peers that it needed take state syncs, and killed f others. Writes resumed 58 to 62 s after the pause, in three runs with 7 and 12 servers, against 157 s without this change.
In two of those the server was also killed during its state sync. No confirmed row was missing. Where the peers still had the blocks, it began no state sync, and writes resumed in 4 s.
