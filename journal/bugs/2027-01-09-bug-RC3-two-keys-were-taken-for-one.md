---
state: fixed
---

# RC3: Two text keys were taken for one

**Found by** an independent review of the fix for U3. No release had it.

**How it showed.** A line with the key or reference `001` was passed over with exit code 0 if the table held `01` with equal values.

**Cause.** Lines were paired with rows whatever their leading zeros, since a spreadsheet drops those.

**Fix.** A spreadsheet drops all of the zeros, so `01` and `001` are two keys, and both are stored. `007` and `7` may be one key or two, so the import stops before it sends anything, and asks for `--leading-zeros same` or `new`.

**Test.** `references_that_differ_in_their_zeros_are_not_taken_for_one_unasked` and `a_line_is_found_however_either_file_spelt_its_own_key` in `import_overlaps`.

**Cost, and what is left.** The first remedy was a note, which still lost the row. An overlapping export whose references have lost their zeros now needs the option. In a text that is neither a key nor a reference, `007` and `7` still count as one.
