---
state: fixed
---

# U16: The manual's example of an import failed

**Found by** an independent test that imported files as a treasurer would.

**How it showed.** All four lines were rejected.

**Cause.** No step made the fund that they refer to.

**Fix.** The manual makes it.

**Test.** `import_mappings::overlapping_exports_add_only_their_new_lines` imports the example with that fund.

**Cost, and what is left.** Rejected lines are still tried again only after the record is deleted.

**A further fix.** A finished import with rejected lines now plans again, and sends the lines that the table lacks. If it lacks more than were rejected, rows were deleted, and nothing is sent. Rows with no key are tried again only if none was stored, since the record does not name the lines. The test is `import_spellings::a_repeated_import_tries_its_rejected_lines_again`.

**Review.** An independent review showed that the first version doubled a line that had been mended in another file, and could restore a deleted row. Lines are now tried again only if the table has gained no other rows of their owner since. Lines with a key were exempt at first, but the mended value may be part of the key. The history is asked for deleted keys. The test is `a_rejected_line_that_another_file_has_mended_is_not_stored_again`.

**It broke again** when the manual was shortened: neither of its examples had a fund 1. Its commands now make their own files and the fund, and `./check` runs them with `scripts/check-guide`.
