---
state: partly fixed
---

# K3: rolled-back disks forked the chain

**Found by** an independent test of old disks. [An earlier fix](2027-01-05-bug-K3-restored-servers-voted-twice.md) had covered only the restores that leave a trace or are declared.

**How it showed.** Three of four disks went back to a snapshot while the fourth validator restarted. Within 7 s, with no liar, a strict read proved a confirmed row absent. Two disks were enough beside a validator that had missed the write.

**Cause.** A snapshot holds a genuine vote record. Its validator voted once the chain had stood still for 2 s and no peer had shown it a later vote.

**Fix.** [The restart rule](../2027-01-09-the-restart-rule.md). A record counts only if a copy in the machine's memory matches it. Any other validator needs 2f + 1 trusted peers, or all of them.

**Tests.** `twelve_servers_bear_three_undeclared` and `four_servers_bear_one_undeclared` were expected failures. `undeclared_rollbacks_and_liars_that_are_one_short_of_a_quorum` and the storms of rollbacks go up to the new bound.

**What is left.** Rollbacks and liars that together make a quorum can still fork the chain, and no rule can prevent that. The other f validators may have missed every lost block. Each machine then holds exactly what it would
after a power cut on all at the time of the snapshot, after which the chain must resume unattended. `every_start_is_a_restore` gives that up instead. `undeclared_rollbacks_and_liars_that_make_a_quorum` is expected to fail.

**Cost.** Reboots beside an absent validator can make the chain wait.

**Wrong guess.** A grace, after which f + 1 trusted peers would do, forks four validators at one rollback beside one liar.

**Beside a witness.** "No rule can prevent that" holds only among the validators. [The witnesses' veto](../2027-01-10-witnesses-veto-a-rollback.md) stops a rollback of every disk if a mirror or a witness has seen a lost block and reaches them as they start. Without one the expected failures stand.
