---
state: fixed
---

# F1: four undeclared rollbacks fork twelve validators

**Found by** an independent test of old disks.

**How it showed.** Six disks went back, and two were declared. Three validators had missed a write, and three were restarting. The chain forked without that write.

**Cause.** A declared restore needs 2f + 1 voting peers, and f + 1 rolled-back ones with f laggards are that many.

**Fix.** Under [the restart rule](../2027-01-09-the-restart-rule.md), a rolled-back validator is suspect, and does not say that it votes. Twelve validators now bear eight lost disks, declared or not, less one for each liar.

**Test.** `four_undeclared_rollbacks_of_twelve` was an expected failure, and now passes unchanged.

**Cost.** That of the rule: reboots beside an absent validator can make the chain wait.
