---
state: fixed
---

# FC2: a candidate that could not vote was admitted

**Found by** an independent test of the operator's tools.

**How it showed.** Newcomers whose port for peers was taken, or that lacked the network's `clock_ahead_s`, announced that they were ready. Their admission halted the chain.

**Cause.** A candidate uses neither that port nor its clock.

**Fix.** Before its first announcement it tries the port, and compares its clock with its newest header. It logs what is wrong, and `ENACT` is refused meanwhile.

**Test.** `a_candidate_that_could_not_vote_does_not_announce_itself`.

**Cost.** A candidate that lags by over 5 s announces itself later. A smaller error of its clock still passes.
