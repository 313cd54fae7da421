---
state: fixed
---

# TD11b: A corrected line with an empty reference was doubled

**Found by** an independent test of imports.

**How it showed.** The amount of a cash gift was corrected in a running sheet, and the next import left 61 rows for 60 gifts.

**Cause.** A line with no key was compared with the stored rows only for its spelling.

**Fix.** If the overlap spans two times, such a line needs `--lookalikes` when a row with no key, which the file lacks, has its time and either its texts or its amounts.

**Test.** `import_corrections::a_corrected_line_with_an_empty_key_is_noticed`.

**Cost, and what is left.** One more scan of the period. Such a line is still stored again if its date was corrected, which is in the known issue TD4.

**The rest.** [The import now reconciles](../2027-01-10-imports-reconcile.md). Lines with no key are reconciled with the rows that have none. The test is `a_line_with_an_empty_key_is_noticed_on_another_day`.
