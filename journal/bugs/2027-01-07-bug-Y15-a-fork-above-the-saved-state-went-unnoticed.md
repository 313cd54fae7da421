---
state: fixed
---

# Y15: a fork above a validator's saved state went unnoticed

**How it showed.** An independent tester of the operator's tools stopped four servers just after a write, began a second history from older backups of three, and then started the fourth with its data.
In 4 runs of 11 it fetched a snapshot and was ready, without the confirmed row and without a word of a fork. With `save_interval_ms = 60000` it did so in three runs of three.

**Cause.** The fix of [K17](2027-01-06-bug-K17-a-mirror-erased-the-first-history.md) looks for the block of the *saved* state in the peers' history. A validator saves every 3 s, and not when it stops, so its last writes are only in its log.
The saved state was from before the fork, and passed. The other history's header or block then looked like a wrong execution or a damaged log, which a state sync mends.

**The fix.** A validator keeps the hashes of the last 4,096 blocks that it has executed, in memory. A state sync looks for the newest of those that is not above the snapshot, as well as for the saved state's block.
It asks the peers when it makes the plan, and looks in the new state before it installs that. A snapshot in place of a long replay does the same.

**Why it is safe.** Only final blocks are executed, and a block's hash does not depend on its execution. So a server stops only if a certified header names another block, and one that has merely diverged still mends itself.
Nobody is asked about a height above the snapshot's, so the check needs nothing of the peers that the download does not need. It goes through the query that [K23](2027-01-06-bug-K23-a-liar-held-the-check-of-the-history.md) made safe from liars.

**Test.** `troth: forks::a_server_whose_last_writes_are_only_in_its_log_stops_and_they_can_be_rebuilt` fails without the fix. The tester's case with the long interval was run once more on real servers, and stopped at the fork.

**Cost.** One more query in a state sync, and 160 KB of memory. An absent server whose log alone is newer than the start of a second history no longer mends itself, even if those blocks are empty. Its operator must move `data` away, as the recipe says.

**What is left.** Blocks that the process has not executed are not checked. So the fork is still missed if a state sync begins before the log has been replayed: the state is missing or damaged, the log cannot be opened,
an earlier state sync was interrupted, or a snapshot is chosen in the middle of a long replay. The old blocks then stay in the log until it is trimmed.
`forks::so_does_one_that_fetches_before_it_has_replayed_its_log` shows that, and is expected to fail.

**Designs that were dropped.**

- To ask the peers about the newest executed block could halt the chain. A server executes ahead of the certificates, and a chain that waits for that server never certifies its newest block.
- To read the log during the state sync would cover most of what is left. But opening a log cuts off what is torn, and only a running server notices when that meets damage or a failing disk. A copy of the log may not fit. This was not tried.

**Review.** An independent reviewer reran the tester's case four times, once with the long interval, and the server stopped at the fork each time. The reviewer then looked for a stop at a fork that is none, or a state sync that does not finish.
Four honest servers under load went through 45 faults: pauses, kills, damaged logs, and states that were damaged while the server ran or was down, sometimes with a second server down. They installed 24 snapshots, three of them in place of a long replay.
None reported a fork, each became ready again, and no confirmed row was missing. Liars, and a server that has diverged, were judged only by reading.
