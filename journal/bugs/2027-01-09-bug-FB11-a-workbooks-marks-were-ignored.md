---
state: fixed
---

# FB11: A debit's format and a workbook's epoch were ignored

**Found by** an independent test of the clients and connectors.

**How it showed.** A cell that showed `200.00 Dr` was stored as 200, and a serial date in a workbook of the 1904 system was four years early.

**Cause.** Formats were searched only for currencies, and serial dates had one epoch.

**Fix.** In xlsx and ods, a CR or DR in a format counts as it does in a text. It needs `--cr` where it turns the sign, since an earlier release stored the other sign under another id. The first fix asked for that under `minus` too, where the sign does not matter. An xlsx format that shows a positive amount with a minus or in brackets makes its line bad. A bare serial in a workbook with another epoch is refused, since it may have been pasted from either system.

**Test.** `a_debit_that_only_its_format_marks_is_not_stored_as_a_credit` and `a_number_of_days_or_seconds_is_not_put_on_another_day` in `crates/import/src/reader/tests/signs.rs`.

**Cost, and what is left.** The library gives no formats for xls and xlsb, so two small readers now take them from the records of the file. Such a sheet is read once more, and meets the refusals of xlsx. Their test is `the_formats_of_xls_and_xlsb_cells_count_too`, on files that SheetJS and LibreOffice wrote. None that Excel wrote was at hand.

**Smaller finds of the same test.** `--dates serial` took 260304 for a day in 2612, and now refuses six digits. Unix seconds ignored `--time-zone` in a `DATE`, and are now refused where it changes the day. The first fix stored the local day, and an independent test showed that this doubled the rows of an earlier release. A repeated header with its columns swapped turned the signs below it under `--skip-bad-lines`, and now ends the reading. A `default` is not multiplied. That stays, since mappings rely on it, and the manual now says so.
