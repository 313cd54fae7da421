---
state: fixed
---

# D6: drivers lost a rejection that came only at Sync

**Found by** an independent test of the clients and the proxy.

**How it showed.** Outside `BEGIN`, `pg-cursor` returned the rows of a duplicate `INSERT` and no error. psycopg's `executemany(returning=True)` lost its connection.

**Cause.** Those drivers send Flush and wait. The proxy answered from its own prediction, and committed at the Sync.

**The fix.** Before it flushes such replies, the proxy sends the writes with a last guard that never holds. Any other ending than that guard's is reported in place of the rows.

**Tests.** `troth: proxy::by_hand::a_write_that_is_flushed_before_its_sync_gets_its_rejection_in_place_of_its_rows`.

**Cost.** Each such Flush takes a block and leaves a rejected receipt. The writes reach the validators' blocks even if they are then rolled back. They count towards the quota twice: an independent review measured 149,707 bytes in place of 71,773 for 1,000 rows.

**Other options.** A proven read would cover keys, but the client would have to repeat every other rule. Committing at the Flush would split the transaction. Refusing `RETURNING` there would refuse ordinary programs.

**What is left.** Rules over sums are checked after the guard, and another write can come between the trial and the commit. Those errors still come at the Sync, as deferred constraints and serialization failures do in PostgreSQL.

## A second fix, which was undone

For a while, rules 3 checked the rules over sums just before the guard that ends a dry run. That [rejected sound transactions](2027-01-09-bug-DF5-a-dry-run-rejected-a-double-entry.md), so dry runs are now the same under rules 2 and 3.
`a_flushed_write_that_breaks_a_rule_over_sums_gets_its_rejection_in_place_of_its_rows` is expected to fail.

Dry runs have caused four bugs of their own, so we looked again for a design without them. Committing at the Flush would store the first half of a pipeline whose second half fails.
Predicting rejections from proven rows would implement every rule a second time. Closing the connection at the Sync would come after `pg-cursor` has returned its rows.
One server could try the writes outside consensus, at no charge, and only a rejection would then need a dry run as its proof. That would spare every sound transaction, but it needs a new endpoint, and was not built.

Another's write between the trial and the commit cannot be prevented without locks, and trying every write of a pipeline takes [quadratic quota](2027-01-09-bug-CD1-dry-runs-took-quadratic-quota.md).
`every_write_of_a_long_pipeline_gets_its_rejection_in_place_of_its_rows` is expected to fail.

## The dry runs are gone

Each write is now [checked against proven rows](../2027-01-10-a-constraint-fails-its-own-statement.md), and the key's scope and quota are asked before a Flush is answered. So every write of a pipeline gets its rejection, and none is sent twice.
A rule over sums or a conflict still fails only at the Sync. PostgreSQL sends the same messages for a deferred constraint, so that is listed as a limit.
