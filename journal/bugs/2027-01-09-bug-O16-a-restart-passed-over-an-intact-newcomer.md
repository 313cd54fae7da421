# O16: a restart from copies passed over an intact newcomer

**Found by** an independent test of the operator's tools.

**How it showed.** Four founders were restored from copies that were older than a fifth validator, whose disk was intact. They went on with 1 of 6 confirmed rows, and the newcomer waited alone.

**Cause.** Proofs of epochs were only ever pulled, from addresses that the asker knew. An old folder knows nothing of a newcomer, and refuses its connections.

**Fix.** A validator that gets no headers calls `POST /v1/peers` at every URL that it knows, and pushes its signed addresses and the proofs that the other lacks (`roster/gossip.rs`).
Pushing alone leaves a race, since four founders that all answer each other begin within a second. So a folder that was vouched for despite lost votes listens for 10 s before it takes part.

Proofs are public, so a stranger could push those of a history that the operators have given up on purpose. They therefore count only beside a fresh signature of a validator that they name, and only at a server that gets no headers.
At first that signature covered only the addresses. An independent review replayed one beside old proofs, and stopped a restart. It now covers the proofs, and strangers get none.

**Tests.** `finding_peers::a_restart_from_old_copies_goes_on_from_an_intact_newcomer`, and `roster::tests::pushed_proofs_count_only_from_a_validator_and_only_during_a_standstill`.

**Cost.** A second history begins 10 s later. A halted validator makes one small call a second to each address.

**Wrong clocks.** A signature counted as fresh by its date, so clocks that were five minutes apart lost the same rows. Each message now carries a challenge, and a sender that signs the recipient's is believed whatever its date.
Signing with the recipient's time would have been simpler, but a liar could then collect signatures for later. A validator that is fetching a state now listens too.
The tests are `roster::tests::a_validator_whose_clock_is_an_hour_off` and `recipes::starting_again_from_copies_of_folders`.

**What is left.** The intact validator must run, and one side must know a URL of the other. No fix is possible without that: the old copies then see exactly what they would see if that disk were lost too, and must start in that case.
Its rows stay on its disk, and `troth disk read` gets them out. `a_restart_from_copies_keeps_the_writes_of_a_newcomer_that_is_down` is expected to fail.
