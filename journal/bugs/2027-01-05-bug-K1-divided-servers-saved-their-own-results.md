---
state: fixed
---

# K1, R3, R7: servers that a block had divided each saved their own result

**How it showed.** A planted fault made two of four servers execute one block differently. The documented cure, a restart on a mended binary, did nothing:
all four started from a height after that block, and no write committed again.

**Cause.** The saver wrote the newest state every 3 s, whether or not it had a certificate. Each header names its parent, so the sides never agreed again.

## The fix

The certifier now tells the saver which states it may save (`execution/saver.rs`): the newest whose own header has a certificate, and otherwise the newest that is
below a certificate. The saver never waits for one. It acknowledges blocks to the log whether or not they are saved, and a start executes the acknowledged blocks after the
saved state from the server's own log. The log is trimmed back from the saved height.

## Why it is safe

1. **A block that no quorum agrees on is in no saved state.** A certificate at height h vouches for every header up to h, so none exists at or above that block.
2. **A state that is known to be wrong is not saved.** The certifier compares its headers with all certificates before it offers any. A server that replays has no certificates for
   old heights, so it may save a wrong state. But a quorum has then certified the right one, and the server finds its error when it catches up, as before.
3. **No confirmed write depends on a save.** A block is synced in the log before it is delivered, and only blocks before a durable state are trimmed. A log that lacks a block
   which the state needs stops the server as mismatched, as before.
4. **Nothing waits in a circle (R3).** The executor pauses only while the saver has a state to write, and writing waits for the disk alone.
5. **Memory (R7).** While no certificate comes, the window lets only empty blocks become final. Their unsaved rows count against the store's share of memory, beyond which execution writes them
   to the file (`trie/src/unsaved.rs`). Only a later save points to them.

No vote and no signature changes.

## Tests

`simulation/saving`: `a_block_that_has_no_certificate_is_executed_again_after_a_restart` (also with trimmed logs), `a_state_that_is_older_than_its_log_is_brought_up_from_that_log`,
`a_server_saves_as_it_replays` and `a_late_certificate_leaves_no_executor_paused`. `memory_peaks::empty_blocks_that_are_never_saved_keep_to_their_share` is for R7.

## What it cost

- The saved state is about one block older. A server that hears no certificate at all saves nothing, however much it replays.
- While no certificate comes the log cannot be trimmed. The last section says what bounds it.

## Wrong guesses

- The prototype made the saver wait for a certificate, and had the executor ask whether it was waiting. Each could then wait for the other (R3).
- Pausing the executors when certificates stop would not stop the log from growing, and servers that started from different states would rest at different heights and never sign one header.
- Refusing to vote for further empty blocks would make the engine give up round after round, and it keeps all rounds since the last final block.

**Review.** An independent review read the saver, the certifier and the engine's pruning, and found no way to save a state that no quorum agrees on, or to trim a block that a start needs.
A replay does save unchecked states below a certificate, as point 2 says. It ran the planted division again on real servers, and the mended binary committed.

## R7: the log grew for as long as no certificate came

An independent review of the first draft measured it. The log indexes every block in memory, and keeps its files open, so empty blocks took about 35 MB a day until the fault was fixed.

**Fix.** A server whose log has over 4,096 final blocks above the highest certificate drops its own votes on their way out (`consensus/pause.rs`). The bound is lower only in tests, where eight of the log's files hold fewer.
No round can then end, in either way, so neither the log nor the engine grows. The engine keeps repeating its vote to give the open round up, and that gets through once a certificate has come.

**Why it is safe.** To the protocol this is a lost message. Each vote is still journalled and recorded first, so one that leaves inside a certificate is on record too.

**Why it ends.** A certificate needs no vote and no further block. Servers repeat their newest finalization while the chain stands still, so all come to the same last block, and they repeat their signatures of its header.
Every block since the last certificate is still in the logs, for a server that has missed them. Liars cannot cause a pause, since honest servers alone make certificates, and a quorum that merely lags ends it by catching up.

**Tests.** `saving::the_block_log_stops_growing_while_no_certificate_comes` was the expected failure. `a_chain_that_has_paused_for_a_certificate_goes_on_when_one_can_be_made` checks that no round ends and no file is added.
It then goes on with a quorum that needs a server which missed every block, with and without restarts of the others.

**Cost.** The log can hold 4,096 blocks more than its share, which is about 1 MB. A paused chain gives no service, but neither did one without certificates.

**Designs that were dropped.** Moving the empty blocks to a plain file would bound memory, but peers could no longer fetch them, and a restart would execute days of them.
Stopping the engine's clock would also stop the fetches of a server that the quorum needs.

**Review.** An independent tester paused five of seven real servers, with two dead and one that voted but lacked blocks. They stopped 4,097 blocks above the certificate, and the folder that was watched grew no more.
All were then killed and restarted. They paused again, the one that lacked blocks took a state from them, and the chain went on with every write. With two disks emptied as well, the pause ended, and the chain went on after `troth disk recover`. Reading found no way for f faulty servers alone to cause or prolong a pause.
