---
area: clients
summary: How the first download came under 250 KB, and why a browser checks a recorded reply while its first call is out
---

# A phone's first answer

## The problem

The first download was 259,535 bytes against a target of 250,000, with more features to come. A visit's first `page` took 264 ms in Chromium slowed six times, against 120.

## The download

Each row is one more change, in bytes of Brotli for `core_bg.wasm` (*measured*).

| Change | Bytes | Gain | Kept |
|---|--:|--:|---|
| Before | 245,541 | | |
| A panic is a bare trap, and what only prepares it is removed, with its constants | 239,586 | 5,955 | yes |
| Locals numbered by their first use | 239,527 | 59 | no |
| No stubs for function pointers that only the second part can get hold of | 237,162 | 2,424 | yes |
| The allocator `talc` in place of `dlmalloc` | 235,172 | 1,990 | yes |
| Identical code folding after linking | 234,173 | 999 | no |
| `-max-store-memcpy=1` | 231,449 | 3,723 | yes |

The whole first download is 248,302 bytes, with 2.4 KB for the warm-up below.

- An earlier trial found that traps gain only 625 bytes. It replaced the calls, but left their arguments, and so the messages and the names of source files.
- Folding lost because two functions with the same bytes can point at one address through different symbols. The splitter could then defer a constant that is still read, and nothing would notice.
- The last setting had been turned down for costing about 4% of the CPU in Node. On a link of 1.6 Mbit/s it saves 19 ms, and the runs below show no cost in Chromium.
- **The wrong guess** was that much more could be deferred. A counter in each function showed that a donor's queries and views run 81% of the first part's instructions. The rest is a long tail of errors, forks and changes of epoch, which must work without the second file.

## The first page

With `--no-wasm-lazy-compilation`, the first page fell from 31 ms to 9 with no slowing (medians of five visits on a busy machine). So most of it is V8 compiling each function at its first call, about half before the request and half after the reply.

| Option | Why |
|---|---|
| WebAssembly's compilation hints | They would compile during the download, which is the real cure. Chromium 156 has them only behind a flag. |
| A guard in each function, so that it can be called just to compile it | It adds about 4 KB (*estimated*), warms no JavaScript, and needs a list of the functions that matter. |
| A recorded query about the past | A new client's query carries a nonce even then, so the reply failed. |
| **A recorded reply, with a fixed nonce, checked while the first call is out** | Kept. It runs in a client of its own, and its answer is thrown away. |

`npm run measure -w troth page` ran on a quiet machine with twelve validators and 400,000 rows, three times each in turn. Each figure is the median of eleven new browsers, in ms. The link's fixed time is taken off, so a warm-up that outlasts the call counts.

| | Before | With all of these changes |
|---|---|---|
| A visit's first page | 264, 265, 244 | 183, 162, 185 |
| Its next four | 37, 36, 36 | 37, 35, 37 |
| 20 pages | 28, 30, 26 | 26, 26, 41 on a disturbed host |
| The same with IndexedDB | 45, 40, 37 | 44, 41, 68 |

## What is left

Both targets are missed, 120 ms for the first page and 22 for a later one. What remains of the first is mostly the compilation of the parser and the planner, which no call can hide. A second thread could race ahead of it, but Chromium cannot slow a worker, so that gain could not be measured in the same way.

A later page has a flat profile of about 4 ms without slowing: 1.1 for signatures, 0.55 for the proof, 0.5 for the answer, 0.4 for parsing and planning, and the rest for promises, timers and storage. A cache of plans would save under a tenth, and only for a repeated text, so it was not built.

Hints, caches, views, generated ids and erasure then took the first download to 257,160 bytes, so its target is missed again and its ceiling is back at 260,000. Caches alone added about 5 KB, all of which a donor behind one runs. The second file grew from 435 to 501 KB.
