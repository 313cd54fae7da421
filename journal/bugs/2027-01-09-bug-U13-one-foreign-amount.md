---
state: partly fixed
---

# U13: One amount in another currency was stored as pounds

**Found by** an independent test that imported files as a treasurer would.

**How it showed.** `KES 90000.00` below `25.00` was stored as 9,000,000 pence.

**Cause.** Only amounts that named a currency were compared.

**Fix.** A column in which only some amounts name one is refused until `--currency` states that of all. Zeros and rows of totals do not count.

**Test.** `an_amount_that_alone_names_its_currency_is_not_added_to_the_others` in `crates/import/src/reader/tests/values.rs`.

**Cost, and what is left.** A book with a stray `£` needs the option. A currency that only the format of a cell shows is still not seen.

**A further fix.** The reader now takes each cell's currency from its format, in xlsx and ods. It refuses a column that shows two, or one on only a few of its cells, unless each line names its own. An xlsx sheet is read twice if its workbook has such a format. The test is `a_currency_that_only_the_format_of_a_cell_shows_is_heeded`. FB11 added xls and xlsb.
