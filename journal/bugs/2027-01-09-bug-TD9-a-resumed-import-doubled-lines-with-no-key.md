---
state: fixed
---

# TD9: A resumed import doubled lines with empty references

**Found by** an independent test of imports.

**How it showed.** An import was interrupted, an overlapping file was imported, and the first was run again. That left 14,500 rows for 14,000 gifts.

**Cause.** A run that resumes sought the rows of other imports only by their keys.

**Fix.** It also counts the equal rows with no key that were written since its plan. Those beyond its own stand for unsent lines. If no line with a key shows an overlap, it needs `--lookalikes`.

**Test.** `import_spellings::an_import_that_goes_on_finds_the_lines_with_empty_keys_that_another_has_stored_meanwhile`.

**Cost, and what is left.** One more scan of the period. An import without a mapping does not look, and a signed transaction that has not expired is sent again before the count. Both are in the known issue U3.

**The rest.** [The import now reconciles](../2027-01-10-imports-reconcile.md). An import that resumes compares its lines with the table again, with or without a mapping.
