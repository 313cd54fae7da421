---
state: open
---

# UK2: a clone brings a dropped member back

**Found by** an independent test of the operator's tools.

**How it shows.** A list of the present members was refused. In a trial clone the dropped member changed its frozen row.

**Cause.** A clone leaves out the history of `troth_members`, and numbers its members without gaps.

**A fix to try.** Copy that history, and let the parties skip exactly the dropped numbers.

**Test.** The expected failure `uk2_...` in `crates/troth/tests/open-bugs`.
