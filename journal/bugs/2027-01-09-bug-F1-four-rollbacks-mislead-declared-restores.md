# F1: four undeclared rollbacks fork twelve validators

**Found by** an independent test of old disks.

**How it showed.** Six disks went back, and two were declared. Three validators had missed a write, and three were restarting. The chain forked without that write.

**Cause.** A declared restore needs 2f + 1 voting peers, and f + 1 rolled-back ones with f laggards are that many.

**Not fixed.** [The restart rule](../2027-01-09-the-restart-rule.md) is modelled and reviewed, but not built.

**Test.** `four_undeclared_rollbacks_of_twelve`, which is expected to fail.
