---
state: fixed
---

# RE2: a transaction was shown the past of another column or table

**Found by** an independent check of a cluster's record under faults, and by tests of answers (VA1) and clients (CL6).

**How it showed.** In one transaction a sum was 600 and then NULL, both verified at one height, after a column had been replaced.

**Cause.** The check for names that have passed on ran only for a written `AS OF`. A later query of a transaction is pinned at an earlier height too, and planned by the newest catalogue.

**Fix.** Every reply is checked, by the catalogue of the first. The proxy gives 40001. `troth dump` and `troth replicate` have lost their own copy of the check.

**Test.** `a_transaction_neither_reads_nor_commits_by_a_name_that_has_passed_on`, in `crates/testkit/tests/governance/meaning.rs`.

**Cost.** One pass over the catalogue's roles for each reply.

**Wrong guesses.** Checking by each reply's own catalogue, as `AS OF` did, would fail a right answer of several pages when two names are swapped between them.
