---
state: open
---

# G46: a long answer can fail if its index is dropped

**Found by** a review of the documented limits.

**The attempt.** We dropped an index between the pages of a total, an ordered answer and a grouping. All three went on in another index, and gave the same rows: `governance: dropped_indexes::an_answer_goes_on_in_another_index`.

**Why it stays.** What fails is the budget, since the rest may need the whole table as proof. The same query would fail if it began after the drop. A transaction's ranges are likewise checked without the index, at a higher charge.

Every page is proven under the newest header, which no longer commits to that index. Keeping it for some blocks would need new rules, and would only move the moment.

**Test.** `an_answer_stays_within_its_budget_although_its_index_is_dropped`, which is expected to fail.
