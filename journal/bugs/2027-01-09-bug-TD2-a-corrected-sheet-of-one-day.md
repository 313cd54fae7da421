---
state: fixed
---

# TD2: A corrected line in a sheet of one day was stored twice

**Found by** an independent test of imports.

**How it showed.** Twenty gifts of one day were imported, one was corrected, and the second import left 21 rows.

**Cause.** A file covered its first or last day only if the overlap went on into the next.

**Fix.** It also covers a day of which the table holds four of its lines.

**Test.** `import_corrections::a_corrected_line_is_noticed_in_a_sheet_of_one_day`.

**Cost, and what is left.** With fewer lines in common, a correction looks like another gift in the rest of a day. A row whose date lies outside the corrected file's period is not fetched. Both are in the known issue TD4.

**The rest.** [The import now reconciles](../2027-01-10-imports-reconcile.md). The old row of a corrected line is missing from the file, however short the overlap is.
