# U16: The manual's example of an import failed

**Found by** an independent test that imported files as a treasurer would.

**How it showed.** All four lines were rejected.

**Cause.** No step made the fund that they refer to.

**Fix.** The manual makes it.

**Test.** `import_mappings::overlapping_exports_add_only_their_new_lines` imports the example with that fund. No test runs the manual itself.

**Cost, and what is left.** Rejected lines are still tried again only after the record is deleted.
