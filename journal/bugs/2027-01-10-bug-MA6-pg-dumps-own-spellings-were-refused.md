---
state: fixed
---

# MA6: `pg_dump`'s own spellings were refused

**Found by** an independent review of the code.

**How it showed.** A `CHECK` with `LIKE` was refused, and so was the dump of any ledger that had a `UNIQUE`.

**Cause.** `pg_dump` writes `~~`. `troth dump` wrote a second index for each `UNIQUE`, under the name that Troth gives to the first.

**Fix.** Schema files take the four spellings of `LIKE`, and `NOT VALID`. They also take `::bpchar` literals, which the round trip of random schemas found. The index of a `UNIQUE` avoids the names that its file declares, and a dump leaves that index out.

**Tests.** `crates/troth/tests/troth/proxy/schema_diff.rs`.

**Cost.** The column in an error's position can be off after such a spelling. The line is right.
