---
state: fixed
---

# O2: a start erased the key that a restart from an older backup needed

**Found by** an independent test that followed the guide for backups word for word.

**How it showed.** An operator put the kept key of a validator that had left back into its folder, and restored a backup of the epoch in which it had voted. `troth serve` overwrote and deleted the key without a word, and the network had no quorum.

**Cause.** Each start took the file `retired` as proof that the key must go, in order to finish a deletion that a crash had interrupted.

**Fix.** A start deletes nothing. The file only explains why a folder has no key, and is removed if the folder has one. A key is deleted in one place, after the server has executed a block of a later epoch that is dated after its own start.
That also finishes an interrupted deletion. The first idea was to ask the folder's stored proofs at the start, but an operator who starts once before deleting `servers.json` would then still lose the key.

**Test.** `a_key_that_is_put_back_votes_in_a_network_that_starts_from_an_older_backup`.

**Cost.** After a crash between writing the file and deleting the key, the key lasts until the server reaches a running network again.

**Review.** An independent review approved the fix.
