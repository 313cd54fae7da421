---
state: partly fixed
---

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

**An intact validator that is absent.** The copies went on without it after 30 s. A folder that is a copy, or whose log ends before the newest block that it has executed, now waits for every validator that it knows of.
Its log and `troth status` say so, and only `--without KEY` ends that wait. A flag for all absent validators at once would have passed over a moved one together with a lost one. Numbers would have changed their meaning when a proof arrives.
At first the 30 s still applied to a validator that was named. That served nobody, and made three tests miss their limit on a crowded machine, so it is gone.
The test is `backups::it_waits_for_an_absent_validator_that_its_operators_have_not_named`. The cost is one more option in a restart that leaves a validator out.

**What is left.** There are two cases, and `disk vouch` now warns of each.

- No copy knows of a newcomer that joined later and replaced nobody. If that is down, the copies see exactly what they would see had it never joined. The guide therefore hands the newest `servers.json` to all. `a_restart_from_copies_keeps_the_writes_of_a_newcomer_that_is_down` is expected to fail.
- A restart in which no folder is a copy still waits only 30 s. It starts from an intact disk that the operators have chosen, and the case that first showed O11 relies on that. So does one with `--lose-later-writes`, whose name and warning state the loss.

In both, the rows stay on the absent disk, and `troth disk read` gets them out.

**A suspected loss.** One restart from copies lacked three confirmed rows, and its one intact disk was a newcomer's that had been killed a second after its admission.
That was repeated 27 times. The newcomer's disk was read before the restart, and in 11 runs it was paused up to 2 s after it began to vote.
In all 23 runs that resumed, the network had exactly the rows that `disk read` had shown. Nine of them lacked rows, and four lacked the same three.
In the eight paused runs that resumed, every file of that disk was also searched for the missing rows' text. It was in none, but for one row in a proposal that the newcomer never saw become final.
So that disk never had the rows, and the recipe lost what it says. One other run stopped at a gap in the newcomer's log, for which the guide prescribes a rebuild.
Three of the paused runs did not resume in 170 s. The script could pause the restarted newcomer by mistake, which is the likely cause, but their folders were not kept.

**[Named histories](../2027-01-10-a-name-for-each-history.md).** `disk vouch --despite-lost-votes` now always waits for every validator that `--without` does not name, also if the folder is no copy. The newcomer that no folder knows of remains.
