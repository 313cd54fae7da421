# DM2: if all start together, a validator of the first history halts the second

**Found by** an independent test that followed the guides under the restart rule.

**How it shows.** Three of four begin a second history, and the fourth keeps its later data. After a power cut all four start together, and the three stop with logs that do not belong together.

**Cause.** This is what [DC1's fix](2027-01-09-bug-DC1-a-plain-restore-halted-a-second-history.md) leaves. Its check passes while the peers are not listening yet. Started 12 s later, the fourth exits at the fork.

**State.** It is open, and no fix was tried. The restart rule makes it likelier, since it urges operators to start absent validators, so that advice now names the exception.

**Test.** `a_validator_of_the_first_history_starts_no_engine_although_no_peers_url_answers` is expected to fail.
