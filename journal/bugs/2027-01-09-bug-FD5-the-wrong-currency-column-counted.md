---
state: fixed
---

# FD5: The wrong column of currencies counted

**Found by** an independent test of the import fixes.

**How it showed.** Pounds and yen were summed. `Billing amount`, `AmountGBP`, amounts that all said £ and a year of birth were refused beside an unrelated column of currencies.

**Cause.** The column was chosen by any shared word, and every number counted as money.

**Fix.** A column of currencies that has its own amount does not count for a converted one. None counts for amounts that name their currency, or for a heading such as `Quantity`.

**Test.** `a_column_of_currencies_that_is_not_about_the_stored_number_is_ignored` in `crates/import/src/reader/tests/signs.rs`.

**Cost, and what is left.** Headings are known by lists of words. An unknown one needs `--skip-column`.
