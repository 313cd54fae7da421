---
state: fixed
---

# U11: An emoji in an xls file was garbled

**Found by** an independent test that imported files as a treasurer would.

**How it showed.** Eight of 12,024 memos were stored with two U+FFFD.

**Cause.** The workbook library decodes each record of a long text by itself, which splits a surrogate pair.

**Fix.** An xls cell with U+FFFD makes its line bad.

**Test.** `an_xls_text_is_read_whole_or_refused` in `crates/import/src/reader/tests/cells.rs`.

**Cost, and what is left.** Such a workbook must be saved as xlsx. Only a change in the library could read it.
