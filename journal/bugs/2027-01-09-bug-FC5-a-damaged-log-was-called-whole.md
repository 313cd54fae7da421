---
state: fixed
---

# FC5: a damaged log was called whole

**Found by** an independent test of the operator's tools.

**How it showed.** With one flipped bit in a log, `troth disk read` gave 38 of 118 rows and said `"whole_log": true`. `troth disk rebuild` went back to height 156 of 406 without a word, also when only the index of finalizations was damaged.

**Cause.** That of [FC7](2027-01-09-bug-FC7-a-start-erased-the-blocks-behind-damage.md). The commands judged their copy of the log after the engine had truncated it. The rebuild also never compared the height that it chose with the one that it had executed.

**Fix.** Both now read every intact block and finalization, also from a file whose header is damaged. A log is whole only if the replay reaches every block that an index or a finalization names.
One more may be named, because a crash between two writes leaves that. The rebuild says `LATER BLOCKS` if it leaves out a block that has transactions, or that it cannot read.

**Tests.** `reading_and_rebuilding_pass_a_flipped_bit_or_say_that_blocks_are_left` flips four seeded bits in each file in turn. `a_torn_last_block_is_no_sign_of_later_blocks_but_a_damaged_one_is` has the end of the log.

**Cost.** A power cut that leaves a last block at its full length, but with wrong bytes, cannot be told from damage. The commands then say `LATER BLOCKS` too.
