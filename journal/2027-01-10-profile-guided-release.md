---
area: project
summary: Releases are built from a profile, which saves about 11% of the servers' CPU; one flag avoids the compiler's crash
---

# A profile-guided release

A validator's profile is flat, which suits profile-guided optimisation. [The first try](2027-01-08-cheaper-misses-under-the-cap.md#what-failed) crashed Rust 1.95 in LLVM's `AsmPrinter`, on a function that had been deleted.
The crash goes away if `__rust_alloc_zeroed` may not be inlined. Our guess is that LLVM inlines and deletes it, and then makes a new call to it.

`scripts/build-optimised` builds with counters, runs `scripts/train`, and builds again. `scripts/release` ships the result. `cargo build`, `cargo install` and the Dockerfile are unchanged, since they should need only Rust and one build.

## The choices

- **Two builds.** The earlier script made a third, for a load generator without counters. Now `troth-lab` has counters too, which also trains bulk loads and the client. The servers' counts weigh ten times as much as the others'. We tried no other weight.
- **The training resembles the reference run.** Four servers have TLS, visitors, the views, random ids, and a million rows with their history. A cache of 4 MB makes them read and unpack images, although from the system's cache. A small import follows, since code that never ran is compiled for size.
- **A server writes its counts last,** and the benchmark kills one that takes three seconds to stop. So the servers run under a wrapper, and the training waits for them.
- **A crowded machine does not fail it.** At a load average of about 200 on 32 cores the training ended well, but only half of its queries and a fifth of its rows were accepted. We did not measure a build from such counts, so make releases on a quiet machine.

## The gain

Both builds were of one commit, and took turns on a quiet machine of 32 cores. Both had the plain `troth-lab` as their load. No request failed in the benchmark, and no compared answer was wrong.

    troth bench --servers 4 --tls --visits --think 500 --linger 500 --ids random --rows 8000000 --queries-per-s 16667 --rows-per-s 5000 --seconds 30

| Three runs | Plain | From a profile |
|---|---|---|
| **The servers' CPU, s** | 253, 252, 254 | **217, 224, 235** |
| A query's wait at p99, ms | 30.4, 29.0, 29.4 | 24.5, 25.8, 27.0 |
| A write's wait at p99, ms | 465, 444, 448 | 445, 444, 449 |
| `scripts/import-rate --charities 4 --rows 60000`, thousands of rows a second | 65, 61, 62 | 62, 71, 66 |
| `cluster init --load` of 2M rows into another schema, s | 11.3, 11.5, 11.6 | 10.1, 10.3, 10.2 |
| 100 small queries, each by a new `troth sql`, s | 1.03, 1.03, 1.02 | 1.04, 1.04, 1.04 |
| `troth sql` grouping 300,000 rows by expressions, s | 0.90, 0.92, 1.03 | 0.97, 1.04, 1.15 |

The medians of the servers' CPU differ by 11.5%, and the worst run gained 7%. An earlier pair of validators with a small cache gained 7%, from another profile. Nothing was measured here with memory capped.

## The costs

- The client's own evaluation of a large query is not trained, and took 8 to 13% longer. We did not measure the proxy, a state sync or a backup, which are not trained either.
- From a fresh checkout the script took 538 s, beside a plain build at a low priority: 253 s for the first build, 96 for the training and 189 for the second.
- It needs `llvm-profdata` of the compiler's own LLVM, which it installs from conda-forge or with rustup. Only the first way has been run.
- Two builds of one commit differ, because their counts do.
