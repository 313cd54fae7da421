---
state: fixed
---

# TD4: An export with reworded descriptions was doubled

**Found by** an independent test of imports.

**How it showed.** With `FPI ` before each of 60 texts, `--lookalikes same` doubled the first and last days. If one line was missing too, the whole month was doubled with no question.

**Cause.** Only exact twins showed how far an overlap went, and only they allowed for a missing row.

**Fix.** Each different amount among the changed lines now counts as a twin does. Counting the lines themselves was rejected, since two volunteers' sheets share their usual gifts. Once the file is seen to cover an export, its changed lines extend the overlap to its first and last days.

**Test.** `import_corrections::reworded_lines_are_noticed_on_the_first_and_last_days_and_beside_a_missing_one`.

**Cost, and what is left.** More files need `--lookalikes`. A wholly reworded overlap of one or two days, or with few different amounts, still gives too little to go by.

**The rest.** [The import now reconciles](../2027-01-10-imports-reconcile.md). The old row of a reworded line is missing from the file, however short the overlap is. `a_short_overlap_is_noticed_although_it_is_reworded` passes.
