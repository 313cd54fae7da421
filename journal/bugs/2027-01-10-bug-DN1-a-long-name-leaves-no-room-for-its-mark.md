---
state: fixed
---

# DN1: a long name left no room for its mark's

**Found by** an independent test of the console.

**How it showed.** The console could not show the rows or the history of a table with an erasable column whose name had over 53 bytes. The app could not save a file of a table with such a column of text.

**Cause.** Both select the date of an erasure as `NAME_erased_at`, and a name may have only 63 bytes.

**Fix.** One function, `markName`, names the mark for both. Where the name would be too long, it uses the column's number, as in `erased_at_3`.

**Tests.** The two that say "leaves no room for its mark's", in `js/console/test/truthful.test.ts` and `js/app/test/erasure.test.ts`.

**Cost.** None. Every name that fitted stays as it was.
