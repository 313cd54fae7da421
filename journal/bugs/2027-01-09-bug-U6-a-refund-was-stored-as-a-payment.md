---
state: fixed
---

# U6: A refund that was marked CR was stored as a payment

**Found by** an independent test that imported files as a treasurer would.

**How it showed.** `25.00 CR` under `minus`, or among charges with no sign, got the sign of the charges.

**Cause.** `CR` was read as no sign at all, so nothing saw a mixture.

**Fix.** An amount keeps how its sign was written. `CR` under `minus`, and a column with both `CR` and unsigned amounts, are refused until `--cr` says what it means. The doubt about a column refuses the whole file, so that `--skip-bad-lines` cannot store the misread half.

**Test.** `a_refund_that_is_marked_cr_does_not_get_the_sign_of_the_charges` in `crates/import/src/reader/tests/values.rs`.

**Cost, and what is left.** Such files need `--cr`. A card statement in one column that holds nothing but refunds gives no sign, so the option belongs in its mapping.
