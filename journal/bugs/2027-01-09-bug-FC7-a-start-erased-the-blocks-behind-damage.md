---
state: partly fixed
---

# FC7: a start erased the intact blocks behind one damaged byte

**Found by** an independent test of the operator's tools.

**How it showed.** Three of four validators lost their disks. The fourth had one flipped bit in its log, 200 blocks below its saved state. Its start cut the file of blocks to less than half, and so erased the last copy of twelve confirmed writes.

**Cause.** The engine takes the first bad checksum in a section for a torn write, and truncates the index and the values there. It spares only what it has marked as synced, and it marks the section that it is writing only at a start.
It also removes values whose index is missing. A follower's own log, the log of the epoch before, and a state sync's comparison were opened in the same way. The hard links in `kept-N` shared each truncation.

**Fix.** The values are the log, and the index can be made again from them.

- `survey.rs` reads both files itself, and searches whatever bytes no sound entry accounts for. Everything but the running engine now reads a log through it, and cuts nothing off.
- Before the engine opens its log, `reindex.rs` replaces any index that does not list exactly the intact values. A damaged block becomes a gap. No value is written, and an interrupted repair is repeated at the next start.

A member can put the bytes of a forged block, with a checksum, into a transaction. So a block that is found behind unreadable bytes counts only if a finalization or its child names it.

**What else a start cuts off.**

| File | What happens at damage | Why no confirmed write is lost |
|---|---|---|
| The end of a file of values | Unreadable bytes are cut off. | Nothing intact follows them. |
| The write-ahead log, with the journal of votes | It is cut off there. Each batch builds on the one before, so the rest is of no use. | It holds no block. The vote record shows that votes are lost, and the validator abstains. |
| The caches of proposed blocks | They are cut off there. | A validator signs a header only once its block is synced among the final ones. |
| The state, a mirror's data, a backup | Nothing is cut off. A bad checksum is an error. | |

**Tests.** `a_flipped_bit_costs_at_most_the_value_that_it_is_in` flips a seeded bit in each file of an old and of the newest section, 96 times, and has the real engine open the result and write on.
Three tests beside it have missing indexes, a torn end and a forged block. `a_validator_without_peers_goes_on_after_damage_below_its_saved_state` uses a real process and a log with hard links.

**Cost.** Troth now depends on the formats of the engine's files, which those tests pin. A start reads every index twice, and also the values that the engine has not marked as synced. The second read is usually from the page cache. That time has not been measured under load.

**Headers.** Each file begins with the same 4,096 bytes, and one flipped bit there still made the engine refuse the whole log. A start now mends a header that has exactly one wrong byte, at the cost of reading one more page of each file.
It does not write over wider damage, as `troth disk read` does in its copy. That would hide a later release's format, and would turn a wiped file of votes into an empty one.
`a_validator_without_peers_goes_on_after_a_flipped_bit_in_the_header_of_every_file` fails without that step.

**What is left.** A start still refuses a log if a header has several damaged bytes, or if it needs the damaged block and no cache or peer has it. A damaged value that is old and marked as synced is still found only when it is read. The server then deletes nothing, and fetches a state. Without peers, `troth disk rebuild` recovers what is intact.
`an_old_damaged_block_is_only_a_gap` is expected to fail. Two cures were considered, and neither was built. To check every value would make a start take as long as reading the whole log.
To report a bad value as missing would leave its entry in the index, so the engine would see no gap to fill, and a validator that needed the block might wait where it now mends itself.

**Review.** An independent review found that the first version read the whole newest section at every start, and three times after many a crash. It also found a way past the check for forged blocks: a true copy of an earlier block, with the forged one just behind it, would have been adopted over two starts. Both are fixed.

**Designs that lost.** Copying the section to `kept-N` first saves the bytes, but needs room for an hour of blocks, and leaves the validator stuck. Telling damage from a torn write by whether sound pages follow does not work either, since a disk may persist a later page first. The fix need not tell them apart.
