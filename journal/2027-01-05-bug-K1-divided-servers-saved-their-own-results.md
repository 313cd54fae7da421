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
- While no certificate comes the log cannot be trimmed, and its index takes about 68 bytes a block, or 23 MB a day. That part of R7 is open.

## Wrong guesses

- The prototype made the saver wait for a certificate, and had the executor ask whether it was waiting. Each could then wait for the other (R3).
- Pausing the executors when certificates stop would not stop the log from growing, and servers that started from different states would rest at different heights and never sign one header.
- Refusing to vote for further empty blocks would make the engine give up round after round, and it keeps all rounds since the last final block.

**Review.** An independent review read the saver, the certifier and the engine's pruning, and found no way to save a state that no quorum agrees on, or to trim a block that a start needs.
A replay does save unchecked states below a certificate, as point 2 says. It ran the planted division again on real servers, and the mended binary committed.
The open part of R7 now has a test that is expected to fail: `simulation: known_issues::the_block_log_stops_growing_while_no_certificate_comes`.
