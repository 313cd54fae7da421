# Q20: a transaction aborts for a row that its query had ruled out (open)

**Who found it.** An independent tester of the core.

**How it shows.** A transaction reads `WHERE coalesce(a, 0) = 5`. Another changes a row with `a = 9`, and the first aborts. So it does after `abs(a) = 5`, `ORDER BY a + 0 LIMIT 1` and `DISTINCT ... LIMIT 1`.
The abort is visible and nothing is lost, but on a busy table such a transaction may never commit. Promise 28 says that only a conflict aborts.

**Cause.** A transaction reports its reads as the conditions of its scans (`verify/src/answer/footprint.rs`). What the phone filters or sorts by itself is not in those, so the range is wider than the rows that mattered.

**What was tried.** No fix was. The phone cannot just leave out the rows that it rejected, since a change may make one of them match. Servers would have to evaluate every expression that the phone can.
Comparisons of `coalesce` and `abs` with a constant could be rewritten as plain conditions, which would cover the common cases.

**Test.** `isolation: a_row_that_only_the_phone_can_rule_out_is_no_conflict` is expected to fail.
