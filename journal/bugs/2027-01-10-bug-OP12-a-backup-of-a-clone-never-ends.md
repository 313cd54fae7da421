---
state: open
---

# OP12: a backup of a clone never ends if the original's time was ahead

**Found by** an independent test of the operator's tools.

**How it shows.** `backup take` went through 298 heights in 75 s.

**Cause.** `Snapshot::is_overtaken` compares the dates of erasures with the header's, and the clone's clock is behind them.

**A fix to try.** Let a clone inherit the offset, or count only its own erasures.

**Test.** The expected failure `op12_...` in `crates/troth/tests/open-bugs`.
