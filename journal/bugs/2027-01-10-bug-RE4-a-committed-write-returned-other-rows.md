---
state: fixed
---

# RE4: a committed write returned NULL or no row

**Found by** an independent check of a cluster's record under faults.

**How it showed.** Writes in the block of a migration committed and returned NULL, and the proxy said `INSERT 0 0`.

**Cause.** The write was planned again before its rows were read, and so looked for its version in the table or column that had the name by then.

**Fix.** A committed write takes a new plan only if none of its names has passed on since the block before. The command and the proxy keep the plan that was signed. The SDK's `returned` has only the text, so it fails in that case.

**Test.** `a_committed_write_returns_its_own_rows_after_its_names_have_passed_on`, in `crates/testkit/tests/governance/meaning.rs`.

**Cost.** None.

**Wrong guesses.** Never to plan again would hide a new column from `RETURNING *`, and would be wrong for a client whose first plan was already out of date.
