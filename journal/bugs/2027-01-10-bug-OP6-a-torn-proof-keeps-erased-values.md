---
state: open
---

# OP6: a backup that once ran out of room keeps erased values

**Found by** an independent test of the operator's tools.

**How it shows.** A cut file `proof-HEIGHT` still held 62 erased names after two updates and a passed check.

**Cause.** `Proof::write` writes in place, and a damaged proof is never removed.

**A fix to try.** Write it under a draft's name, and rename it.

**Test.** The expected failure `op6_...` in `crates/troth/tests/open-bugs`.
