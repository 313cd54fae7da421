---
state: fixed
---

# V8: clients disagree on the last digit of `power`

**Found by** an independent test of answers beside PostgreSQL.

**How it showed.** `power(1.1::float8, 4)` ended in 4 in the command, and in 6 in the TypeScript package.

**Cause.** Each calls its platform's `powf`, and likewise `exp`, `ln` and `log10`.

**The fix.** All clients use `builtin/exponential.rs`, which computes with pairs of doubles and only the four basic operations. `log10` rounds at the same steps as glibc's.

**Tests.** `powers and logarithms have the same last digit as in the command` compares 8,000 values between WebAssembly and native code. The module's own tests compare with the platform's functions.

**Cost.** These functions are slower, by how much was not measured. The command can now differ from a PostgreSQL on the same machine in the last digit, where that platform does not round correctly. Of 200,000 arguments each, 182 results of `exp` differed from Debian 12's, 184 of `power`, 17 of `ln` and 9 of `log`.

**Other options.** The `libm` crate is what WebAssembly used, so it would have made all clients give the wrong digit. Libraries that always round correctly need large tables, and the download had 4 KB to spare.
