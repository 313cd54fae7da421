---
state: open
---

# OP9: `backup restore` accepts a history that was given up

**Found by** an independent test of the operator's tools.

**How it shows.** It exited with 0, and the validator then stopped at the fork.

**Cause.** `restore` refuses only while the new history is below the backup's height.

**A fix to try.** Hold the backup to the roster's proofs.

**Test.** The expected failure `op9_...` in `crates/troth/tests/open-bugs`.
