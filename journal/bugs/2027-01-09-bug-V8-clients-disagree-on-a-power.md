# V8: clients disagree on the last digit of `power`

**Found by** an independent test of answers beside PostgreSQL.

**How it showed.** `power(1.1::float8, 4)` ended in 4 in the command, and in 6 in the TypeScript package.

**Cause.** Each calls its platform's `powf`, and likewise `exp`, `ln` and `log10`.

**Not fixed.** There was no time to try. All should use one correctly rounded implementation.

**Test.** `a power has the last digit`, which is expected to fail.
