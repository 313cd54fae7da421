---
state: fixed
---

# Q7: a CSV date without dashes became a day in 1970

**How it showed.** `20260301` was stored as 23 August 1970, and no line was called bad.

**Cause.** Any digits were read as unix seconds first.

**Fix.** A number is refused if it has the shape of a date, as `260301`, `20260301` and `202603011200` have, or a leading zero, as `01032026` has.
Two values of `BYTEA` also differed from what `COPY` stores. Hex without `\x` is now refused,
since PostgreSQL takes it for characters, and `""` is empty bytes and no longer NULL.

**Tests.** `import: a_date_without_dashes`, and `csv/against_postgres.rs`.

**Cost.** About 4% of the unix times with 6, 8 or 12 digits, which lie before March 1973 or after the year 5138, must be written as dates.
Every other number is unix seconds, so `2026030112` is a day in 2034, and a spreadsheet's `46082` is a time in 1970.

**Review.** The first fix refused every number of 4 to 8 digits. An independent review found that this also refused plain unix times such as 86400,
which files may hold, and that the tests of rejoining could no longer load their rows. It narrowed the rule. The test is `import: early_unix_times`.
