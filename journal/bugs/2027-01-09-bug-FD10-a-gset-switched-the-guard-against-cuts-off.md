---
state: fixed
---

# FD10: a `\gset` switched the guard against cuts off

**Found by** an independent test of G10's and DF2's fix, which caused it.

**How it showed.** A file with a `\gset` and the data of a `\copy` ran its cut `DELETE FROM t`.

**Cause.** The reader of psql's files knew neither that data nor a block comment before a statement. It took an end that it did not understand for a whole one.

**Fix.** It knows both. A write without `;` now passes only if every open file was read and surely ends in no write. Otherwise the rule for pipes applies.

**Test.** `troth-proxy: a_cut_file_is_never_whole_whatever_comes_before_the_cut`.

**Cost.** None.
