---
state: fixed
---

# RF4: following a stopped `BATCH`'s advice skipped rows, or wrote them twice

**Found by** an independent check of a cluster's record under faults.

**How it showed.** After a key with a tab or a mark of text direction, the advice named another key, and the resumed `BATCH` exited with 0.

**Cause.** Messages escape such characters for display, and SQL read the backslash as it stood.

**Fix.** Such a key is spelt as `E'...'` with `\uXXXX`, which the parser now reads as PostgreSQL does.

**Test.** `the_advice_of_a_batch_can_be_copied_whatever_its_key_holds`, in `crates/troth/tests/troth/outdated_plans.rs`.

**Cost.** None.
