---
state: fixed
---

# DF7: Two codes were taken for one date

**Found by** an independent test of the latest fixes. No release had it.

**How it showed.** Equal tickets with the references `1-2-10` and `1.2.10`, in two files, made one row.

**Cause.** Any cell that read as a date was sure to be one.

**Fix.** A short date of digits that the mapping does not store as a time is in doubt, as `007` and `7` are.

**Test.** `import_spellings::references_that_only_look_alike_are_all_stored`.

**Cost.** Such a pair needs `--leading-zeros same` or `new`.

**Review.** An independent review approved it. It noted that such a date, if it is respelt on a line whose amount was corrected too, is now stored as a new row unless `--leading-zeros same` is given.
