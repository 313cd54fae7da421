# FA5: upserts on a hot fund abort each other

**Found by** an independent test of the core against the promises.

**How it showed.** 16 clients added to one fund's budget with `ON CONFLICT DO UPDATE`. 26 committed and 259 aborted. Plain updates never aborted, and no update was lost.

**Cause.** The client computes the new row from the one that it has read, so it must report that read.

**Not fixed.** No fix was built. The client could sign a relative `UPDATE` behind a guard that the key exists, and report no read. That needs each assignment in the validators' arithmetic, which rounds otherwise than a query's, and a failed guard would have to count as an abort in every front end.
Reporting only the key's existence as read would not do, since a transaction with any read also aborts for each changed row that it overwrites. Retrying inside the client, as the proxy does, would hide the aborts and still spend the quota.

**Test.** `upserts_that_add_to_one_row_do_not_abort_each_other` is expected to fail.
