---
area: clients
summary: Where a browser's time for a page goes, and why a cheaper boundary saves only 5%
---

# A page on a cold phone

**A `page` takes about 25 ms in Chromium slowed six times, and the target is 15. These changes save about 5%, so the target is still missed.**

## Where the time goes

Chromium 156 asked twelve real validators every 400 ms, without being slowed. A query took 3.8 ms. [In a loop](2027-01-08-a-smaller-download.md#speed), a page's rows take 0.75 ms and four signatures 0.4.
So we think that about half of the time goes to fetching code and data that have left the processor's caches.

| Part | Share of one profile |
|---|--:|
| The certificate's nine signatures, and the time reading's four | 22% |
| Checking the proof | 9% |
| Reading and planning the SQL | 9% |
| Assembling the rows, packing them and making objects | 11% |
| The garbage collector | 5% |
| The rest: promises, timers, storage and many small calls across the boundary | 44% |

## What was tried

The builds took turns query by query, on reserved cores of a busy machine. Each figure is the mean of the middle half of 70 to 100 queries, in ms (*measured*).

| Build | Not slowed, two runs | Slowed six times, three runs | Kept |
|---|--:|--:|---|
| Before | 3.81, 3.93 | 31.1, 31.3, 31.0 | |
| Awaiting a promise makes no closures, and constant strings are decoded once | 3.71, 3.81 | | yes |
| Also each step is queued by a promise, and not by `queueMicrotask` | 3.77, 3.65 | 30.3, 28.8, 30.0 | yes |
| The build before, with V8's `--no-liftoff`, so that all of it is optimised | 3.77 in the second run | | no: a page cannot ask for that |

The changes also take 500 bytes of Brotli off the core and its script.

**Two wrong guesses.** We expected most of the module to be still in V8's baseline compiler, but optimising all of it gains only 4 to 6%. And the profile suggested 10% for the boundary, of which half came true.

## Not built

All of these are *estimated* from the profile. Together they would give about 20 ms, so none would reach the target.

- Keeping the validators' keys decompressed would save 4%. It needs a batch equation of our own in place of the library's.
- One batch for the certificate and the time reading would save 3%, but the proof would be evaluated before its header was certified.
- Optimising `model` and `verify` for speed [saves 6%](2027-01-05-verify-in-a-worker-and-in-batches.md), and adds 11 KB, for which the download has no room.

Reaching 15 ms probably needs far fewer signatures, and a request that crosses into JavaScript only to send and to receive.
