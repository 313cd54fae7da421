# Q7: a CSV date without dashes became a day in 1970

**How it showed.** `20260301` was stored as 23 August 1970, and no line was called bad.

**Cause.** Any digits were read as unix seconds first.

**Fix.** A number that could be a date is refused: one of 4 to 8 digits, of 12 or more, or with a leading zero. That also covers `260301`, `01032026`,
`202603011200` and a spreadsheet's `46082`. Two values of `BYTEA` also differed from what `COPY` stores. Hex without `\x` is now refused,
since PostgreSQL takes it for characters, and `""` is empty bytes and no longer NULL.

**Tests.** `import: a_date_without_dashes`, and `csv/against_postgres.rs`.

**Cost.** Unix times from 00:16:40 on 1 January 1970 to March 1973, and after the year 5138, must be written as dates.
Ten digits are always unix seconds, so `2026030112` is a day in 2034.
