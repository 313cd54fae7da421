---
state: open
---

# MA10: one mount hides the limit on memory

**Found by** an independent review of the code against what it relies on.

**How it shows.** Beside a mount point with a name in Latin-1, a validator ran under a limit that it otherwise refuses.

**Cause.** The parser fails on all of `mountinfo`, and any failure passes for no limit.

**A fix to try.** Parse line by line, and log a limit that cannot be read.

**Test.** The expected failure `ma10_...` in `crates/troth/tests/open-bugs`.
