---
area: clients
summary: One loop for the native client and the wasm one; the size of the package, and the time for a page
---

# The client in JavaScript

## One loop, on two devices

The client's core already did no I/O. But the loop around it also decides things: when to store the newest header, when a refused write is
proven to have an unknown key, when an answer starts over. Written again in TypeScript, that would have been a second client.

So the loop is `PhoneOn<D: Device>`, and a device is only clocks, calls and a home. One is tokio and files, and the other calls out to
[a small host](../js/troth/src/host.ts). TypeScript holds the templates, the storage, the outbox and the loop that retries a transaction.

- **A home is one atomic update:** read, take a step, write. An IndexedDB transaction is that, also between tabs.
- **Node has no file locks.** A library's lock was tried first. An independent review paused its holder for 10 s, and the stored height went
  from 234 back to 194. Now the holder's draft lies inside the lock, so breaking the lock deletes it.
- **Keys stay in WebCrypto,** so no script can read one. Only the check of signatures must be the same everywhere.
- **A request has no header of its own,** so a browser sends no preflight, and a query stays at one round trip.

That review reproduced ten more faults, each mended. The worst: a body that did not await its statements committed half a transfer; an array
passed for a value changed the statement; two numbers were compared as text; and an answer's age left out its later pages and the time to store it.

## Size

The budget is 250 KB compressed. The research's module was 43 KB, but it had 59 lines of grammar, and no joins, totals or transactions.
The wasm alone, in KB (*measured*):

| | Raw | gzip | Brotli |
|---|--:|--:|--:|
| Optimised for size (`s`) | 907 | 351 | about 280 |
| `z`, with the curve and the hash still at 3 | 820 | 316 | 259 |
| **Also no JSON parser, and no printing of floats** | 760 | 290 | **238** |
| Also `wasm-opt -Oz` | 727 | 287 | 236 |
| Also every panic's message cut out | 717 | 282 | 233 |

The last two gain 1% each, and are not kept. No part is large: the biggest are the binder (62 KB raw), answers (41) and sorts (33).
With its JavaScript the package is **248 KB in Brotli, and 304 KB in gzip.** So it meets the budget only from a host that serves Brotli,
and a test holds it there. There is no room for the next feature.

## A page

[A later entry](2027-01-05-verify-in-a-worker-and-in-batches.md) keeps the batch after all, and moves this work to a worker.

The target is 15 ms of CPU for a `page`, certificate included, in Chromium slowed 6 times. **It is missed.** `npm run measure -w troth` times
50 or 100 pages of 100 rows from SQL to objects, each under a new header of 9 signers, less the time in `fetch`. The median of each of three runs,
in turn, on a quiet machine (*measured*):

| | In memory | With IndexedDB | The first | Brotli, KB |
|---|---|---|---|--:|
| **Each signature by itself** | 21, 26, 23 | 35, 34, 34 | 207 to 256 | 248 |
| One batch (`2195e44`) | 19, 19, 17 | 31, 28, 30 | 189 to 235 | **258** |
| The first again, on another machine | 20, 20, 20 | 30, 28, 31 | 202 to 245 | 248 |
| All optimised for speed (`564c096`), on that one | 18, 19, 20 | 30, 36, 38 | 268 to 427 | **326** |

These are times by the clock, so IndexedDB's include waiting for the disk. One page in ten took over 25 to 35 ms in memory. The first also compiles the code.

A profile at full speed gave 2.6 ms: 0.9 for the signatures, 0.4 for the proof, 0.3 for the SQL, and 1.0 for all the rest, such as making
1,200 JavaScript values. The research's 6 ms for a certificate holds. **The wrong guess** was that little else would count.
Each of the other two builds misses both budgets, so neither is kept.
