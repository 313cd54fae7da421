---
state: fixed
---

# O9: one validator that joined a restored network late halted all of it

**Found by** an independent test that followed the guide for backups.

**How it showed.** A quorum started from a backup of an earlier epoch. Another validator joined later, and still had the first history's `servers.json`. At the next pause of 2 s the others fetched its proof, stored it, and stopped voting for good.

**Cause.** A valid proof was never compared with the validator's own chain.

**Fix.** A validator ignores, and forgets, a proof that ends its epoch before the date of a certified header that it has executed in that epoch.
Heights were the first idea, but a second history stays below the proof's height for as long as its backup was old. Dates also say which history is the later one, so a validator of the first still takes the second's proof and stops at the fork.
Mirrors do not use the rule, since for them such a header could be the work of retired keys.
That kept the chain going, but a new client asks every address for proofs, and then refused the second history. So `backup restore` also drops the proofs of epochs after the backup's from `servers.json`, and keeps the addresses.

**Tests.** `a_late_server_that_knows_a_later_epoch_of_the_first_history_does_not_halt_the_second` and `a_late_server_that_is_restored_forgets_the_epochs_of_the_first_history`.

**Cost.** A restored validator trusts the backup's committee again until a peer tells it more, so a quorum of retired keys that reached it first could keep it in that epoch.

**Servers without a state.** A late validator or mirror whose `servers.json` or `network.json` had those proofs never joined. While it waits for a state, it now asks each address by itself for a recent header (`roster/given_up.rs`).
It forgets its epochs if that header's history goes on after one of their ends, and over f of its own newest committee have signed it within 30 s. Retired keys cannot make such a header, and an old one cannot be replayed.
The new test failed in about one run of five. The first guess was that late servers handed the proofs back to each other's connections, which are now checked too.
The logs pointed elsewhere: a validator of the second history had stopped answering. Its roster looks at its newest header only once a second, so a proof that came in its first second could make it leave its epoch. It now looks again before it leaves.
The tests are `late_servers_whose_files_prove_epochs_of_the_first_history_join_the_second` and `only_a_recent_header_that_todays_validators_have_signed`.

**What is left.** If f or fewer of that committee take part, the second history looks just like an attack by retired keys, so the files must be prepared as the guide says.
`a_mirror_whose_files_prove_a_much_changed_committee_joins_the_second_history` is expected to fail. They must also be prepared if the first history's dates ran ahead, since its proofs then seem the later ones.

**Review.** An independent review approved the fix.

**[Named histories](../2027-01-10-a-name-for-each-history.md).** Under rules 4 the new history is in a later epoch before its first write, and no proof of the old one verifies there. A late server is given the new `network.json`, which overrules its `servers.json`. The test is `histories::a_mirror_whose_files_prove_a_much_changed_committee_joins_once_it_is_told_to`.
