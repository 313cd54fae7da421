---
state: open
---

# OP8: `disk read` shows another table's past as proven

**Found by** an independent test of the operator's tools.

**How it shows.** A count of 0 was called proven for a height at which it was 2. The table's name had passed on since.

**Cause.** `disk read` drives an `Answer` itself, and never checks the names. It reports no erasures either.

**A fix to try.** Make both checks there, or in `Answer`.

**Test.** The expected failure `op8_...` in `crates/troth/tests/open-bugs`.
