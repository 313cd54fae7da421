---
state: fixed
---

# U2: `--totals skip` dropped real payments

**Found by** an independent test that imported files as a treasurer would.

**How it showed.** A dated payment to `TOTAL 4411` on the second line, or to `Summa` on any line, was left out with exit code 0.

**Cause.** Any numeric column could hold "the sum", so a constant 1 equalled its own sum after one row. Only labels that began with "total" were thought able to name a firm.

**Fix.** Only amounts that the file gives are added up, with their signs. A whole line whose label could be a name is refused unless it holds the sum of two or more lines. A last line that says just `Total` may also repeat a single line. A note names every line that is left out.

**Test.** `a_payee_with_the_name_of_a_total_is_never_skipped`, `each_line_that_is_left_out_as_totals_is_named` in `crates/import/src/reader/tests/lines.rs`.

**Cost, and what is left.** The first attempt treated every label alike. That refused a dated `Kontostand`, which German statements have and which holds no sum, so the words that name no payee are still skipped.
