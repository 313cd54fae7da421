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

**What is left.** The intact validator must run first, as the guide says, must know the others' URLs, and needs a clock within five minutes of theirs.
A validator that is fetching a state does not listen. If all the others have no data they wait, losing nothing, until they are given its `servers.json`, as the guide now says.
