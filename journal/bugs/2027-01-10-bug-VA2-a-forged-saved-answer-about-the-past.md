---
state: fixed
---

# VA2: anyone could forge a saved answer about the past of a name that had passed on

**Found by** an independent test of answers.

**How it showed.** A file with `pinned_at` and an honest reply passed `troth verify --expect` with a count of 0, where the truth was 3.

**Cause.** That of [RE2](2027-01-10-bug-RE2-a-transaction-read-the-past-of-another-column.md).

**Fix.** That of RE2, since it is in `Answer`. The names of `--expect` are checked as well as the file's, because two texts can have one plan.

**Test.** `no_query_shows_the_past_of_a_name_that_has_passed_on`, in `crates/testkit/tests/governance/meaning.rs`.

**Cost.** None.
