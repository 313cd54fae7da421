---
area: clients
summary: The wasm is split after linking, and what a donor does not run loads on demand
---

# The client in two parts

## The problem

A browser downloaded 282,259 bytes before a donor's first answer, against a target of 250,000, and much more SQL was planned.
[Compiler settings](2027-01-08-a-smaller-download.md) had given what they could. The first download is now 224 KB. **A `page` still misses its 15 ms.**

## The options

Only the last was built. The others were ruled out by argument.

| | Why not, or why |
|---|---|
| Two builds, with a cargo feature | It needs `cfg` throughout the core, and staff would download the reader twice and hold two states |
| One module split at its exports | A join or a function of SQL is reached deep inside a query, where nothing can be awaited |
| A split chosen by a profile | The build would need servers, and the paths that handle lies would be left out unless the profile ran them all |
| **A split after linking, at listed functions, with stubs that load the rest** | One build and one memory. A wrong list costs a wait, and never an answer |

A worker may block on a download, so a stub works anywhere. Writes load the rest beforehand without blocking, so that a failed download fails only the write.
A page's own thread must not block, and takes both parts at once. The wait counts towards an answer's age, since it can come after the core has last read its clock.

## Size

The wasm alone, in bytes of Brotli (*measured*). Each row includes the kept ones above it. The JavaScript adds 12 KB.

| | First | Rest | Kept |
|---|--:|--:|---|
| Nothing deferred, with the tests' bare verifier | 274,796 | | |
| Writes, their SQL, governance, `EXPLAIN` and the bare verifier | 229,853 | 55,698 | yes |
| Also the requests of writes, `LIKE`, `CASE`, arithmetic and the formatting for panics | 212,113 | 77,716 | yes |
| Functions ordered by name | 210,128 | 77,020 | yes |
| Or the most used first, and then by name; or then by likeness of code | 210,574; 208,721 | | no: 1.4 KB is not worth a clustering pass |
| The parser of schemas, which the browser had lacked | 212,185 | 102,207 | yes |

The last row shows what deferred code still adds to the first download: 2 KB for 25 KB, because its messages and constants stay there.
Moving those needs the linker's relocations, and a mistake would read zeros without a trap, so it was not tried.

**The wrong guess** was that joins are for auditors. The app's view of a fund is a join, so they stay in the first part.
Listing a whole generic type failed too, because the compiler had merged its small methods with those that queries call.

## A page

`npm run measure -w troth` with 60 pages, slowed 6 times, in memory, on a quiet machine. These are the medians of three runs in turn (*measured*).

| | ms |
|---|---|
| Before the split | 26.4, 25.4, 25.8 |
| After it, with fewer calls into JavaScript | 26.2, 23.8, 26.1 |

So the split costs nothing, and the earlier estimate of 17 to 22 ms was too low. The rest was tried on a busy machine, with one run each (*measured*):

| | ms | First part, KB | Kept |
|---|--:|--:|---|
| As it ships | 27.7 | 210 | |
| Fewer calls into JavaScript. Not slowed, 3.44 and 3.53 became 3.38 and 3.43 | 28.2 | 210 | yes, though the gain is within the noise |
| `model` and `verify` optimised at `s` | 26.6 | 217 | no |
| Everything optimised for speed | 24.8 | 270 | no |
| V8 told to compile all code early and wasm fully, which a page cannot ask for, against 30.8 | 21.2 | | |

Not slowed, a profile has 0.6 ms for the certificate, 0.3 for the time reading, 0.7 for the proof, 0.4 for the SQL, 0.3 for the rows, and 1.7 in JavaScript and the browser.
The signatures alone thus take over 5 of the 15 ms. One batch for both sets, with tables for the committee's keys, might save a tenth of the whole (*computed*).
Reaching the target needs that, and also far fewer timers, promises and updates of the storage for each request.
