---
state: fixed
---

# UT3: A statement with left-out lines was refused

**Found by** an independent test of the importer's fixes.

**How it showed.** A mapping that reads only the gifts was refused for its balances if the payments had no sign or stood in another column. So was a left-out line with a fee, another account's lines at an end of the file, and a file with the country `IN`. Troth 0.3.0 imported them all.

**Cause.** The fix for US4 read a left-out line by the mapping, which need not suit such a line. It also took any translated `IN` or `DR` for a direction.

**Fix.** A left-out line may go either way, and its other numbers are tried too. An `[except]` that amounts to an `[only]` with one value is trusted as little as that. A word gives a direction only beside its opposite.

**Test.** The last three tests in `crates/import/src/reader/tests/balances.rs`.

**Cost, and what is left.** Under such an `[except]`, a fault between the rows and a left-out line at an end of the file passes, as it does under `[only]`.
