---
area: clients
summary: A browser verifies off the page's thread; what made the download smaller and a page quicker, and what did not
---

# A browser verifies in a worker, and checks signatures in batches

## The problem

A `page` took 20 to 26 ms to check in Chromium slowed 6 times, against a target of 15. That ran on the page's own thread, so a large reply froze the page.
The download was 269,739 bytes against a limit of 270,000, which had ruled out [the one speed-up known](javascript.md#a-page).

**The page no longer verifies, and a `page` costs about a seventh less. The target of 15 ms is still missed.**

## Room in the download

The wasm alone, in bytes of Brotli (*measured*). Removing each group of functions from the module showed what it cost after compression.

| | Bytes | Kept |
|---|--:|---|
| Before | 261,759 | |
| `wasm-opt -Oz`; the same without inlining of single callers | 261,309; 258,814 | no: another tool, for 1% |
| LLVM's inlining threshold at 0 | 261,261 | no |
| One sort in place of a copy for each caller, and SHA-512 not unrolled | 252,289 | **yes** |
| Also every signature checked as a batch | 251,006 | **yes** |

Batching had cost 10 KB when it was first tried, because the module then held both algorithms. The browser now checks a single signature as a batch of one,
which drops the other algorithm and its table. With the worker and other new client code, the whole download is 263,848 bytes.

## Speed

The machine was too busy for wall-clock times. So 100 recorded replies, each under a new header of 9 signers, were replayed to each build in turn in one Chromium,
not slowed. The figure is the median CPU time of the page's thread from SQL to objects (*measured*).

| | ms | Wasm, KB | Kept |
|---|--:|--:|---|
| Each signature by itself | 3.62 | 252 | |
| **One batch** | **3.10** | 251 | yes |
| Also rows handed over as flat arrays | 3.12 | | yes, so that the worker does not clone each value |
| Also SIMD, with BLAKE3's | 3.14 | 252 | no; it would also shut out Safari before 16.4 |
| Or `model` and `verify` optimised at `s` | 2.90 | 262 | no: over the limit |
| Or everything optimised for speed | 2.79 | 338 | no |

`npm run measure -w troth`, slowed 6 times, ran for the old and the new build side by side on that busy machine: medians of 30.8 and 30.3 ms became 25.5 and 26.6.
At that ratio a quiet machine would take 17 to 22 (*computed*).

**Two wrong guesses.** Hashing is 2% of the time, so SIMD had nothing to gain. And making 1,200 values by calls from wasm cost no more than making them in JavaScript.
What is left is flat: the certificate 17%, reading the SQL 12%, the proof 12%, making objects 6%, and the rest in many small calls and promises.
Reaching 15 ms needs a cheaper certificate and less of all the rest.

**The batch needs no randomness.** The verifier does no I/O, so its coefficients come from a hash of all the keys, messages and signatures. A test forges two signatures
whose errors cancel under the honest batch's coefficients, and they are refused. ZIP 215 makes a batch agree with single checks.
Servers check certificates with the same code. A forged one now costs a batch and then single checks, about half as much again at worst (*computed*).

## The worker

The boundary lies between the package's API and the core, and not around the whole `Phone`. The check that a transaction's body awaited all its statements
must run on the thread that runs the body. Queries and transactions are numbered by the page, so a query takes one message each way.
The page compiles the wasm and posts the module, because a worker cannot use the page's preload. An answer's age includes its wait for a busy page.

With IndexedDB and real requests, not slowed, the page's thread spent a mean of 10.2, 13.4 and 13.7 ms of CPU on a query before, and **2.1, 3.0 and 2.4** with the worker.
All threads together spent no more (*measured*, three runs).
Side by side, the app's median first answer came 0.2 to 0.5 s sooner in each of six cases. That flatters it, because Chromium cannot slow a worker.
