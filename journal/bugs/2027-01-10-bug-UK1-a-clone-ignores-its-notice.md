---
state: open
---

# UK1: a clone ignores `--notice`

**Found by** an independent test of the operator's tools.

**How it shows.** A clone with `--notice 600` had the original's first period of 12 s, and `cluster check` passed it for any figure.

**Cause.** `with_notice` returns early if the catalogue has the table, whose default holds the first period.

**A fix to try.** Set that default in a clone, or refuse a period that differs.

**Test.** The expected failure `uk1_...` in `crates/troth/tests/open-bugs`.
