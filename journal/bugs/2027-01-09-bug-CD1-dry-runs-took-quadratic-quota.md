---
state: fixed
---

# CD1: a pipeline's dry runs took quadratic quota

**How it showed.** An independent test of D6's fix fetched 100 ids in one psycopg pipeline outside `BEGIN`. That took 2.8 MB of quota and 25 s, against 0.1 MB and 1.4 s before the fix.

**Cause.** Each Flush sent all the writes so far as a dry run, and each was charged.

**The fix.** A transaction's dry runs together take at most four times its bytes. Of equal writes the first seven are each tried, and then ever fewer.

**Test.** `troth: proxy::by_hand::the_dry_runs_of_a_long_pipeline_are_few`.

**Cost.** A write that is not tried gets its error at a later dry run or at the Sync, so D6 remains for long pipelines. Trying only the newest write would not do, since it may depend on the earlier ones.
