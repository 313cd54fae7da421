---
state: fixed
---

# U7: `[except]` let a line through

**Found by** an independent test that imported files as a treasurer would.

**How it showed.** A gift with the status `Annulé` in a windows-1252 file was stored. Decomposed accents and an unquoted `1.00` were missed too.

**Cause.** An error in reading the field counted as no match, and fields were compared by their spelling.

**Fix.** The error makes the line bad, unless the filter has only ASCII texts and so cannot match. Texts are compared in Unicode's composed form, and amounts by value.

**Test.** `a_filter_goes_by_what_a_field_means` in `crates/import/src/reader/tests/lines.rs`.

**Cost, and what is left.** Such a file needs `--encoding`.
