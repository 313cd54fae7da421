---
state: fixed
---

# K27: a backup knew of a final block that it lacked, and nobody said so

**How it showed.** An independent tester of the operator's tools took backups as documented, of a server that was 40 to 150 ms from its peers. With 3 of 60 as the newest backup, a network that was started again waited for ever, and no log said why.

**The cause.** The server was stopped when its journal had a round's finalization, and the block had not yet come. All servers learn of that finalization, and wait for a block that none has.
The log reports no height for a block that it lacks, so the line that sends the operator to `troth disk rebuild` never came.

**The fix.** A server that has heard enough peers, and has executed nothing for 30 s although a later block is final, logs `no peer has supplied the block`. [The cure](../../docs/restoring.md#if-no-backup-is-sound) is then the same as for any other gap in a backup.

**The test.** `backups::a_backup_that_knows_of_a_final_block_which_it_lacks_will_do` waits for that line, and then runs the commands.

**What we did not do.** A server that starts a second history could forget such a finalization by itself, and spare the operator the rebuild. But the engine reads it from the same journal as the server's votes, and we judged cutting that journal too risky.

**Review.** An independent tester reran the quicker form of the first case five times on real servers. Two runs stuck, and logged the line. The commands of `restoring.md` then gave all four servers the same header,
and within 3 s of their start they were ready, and then took a write. The other three runs started by themselves, and never logged the line.
