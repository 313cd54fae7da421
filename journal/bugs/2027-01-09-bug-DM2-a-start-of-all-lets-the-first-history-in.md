---
state: fixed
---

# DM2: if all start together, a validator of the first history halts the second

**Found by** an independent test that followed the guides under the restart rule.

**How it shows.** Three of four begin a second history, and the fourth keeps its later data. After a power cut all four start together, and the three stop with logs that do not belong together.

**Cause.** This is what [DC1's fix](2027-01-09-bug-DC1-a-plain-restore-halted-a-second-history.md) leaves. Its check passes while the peers are not listening yet. Started 12 s later, the fourth exits at the fork.

**Fix.** Validators [compare their positions](../2027-01-09-keeping-two-histories-apart.md) over their own links, before any other message passes.
With an epoch in the first history, the three also took its proof, and then exited at the fork, since their saved states were from before it. They now judge a proof by the header that their whole log reaches, and forget it.

**Tests.** `a_validator_of_the_first_history_that_finds_no_peers_url_stops_and_is_not_heard`, and `validators_whose_second_history_is_only_in_their_logs_forget_the_proofs_of_the_first`.
The first replaces an expected failure which asked that no engine start. The engine now starts, but reaches nobody.

After a power cut, the three still wait for the fourth, as for any absent validator. Moving its `data` away now ends that.

**Cost.** One more round trip at a start, or 2 s among peers of an earlier release.

**What is left.** A Byzantine validator, or one of an earlier release, takes no part in the comparison, and can still show a finalization of the first history. So can one from before the fork that has heard the first history alone. `a_peer_that_hides_its_history_is_not_admitted` is expected to fail.
