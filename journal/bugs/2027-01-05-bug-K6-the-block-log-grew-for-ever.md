---
state: fixed
---

# K6: the block log grew in memory and open files for ever

**How it showed.** After 173,800 empty blocks a server held 40 MB and 53 files of the log, against 29 MB and 12 with a trimmed log.
An idle chain makes four blocks a second, so every validator took about 25 MB and 84 files more each day (*computed*).

**Cause.** `limits.blocks_kept` was unset by default. The log keeps every file open, and indexes every block in memory.

**Fix.** The log keeps 350,000 blocks by default, which is about a day's. Any setting is lowered so that the index takes at most an 80th of the memory, and the files an eighth of those that the server sets aside for itself.
The least server thus keeps about 50,000 blocks, or 3.5 hours. That is about 50 times as long as a state sync of the largest state that fits in it (*computed*).

Trimming needed two other fixes. Restarted peers must serve a state sync while the chain stands still (K5, R4). And a peer that has kept old blocks must not be able to dole them out:
any block used to stop the clock that sends a validator for a snapshot. Now a block earns back only half of the time that it spans, as on a mirror (Y3).

**Cost.** A validator that was away for longer than the logs last takes a snapshot, and so does one that gets blocks at less than twice the chain's pace for long.
No setting keeps all blocks any more. Existing logs are trimmed at the upgrade. The other shares of the least server are 13% smaller, on a mirror too.

**Wrong guess.** The first prototype only set the default, and added the halt R4.

**Tests.** `simulation: saving::the_block_log_stops_growing_with_the_default_limits` and `replay::a_peer_that_doles_out_old_blocks_cannot_keep_a_validator_from_its_snapshot` were expected failures.
Unit tests in `host/memory.rs` and `host/sockets.rs` check the shares.

**Still open.** The table of headers gains a row with each block, and its crown grows like any table's.

**Measured.** One server made empty blocks as quickly as it could, with the code before this fix and `blocks_kept` set by hand. With 50,282 kept, it held 82 to 91 MB and about 20 files of the log from block 80,000 to block 805,000.
With 350,000 kept, it grew until the log was first trimmed, and then held 141 to 150 MB and 92 to 96 files up to block 745,000. [Two later runs](../2027-01-06-the-runs-under-a-memory-cap.md) went to a million blocks.
The difference is about 240 bytes for each kept block, where the index explains 96. We did not find what holds the rest.
Without huge pages, and with freed memory given back at once, two later runs to 305,000 blocks differed by about 160 bytes. So a part is the allocator's. The library's write buffers are not the cause, since it frees them after each write.
The division of memory now counts 240 bytes, and lets the log take a 32nd, which keeps as many blocks as before. That added 12 MB to the least memory.
`the_limits_add_up_within_any_memory_whatever_the_settings_say` counts 240 too.

**Review.** An independent review read the trimming, the saver and the library's pruning. Trimming counts back from a durable state, and no state is saved above a certificate, so it found no way to drop a block that a restart or K1 needs.
It found no way to have a state that can still be opened replaced by an older one. It did find a new way never to catch up. A long state sync leaves a server far behind again, and if blocks then came at less than twice the chain's pace,
it fetched another state, and so on for ever. From a snapshot until it has caught up, a block now earns back nine tenths of its span. So a liar that alone has those blocks can make that replay last nine times the lag.
`replay::a_server_that_gains_on_the_chain_after_a_snapshot_fetches_no_other` fails without that. A server with a slow link or disk can still take one needless snapshot, and one more if it is restarted during the replay.
