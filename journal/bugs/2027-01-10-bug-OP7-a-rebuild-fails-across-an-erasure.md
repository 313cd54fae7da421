---
state: open
---

# OP7: `disk rebuild` fails across an erasure

**Found by** an independent test of the operator's tools.

**How it shows.** An intact state and an older log gave "the rows are not the state at height 10".

**Cause.** `rebuild` takes the state back with `AS OF`, which cannot undo an erasure.

**A fix to try.** Look in `troth_erasures` first, and advise `--signatures` or a later log.

**Test.** The expected failure `op7_...` in `crates/troth/tests/open-bugs`.
