---
state: limit
---

# G57: an altered client commits over a conflict

**Found by** a review of the documented limits.

**How it shows.** A client queries, leaves that out of its transaction, and commits although another has changed what it read.

**No fix is possible.** Anyone can read without a key, from a mirror or from a copy of its own. Such a transaction is byte for byte that of an honest client which read nothing, so every rule treats both alike.
Aborting both would refuse each plain `INSERT`. Counting every write as a read of its whole table would not help, since the client also chooses the height that it claims.
It gains nothing that its key could not do by a blind write. Only the schema's constraints bind a member that cheats.

**Test.** `a_client_that_hides_its_reads_cannot_commit_over_a_conflict`, which is expected to fail.
