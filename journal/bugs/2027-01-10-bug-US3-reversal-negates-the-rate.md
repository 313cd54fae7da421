---
state: fixed
---

# US3: A reversal negated the exchange rate too

**Found by** an independent test that imported a charity's books as a treasurer would.

**How it showed.** `--replace` under closed books wrote -500.00 at a rate of -0.8000, so the gift counted twice in pounds.

**Cause.** The columns of money were guessed from types and factors.

**Fix.** If the file fills several numbers, `negate` must name those of a reversal. Nothing is withdrawn until it does.

**Test.** `a_reversal_negates_the_columns_that_the_mapping_names` in `crates/troth/tests/troth/import_accounts.rs`.

**Cost, and what is left.** Such mappings need one more line before their next `--replace`. A constant, such as a fixed fee, is negated only if it is named.
