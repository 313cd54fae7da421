---
state: open
---

# RF3: two live rows share one value of an identity column

**Found by** an independent test with hand-made transactions.

**How it shows.** A member put one reserved id into two rows of a `GENERATED ALWAYS` column that is not `UNIQUE`.

**Cause.** `OwnIds::contains` asks only whether the id is in one of the member's ranges.

**A fix to try.** In new rules, reject a reserved id that any version of the table holds.

**Test.** The expected failure `rf3_...` in `crates/troth/tests/open-bugs`.
