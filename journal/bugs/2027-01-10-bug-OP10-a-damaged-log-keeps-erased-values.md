---
state: open
---

# OP10: erased values stay in `data/damaged` and `rebuilding`

**Found by** an independent test of the operator's tools.

**How it shows.** After the scrub, a name was still in the log that a repair had set aside, and in what an interrupted rebuild had left.

**Cause.** Only the next damage, rebuild or restore removes those folders.

**A fix to try.** Delete the log once the chain has gone on, and `rebuilding` at a start.

**Test.** The expected failure `op10_...` in `crates/troth/tests/open-bugs`.
