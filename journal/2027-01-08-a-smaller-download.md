---
area: clients
summary: Which compiler settings make the wasm compress better, and what they cost in speed
---

# A smaller download

## The problem

A browser downloaded 284,717 bytes, against a limit of 285,000 and a target of 250,000. No feature could be added to the client.
Code was 253 KB of that, and no function or library stood out. So the search was for code that compresses better.

## The options

The wasm alone, in bytes of Brotli (*measured*). Each of the first rows is one change by itself.

| | Bytes | Kept |
|---|--:|---|
| Before | 273,298 | |
| Each call of a panic replaced by a trap. The next nine rows include it | 272,673 | no: too little for a pass of our own |
| `wasm-opt -Oz`; `-O2` without inlining single callers | 269,823; 266,490 | no: a tool of 100 MB that took over 30 s on a busy machine |
| Functions ordered by likeness | about 4,000 fewer | no: walrus fixes their order |
| LLVM's `-max-store-memcpy=2` | 265,313 | **yes** |
| `-inline-max-stacksize=128`; 32; 0 | 266,195; 266,630; 266,753 | **yes**, 128 |
| `-disable-lsr` | 269,573 | **yes** |
| No elimination of partial redundancy | 271,148 | no: it gained under 1 KB beside the others |
| GVN's hoisting and sinking; merging functions | 272,409; 272,673 | no |
| No jump threading; no stack colouring | 276,150; 286,693 | no |
| LLVM's outliner | | no: wasm-bindgen cannot read the result |
| **The three together, with shared functions for short copies** | **258,411** | **yes** |
| The same with `-max-store-memcpy=1` | 253,843 | no: slower, as below |

**The wrong guess** was that panics and formatting were the waste. Moves of small values cost over ten times as much as the panics.

## Speed

The machine was overloaded, so these are CPU times of builds that took turns, in three runs (*measured*). Differences under 5% are noise.

| ms | Before | Kept | With `-max-store-memcpy=1` |
|---|---|---|---|
| Chromium 156: 100 rows and two totals from a replayed reply, best round | 0.68, 0.80, 0.76 | 0.74, 0.78, 0.76 | |
| The same, median | 0.94, 1.25, 1.26 | 0.98, 1.35, 1.10 | |
| Chromium 156: four signatures, best round | 0.38, 0.38, 0.40 | 0.38, 0.39, 0.39 | |
| Node 20: the true replies of docs/vectors.json, 10th percentile | 1.62, 1.63, 1.58 | 1.58, 1.68, 1.57 | 1.67, 1.73, 1.62 |
| The same, median | 2.04, 2.09, 2.26 | 2.16, 2.26, 2.20 | 2.32, 2.41, 2.30 |

Node 20 leaves wasm for each `memory.copy`. A build that used it for every move of over a word was 19% slower there, and 8% once the short copies called shared functions, which cost 576 bytes.

## What is left

With the settings applied to every crate, the whole download is 268,955 bytes, so the target is still 19 KB away. `wasm-opt` and the order of functions might give half of that. A second module for writes and `EXPLAIN`, which a donor does not need, was not tried.

## Later: rules 4

Named histories, publishers' attestations and views that are bound to ids took the first download from 252,626 to 259,535 bytes, and its ceiling from 254,000 to 260,000. The target of 250,000 stands.
`wasm-opt` of Binaryen 134 was tried on the first part again. At best (`-O2 -ocimfs 0`) it saved 1,641 of 240,104 bytes (*measured*), so it stays out. Ordering the functions by likeness is the next thing to try. [A later entry](2027-01-10-a-phones-first-answer.md) meets the target.
