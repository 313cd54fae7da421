---
state: fixed
---

# VA4: an honest saved answer was refused

**Found by** an independent test of answers.

**How it showed.** `troth verify` refused an untouched file whose compound query a materialized view could have served.

**Cause.** The replay asked other scans than the client had. A transaction's first query does not begin again for a view, and a query with `AS OF` was pinned when it was planned again.

**Fix.** A new plan is pinned only if the first was. The replay tries each way in which a compound query can have been asked.

**Test.** `a_saved_answer_verifies_although_a_materialized_view_could_have_served_it`, in `crates/troth/tests/troth/outdated_plans.rs`.

**Cost.** A bad file with a compound query is replayed twice before it is refused.

**Wrong guesses.** A new field in the file would have left the existing files refused.
