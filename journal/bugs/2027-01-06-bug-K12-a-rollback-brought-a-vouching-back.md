---
state: limit
---

# K12: a rolled-back disk brought a used vouching back, and the chain forked

**How it showed.** An independent tester of the operator's tools ran four servers with `every_start_is_a_restore`. The operators vouched truthfully, and two disks were then snapshotted before their servers started.
A write was confirmed, those disks were rolled back, and both servers voted again at once. A `--strict` read proved the write absent, in 3 runs of 3. Nobody lied.

**Cause.** A start used a vouching up by renaming the record, which is on the very disk that was rolled back. A bound from `troth disk recover` had the same hole.
The tester also read two related faults, which tests then confirmed. A vouching that was never used overruled the note of a copy that had run since. And the record named neither key nor network,
so a folder that was given another key took the old key's last vote for its own.

## The fix

- Each command also leaves a token in `/dev/shm`, which names the entry that it made in `voted` (`host/voted/token.rs`). Every start removes the server's tokens before it can vote.
  With the setting, a vouching or a bound counts only if that start has just removed its token.
- With or without the setting, a vouching overrules a note only while its token is there.
- The file inside the record names the key and the network. A record of another one causes doubt, and its vote is ignored.

## Why it is safe

1. **A token shows that this server has not started on this machine since the command.** It is named after the key and the network, not the folder, so a start from any copy removes it.
   A rollback of a disk does not touch memory, and a reboot clears it.
2. **A later command does not revive an earlier one.** The token holds the entry's name. A record's name holds its last vote, and a bound's its inode and birth time.
3. **Every failure leads to a wait.** A token that is missing, that another user owns, or that the server cannot remove counts for nothing.

Without the setting, a vouching and a bound need no token. There every rollback must be declared, and `troth disk restored` ends both.

## Tests

`host/voted/tests.rs` has `no_rollback_brings_back_a_word`, `no_rollback_brings_back_a_bound`, `an_unused_word_does_not_overrule` and `the_record_of_one_key`. Each fails without the fix.
The tester's case, with real snapshots of ext4 images, now leaves both servers in doubt.

## What it cost

With the setting, the command must run after the last reboot, and share `/dev/shm` with the server. On a system that has none, such a server cannot be vouched for, and the command says so.

## What is left

A machine that is restored together with its memory gets its tokens back, as it does a running server. A token also stays on one machine while a copy is vouched for and runs on another.
[docs/restoring.md](../../docs/restoring.md#what-is-not-noticed) lists both.

## Wrong guesses

- The boot's id alone misses a volume that is rolled back under a running system, which is the tester's case.
- A flag of `troth serve` would stay in a unit file, and so vouch for every start.
- A token for each word would leave the first one valid if an operator vouched twice.

**Review.** An independent tester reran the first case on the landed build: no fork, in 2 runs of 2. With real snapshots, a used `--despite-lost-votes` did not come back either, and a used bound was logged as ignored.
Another user could not remove or link a token, and a forged file, symlink, pipe or folder counted for nothing. A read-only `/dev/shm` gives an error with the setting. Folders of the older build start as before.
No way to a second vote was found. Four ways to a halt were:

- If root runs `disk recover` or `vouch --despite-lost-votes` for a server of another user, that server cannot remove root's entry, and exits with `Permission denied` (4 of 4, one of them on the older build). Root now gives such folders to the server's user (`what_root_says_of_a_server`).
  A further tester found the same with the file that `disk restored` makes, which the server now leaves as it is (`a_doubt_that_is_there_already`).
- New, and without the setting: a vouching that shares neither the server's home nor its `/dev/shm` is overruled by the server's old note. The command succeeds, and the log does not say why the server waits (2 of 2). Waiting is the safe side, so the log now says why.
- With the setting, a state sync after the start counts as another start, so the operator must vouch again (2 of 2). This is fixed below.
- New, with the setting: a token's name is predictable, so any local user can block the command until root removes what they put there. So is this.

The tester read two more faults, which tests have since confirmed. Where `fs.protected_hardlinks` is 0, another user can keep a link to a token and put it back. And the state sync before a start reads the word for a second history without its token, which lets it go by fewer offers.

## The second fix

- **A process opens the record once,** before its first state sync or else before its engine, and keeps it in memory from then on (`open_once` in `host/run.rs`). The state sync asks that record about a second history.
- **A token is an empty folder** that only its owner may write. Its name holds a hash of the entry, and ends in a random number. A start lists `/dev/shm`, and removes all tokens of its server.

**Why it is safe.** The setting guards against a disk that goes back while no process remembers the last vote. A process that still runs does remember it, since each vote changes the record in memory before it leaves.
If its journal has gone back meanwhile, the record is ahead and the server sits that round out. If `voted` has gone back, the next rename fails and the server stops.
No hard link can be made to a folder. Another user can neither move the token out of the sticky `/dev/shm` nor put anything in it, and a folder that others may write does not count, since they could have moved it there.

**Tests.** `nothing_in_shared_memory_can_block_a_vouching`, `no_link_brings_back_a_token`, and in `troth: restores`, `with_that_setting_a_vouching_outlasts_a_state_sync` and `with_that_setting_a_state_sync_ignores_a_word`. Each fails without the fix.

**Cost.** With the setting, a word is now used up as a state sync begins, so a server that is stopped during one needs the word again. A token of the older build counts for nothing.
A user who exhausts the inodes of `/dev/shm` still makes the command fail, as one who fills the server's disk would, and the command says so.

**Wrong guess.** A name that is derived from the server's secret key needs no listing. But anyone can see it once it has been used, and occupy it afterwards.

**Review.** An independent tester read the second fix for ways in which another user could block, forge or revive a token, and for a word that outlasts its process, and found none. It ran the fix's tests, and no new attack of another user's.
One fault came from keeping the record through a state sync together with K3's fence, and is in [that entry](2027-01-05-bug-K3-restored-servers-voted-twice.md#the-review-of-the-fence).
