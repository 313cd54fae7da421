---
area: testing
summary: Why the validators in the scenario `twins` had stopped equivocating
---

# The lease of votes kept the twins from lying

**How it showed.** An independent tester could not run the scenario `twins` at af15947, with 3 of 3 seeds. Twice a twin did not catch up within 60 s, and once the twins signed no conflicting votes.
It is the only test with real processes in which validators equivocate.

**The fault was in the check.** Since [K3's lease](bugs/2027-01-05-bug-K3-restored-servers-voted-twice.md), a server sees a round only once 7 peers have granted it. A twin meets the two others of its set, so it needs 5 of the 9 honest servers,
and both copies cannot have that. That is the lease's purpose. The twins that were late had been banned for 60 s, rightly, for giving up a round that their other copy had finalised. In all three runs only twinned keys were banned.

**The change.** `promise-check/grants.py` calls each twin with the keys of seven honest servers, and grants it every round. The twin then acts as a liar that has removed the lease from its code. The honest servers keep theirs.
The partitions and the checker's limits are unchanged. A twin gets 60 s more to catch up, which is the length of a ban. The scenario now demands votes for two blocks in one round, and not just any conflict.

| Build | Staging | Seed | Pairs of conflicting votes | Of those, for two blocks | Promises broken |
|---|---|--:|--:|--:|---|
| 21a762c, without the lease | old | 691970 | 20 | 4 | none |
| af15947 | old | 895101 | 0 | 0 | could not run |
| af15947 | new | 691970 | 23 | 2 | none |
| af15947 | new | 45392 | 26 | 6 | none |
| af15947 | new | 895101 | 22 | 4 | none |
| af15947 | new | 77529 | 19 | 5 | none |

Those counts are small, so a run may find no votes for two blocks. It then ends as one that could not run, and never as one that held.

**A second gap.** The check looked for "conflicting votes" in the logs. The engine reports those only while it holds both votes, but it bans for more, such as `nullify after finalize`. Any ban of an honest server by the engine now breaks promise 13.
With the twins counted as honest, the new probe fails on the logs of seed 45392, where the old one finds nothing.

**An idea that was dropped.** One honest server could swing between the two copies, so that each has a lease by turns. But a grant lasts two rounds, which is no longer than the pause between two connections.

**Review.** An independent tester compared the two stagings, and found the new one as strict. The partitions, their lengths, the load and every limit on honest servers are unchanged. The longer wait is only for the liars, and its end never gave a verdict.
The demand for votes for two blocks implies the old demand, and the probe for bans is an addition. The grants go only to the twins, so the honest servers' leases are as in any other run.
With a new seed, 514958, at 82a30c0, the twins signed 21 pairs of conflicting votes, of which 7 were for two blocks, and every promise held.
Both stagings count those votes in the twins' own journals, so neither shows that honest servers received both. No log of that run shows a ban, so it did not exercise the new probe.
