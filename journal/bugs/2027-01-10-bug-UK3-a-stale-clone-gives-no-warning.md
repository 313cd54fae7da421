---
state: open
---

# UK3: a clone of a stale backup gives no warning

**Found by** an independent test of the operator's tools.

**How it shows.** The clone had 1 of 2 confirmed rows, and nothing said so.

**Cause.** Only the `backup` command looks at `may_be_stale`.

**A fix to try.** Warn wherever a clone or `disk read` opens the backup.

**Test.** The expected failure `uk3_...` in `crates/troth/tests/open-bugs`.
