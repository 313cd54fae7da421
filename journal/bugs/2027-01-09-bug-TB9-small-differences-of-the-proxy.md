---
state: fixed
---

# TB9: small differences between the proxy and PostgreSQL

**Found by** an independent test of the proxy.

| How it showed | Cause | Fix | Test in `troth: proxy` |
|---|---|---|---|
| Under `REPEATABLE READ`, a first `SELECT 1` took no snapshot | It asked no server | After `BEGIN` it fixes the height, which costs a round trip | `a_query_of_constants_takes_the_snapshot` |
| `INSERT ...; DISCARD ALL` committed | Only `BEGIN` counted as a transaction | Earlier writes of its message do too | `discard_all_fails_the_writes` |
| A query showed a `SMALLINT` of 32768 that its transaction had computed | Own writes were not held to their columns' ranges | The query fails, as the commit would | `a_query_shows_no_own_write_that_overflows` |
| An idle proxy did not know a new type in `to_regtype` or `PREPARE` | Neither fetched the catalogue | Both do | `an_idle_proxy_knows_a_type` |

The test also found that `1.5` is refused for an integer column, which PostgreSQL rounds. We kept that and corrected the guide, since such a value is most often pounds in a column of pence.

**What is left.** No fix was built for these two, and each has a test that is expected to fail.

- Under `READ COMMITTED`, a query runs its transaction's earlier writes on the present rows, and so shows an `UPDATE` applied to a row that was inserted after it. The commit then aborts.
  Counting each earlier write's rows again would add a round trip for each to every query, and miss a row that has replaced another. Holding queries to the write's height would hide others' commits, which this level must show.
  The test is `an_update_does_not_reach_a_row_that_is_inserted_later`.
- `SET IntervalStyle = iso_8601` is ignored. Refusing it would shut out programs that set it as they connect and never select an interval. Following it needs a second spelling in results and in every cast to text.
  The test is `an_interval_is_shown_in_the_style_that_was_set`.

## A later row

Before a later height is shown with a transaction's writes, the proxy [runs those again there](../2027-01-10-a-constraint-fails-its-own-statement.md), and fails with 40001 if they touch other rows. The test is `a_query_shows_no_earlier_write_together_with_a_later_one`.

## `IntervalStyle`

The proxy now spells a result's intervals in ISO 8601 as it sends them, and reports the setting. Refusing to show them would have shut out programs that set that style as they connect.
A cast to text happens deep in the evaluator, which knows no session, so a statement that has one is refused under that style. `an_interval_is_shown_in_the_style_that_was_set` compares the spellings with PostgreSQL's.
