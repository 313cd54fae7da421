---
state: fixed
---

# KN1: `pg-cursor` returned the rows of a write whose commit then failed

**Found by** an independent reading of the whole repository.

**How it showed.** Outside `BEGIN`, the driver handed over the rows of an `INSERT ... RETURNING`, and missed the conflict or the broken rule over sums that came at its Sync.

**Cause.** The proxy answered a Flush from its own checks, and committed at the Sync.

**Fix.** A cursor is known by an Execute with a limit on rows that a Flush follows. Outside `BEGIN`, such a write commits before its rows are sent.

**Test.** `a_write_through_a_drivers_cursor_commits_before_its_rows_are_sent`, in `crates/troth/tests/troth/proxy/by_hand.rs`.

**Cost.** A client that sent a further statement before that Sync would have it in a transaction of its own. We know of no driver that does.

**Other options.** Refusing the Flush would refuse ordinary programs. Committing at every Flush would [split psycopg's pipelines](2027-01-09-bug-D6-an-error-at-sync-was-lost.md), which set no limit on rows and so stay as they were.
