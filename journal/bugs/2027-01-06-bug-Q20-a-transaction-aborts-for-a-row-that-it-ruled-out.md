---
state: partly fixed
---

# Q20: a transaction aborts for a row that its query had ruled out

**Who found it.** An independent tester of the core.

**How it showed.** A transaction reads `WHERE coalesce(a, 0) = 5`. Another changes a row with `a = 9`, and the first aborts. So it does after `abs(a) = 5`, `ORDER BY a + 0 LIMIT 1` and `DISTINCT ... LIMIT 1`.
The abort is visible and nothing is lost, but on a busy table such a transaction may never commit. Promise 28 says that only a conflict aborts.

**Cause.** A transaction reports its reads as the conditions of its scans (`verify/src/answer/footprint.rs`). What the phone filters or sorts by itself is not in those, so the range is wider than the rows that mattered.

**Fix.** The phone cannot just leave out the rows that it rejected, since a change may make one of them match. So it says more in the conditions that servers already evaluate. No format changed.

- **`coalesce`, `CASE` and `abs`** in WHERE and ON are spelt out as AND, OR and NOT (`sql/src/pushdown/choices.rs`), and go into the scan. The test that picks a branch is never unknown, so the result has the same truth for every row.
  No conflict is lost, because the range is still the condition that chose the rows. The random comparisons with PostgreSQL and SQLite now run through this code.
- **A full page that the phone sorted,** also after DISTINCT, is read only up to its last row's first sort key (`pushdown/page.rs`). A row with a later key cannot enter the page.
  A row whose key overflows stays in the range, since it would make the query fail. If anything else in the query could fail for a row, the range is not narrowed. Nor is the right side of a LEFT JOIN, whose rows can displace NULLs.

**Tests.** In `isolation`: `a_row_that_only_the_phone_can_rule_out`, `a_row_that_enters_or_leaves_a_condition_with_a_choice` and `a_page_that_the_phone_sorted`.

**Cost.** The browser's download grows by about 3 KB, to 283.6. An overflow of 128 bits inside such a condition now gives NULL, as in any other scan, where it was an error.

**What is left.** `a_row_that_only_decimals_rule_out` is expected to fail. The needless aborts that remain are of two kinds.

1. **Whether the row matters depends on other rows.** That is so for a condition on two tables that is not the join's equality, for `HAVING`, and for a limit on groups that are sorted by a total.
   Whether a payment lifts its fund into `HAVING sum(amount) > 100` cannot be told from that payment. Each such row did go into the answer's computation. A check that looks at one row at a time must abort, or it would miss real conflicts.
   Only running the whole query again in the block could do better, and its cost has no bound.
2. **Servers could tell from the row, but lack the means.** That is so for decimal division, `round`, a cast to `VARCHAR(n)`, a choice that tests more than one arithmetic operation, and a condition that is too large once spelt out.
   A page is also too wide for rows that tie in the first two sort keys, and if it has totals, no ORDER BY after DISTINCT, or other arithmetic that could fail. These are not impossible. The first three need new expressions in the protocol.

**Wrong guess.** The first version took `x IS NULL` to be unknown when `x` is NULL, and so lost rows. Both random comparisons caught it. `a_condition_that_is_spelt_out_has_the_same_truth` now compares 20,000 random conditions with their results.

**Changed tests.** Several tests in `answers`, and one of Python's, used `abs` or `CASE` to make the phone filter rows. They now use a form that it still filters, with the same assertions.

**Review.** An independent tester compared about 31,000 random queries with PostgreSQL, most with choices or sorted pages, and some after a transaction's own writes. No answer differed.
In about 1,300 transactions another write changed what a query had shown, and none of them committed. The changed tests are as strict as before.
But totals had become costly. On a million rows, `SELECT count(*), sum(n) FROM t WHERE abs(g) = 5` took 5 MiB of proof and 2.4 s, where it had taken 1.7 KiB and 11 ms.
The phone used to apply such a condition to groups, which summaries prove. Once spelt out it has arithmetic, of which summaries say nothing.
So in a query with totals or DISTINCT, a spelt-out condition with arithmetic, two columns or LIKE now stays on the phone, and only narrows the range that a transaction reports. The proof is 1.7 KiB again.
The test is `a_total_under_a_choice_is_still_proven_by_summaries`, and `a_total_reads_only_the_rows_that_its_choice` checks the range. Another 21,000 such queries and 125 conflicts then held.
The cost is that a table which is joined to such rows still counts as read at their keys.

**A second review.** Another tester ran 3,600 transactions on a real server, whose totals or DISTINCT had such conditions in WHERE or in the ON of inner and left joins. Every answer agreed with SQLite.
In 1,213 of them another write changed the answer before the commit, and all of those aborted.

**Ties.** A page that the phone sorted now also ends at its last row's second sort key. A row is left out only if it equals that row in the first key and sorts strictly after it in the second, so it cannot enter the page.
The range stays as it was if the query has groups, if either key of the last row is NULL, or if the second key could fail or is of another table. The test is `the_second_key_ends_a_page`.
By hand, in 120 random transactions another write changed such a page, and none of them committed. With [A19](2027-01-06-bug-A19-a-value-that-the-parser-passed-over.md), the browser's download is now 284.4 KB.

**Decimals were considered, and not built.** Without new expressions in the protocol, the phone would have to turn `round(weight / 3.0) = 3` into bounds on `weight`. The scale of a quotient depends on its operands, so such bounds need a proof
for each operator and each rounding, and a bound that is one too tight would miss a conflict. That is not a small change, and 0.6 KB of the download's limit is left.

**Review of the ties.** An independent tester held transactions open on four real servers, each with a page sorted by two keys: columns and expressions, with NULLs, `DESC`, both places for NULLs, inner and left joins, `DISTINCT` and `OFFSET`.
In 3,554 of them another write changed the page before the commit, and all of those aborted. Joins on many keys are a further cause of needless aborts: see [Q27](2027-01-06-bug-Q27-a-join-on-many-keys-reads-too-much.md).
