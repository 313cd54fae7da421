---
state: fixed
---

# TD11a: quoted empty references were rejected

**Found by** an independent test of imports.

**How it showed.** An export that quotes every field had 21 of its 60 lines stored. The servers rejected all but the first line with no reference.

**Cause.** `""` was empty text, which only one row can have in a `UNIQUE` column.

**Fix.** In such a column that may be NULL, a blank is NULL if the header is quoted too or there is a mapping. `--verbatim` and `COPY` read it as before.

**Test.** `an_export_that_quotes_every_field_may_have_several_empty_references`.

**Cost.** The record of an earlier import of such a file no longer fits it, and must be deleted.
