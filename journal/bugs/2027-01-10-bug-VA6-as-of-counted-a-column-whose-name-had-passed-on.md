---
state: fixed
---

# VA6: `AS OF` counted a column whose name had passed on

**Found by** an independent test of answers.

**How it showed.** `count(receipt)` gave 3 for a height at which it had given 1, while `sum(receipt)` was refused.

**Cause.** The check looked at the finished plan, where the count had become `count(*)`.

**Fix.** The binder notes each name as it resolves it. See [the record of a plan's meaning](../2027-01-10-a-plan-records-its-meaning.md).

**Test.** `no_query_shows_the_past_of_a_name_that_has_passed_on`, in `crates/testkit/tests/governance/meaning.rs`.

**Cost.** A column that a subquery names counts even if the outer query leaves it unused.

**Wrong guesses.** To note every column of a `*` alike would have refused right answers, some of them already saved.
