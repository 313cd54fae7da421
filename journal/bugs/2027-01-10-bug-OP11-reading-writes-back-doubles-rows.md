---
state: open
---

# OP11: the recipe for reading lost writes back doubles rows

**Found by** an independent test of the operator's tools.

**How it shows.** A table with a `BIGSERIAL` had 5 rows in place of 3, with exit code 0.

**Cause.** The guide reads `SELECT *`, and only a key tells the import which rows have survived.

**A fix to try.** Have the guide read only the later rows, and say what happens to generated ids, updates and deletions. The test must then follow it.

**Test.** The expected failure `op11_...` in `crates/troth/tests/open-bugs`.
