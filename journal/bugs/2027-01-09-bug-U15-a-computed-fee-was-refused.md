---
state: fixed
---

# U15: A fee that a formula worked out was refused

**Found by** an independent test that imported files as a treasurer would.

**How it showed.** 70 - 68.82 was refused as `1.18000000000001`.

**Cause.** A difference has its binary noise within the 15 digits that were kept.

**Fix.** A cell with twelve digits or more is rounded to seven places if the result fits its column. That is done only for columns of up to four places.

**Test.** `the_noise_in_a_computed_amount_is_dropped_and_nothing_else_is` in `crates/import/src/reader/tests/cells.rs`.

**Cost, and what is left.** None. A third, 1.185 and a typed 0.000000001 are still refused.
