---
state: fixed
---

# G36: A small workbook took an import gigabytes

**Found by** a review of the known issues.

**How it showed.** An xls file of 6 KB with one cell in the last row and column was expanded to 16 million cells.

**Cause.** The library holds a sheet as a rectangle, with a limit of 100 million cells.

**Fix.** An xlsb sheet is streamed. An xls or ods file may span 2 million cells, and one more for each of its bytes.

**Test.** `a_small_xls_file_is_not_expanded_to_millions_of_cells` and `an_ods_workbook_is_measured_before_it_is_expanded`.

**Cost, and what is left.** A sparse sheet beyond that must be saved as xlsx. An ods file may still repeat up to 256 MiB of text. No test has an xlsb file, since no library that the project uses writes one.
