---
state: fixed
---

# V7: a long proof from JavaScript did not verify

**Found by** an independent comparison of answers with PostgreSQL.

**How it showed.** `keepProof` of 40,000 ordered rows gave a file in which "a reply is missing".

**Cause.** Rounds were cut by `size_of`, which is smaller in WebAssembly.

**The fix.** `Row::bytes` counts with fixed sizes, those of a 64-bit machine.

**Tests.** `js/troth`: `reading.test.ts`.

**Cost.** Somewhat smaller rounds in a browser. Files that were saved so before still do not verify.
