---
state: fixed
---

# FC10: `proposal show` misstated an append-only table

**Found by** an independent test of the operator's tools.

**How it showed.** It said that any member can change or delete the rows of a table from which both were revoked.

**Cause.** It looked only for an owner.

**Fix.** It heeds the revocations.

**Test.** `troth: schema_changes::a_proposal_says_that_rows_can_be_changed_only_if_they_can`.

**Cost.** None.
