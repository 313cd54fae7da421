---
state: fixed
---

# ED3: `cluster export` wrote the attacker's committee

**Found by** an independent test with retired keys.

**How it showed.** Retired keys enacted a change of their own, and answered 50 ms before an honest address. The export, a backup and a new mirror followed them, and a validator deleted its key.

**Cause.** The lookup returned at the first later epoch, and later calls asked only from there on.

**Fix.** One survey asks every address from the newest epoch that the program's files prove, repeats failed calls, and fails at a rival before it follows anything. A leaver repeats it from the epoch of its `network.json` before it deletes its key. The commands, a new mirror and a leaver also refuse a restart that an address disputes.

**Tests.** The three tests in `survey.rs`.

**Cost.** An address that is dead costs 2 s, and 5 s if the file is outdated. The export then takes 2 s more, to ask the addresses that it has learnt. A retired quorum at a listed address can stop those programs until they get a newer file.

**What still takes the first proof.** A validator that has its state, a newcomer that has never voted, a running witness and `troth status` do, since a wait of 5 s for each dead leaver would delay every change of validators. None of them deletes or replaces anything on that.

**What failed.** At first a newcomer awaited every address too. Replacing three dead validators then paused writes for 5.4 s, where a test allows 2 s. The survey also counted a server's own proofs as an answer, so a mirror whose `servers.json` was of a history that had been given up could not join the next.

**An independent review** found two regressions. A server that had lost its state asked from its file's epoch, so keys that it knew to be retired could stop it. And a forged restart displaced an honest answer, which now takes over f of that chain's validators.
