---
area: runs
summary: With six more indexes, the servers used 83% of the release's CPU in the one quiet pair of runs, where the goal was half; every run, what each change gained, and why fat LTO was not adopted
---

# The servers' CPU against the release

**The goal was half of the CPU that the release (`ca92e14`) uses, and it was missed. `b51c4f4e` uses 83%.**
It took 218.7 s against 262.2 s, and the goal is 131.1 s. That is about a third of the saving we wanted. Reaching the goal would take another 88 s, which is 40% of what is left.

**This rests on one pair of runs.** The host disturbed the other four, and three of those collapsed, one of them on `b51c4f4e`.
Its schema also has [six more indexes](2027-01-08-indexes-for-audits.md) than the release's, so it does more for each row. The earlier `00cb746` lacked them, and used 83% too.

## The runs

```sh
troth bench --servers 4 --tls --visits --think 500 --linger 500 --ids random --rows 8000000 \
    --queries-per-s 16667 --rows-per-s 5000 --seconds 30 --format json
```

Each commit was built with `cargo build --release --locked`. It ran in turn with the release, without a warm-up run, on an otherwise idle AMD EPYC virtual machine with 32 cores and 128 GiB of memory.
Each commit supplied its own load generator, which shared the machine. Every run is shown, in order (*measured*). No compared answer was wrong.

### `b51c4f4e`

The last column is the time for which the machine's cores waited for their host, which other guests shared. A failed request counts as never answered.

| Commit | Servers' CPU, s | Queries a second | Rows a second | Query p99, ms | Write p99, ms | Failed | Waited for the host, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| `ca92e14` | 260.8 | 7,797 | 4,976 | never | 857 | 266,486 | 211.7 |
| `b51c4f4e` | 243.5 | 16,687 | 4,984 | 46.7 | 449 | 0 | 76.6 |
| `ca92e14` | 247.0 | 7,516 | 5,027 | never | 570 | 256,805 | 136.0 |
| `b51c4f4e` | 188.3 | 8,022 | 5,035 | never | 1,217 | 222,435 | 78.2 |
| `ca92e14` | **262.2** | 16,663 | 4,984 | 31.1 | 379 | 0 | 2.2 |
| `b51c4f4e` | **218.7** | 16,641 | 5,027 | 37.2 | 418 | 0 | 0.5 |

The three runs that collapsed answered under half of the queries, so their CPU cannot be compared with the others'. The release's quiet run is close to its two quiet runs below.
The host is the likely cause of the collapses, but `b51c4f4e` carried the load in one run and collapsed in another with about the same wait. We did not find out whether the servers or the load generator gave way, and did not repeat the runs.

**Latency is worse.** In the quiet pair, the query p99 rose by 6 ms and the write p99 by 39 ms. [Two threads for a usual block](2027-01-08-two-threads-for-a-usual-block.md) cost a write about 15 ms in their own measurement, and the rest was not traced.

### `00cb746`

No request failed in these earlier runs. The median fell from 268.2 s to 222.3 s.

| Commit | Servers' CPU, s | Queries a second | Rows a second | Query p99, ms | Write p99, ms |
|---|--:|--:|--:|--:|--:|
| `ca92e14` | 308.2 | 16,675 | 4,995 | 37.5 | 447 |
| `00cb746` | 224.4 | 16,647 | 4,961 | 32.6 | 389 |
| `ca92e14` | 266.7 | 16,668 | 4,960 | 30.3 | 379 |
| `00cb746` | 219.9 | 16,657 | 4,966 | 33.0 | 386 |
| `ca92e14` | 268.2 | 16,688 | 4,987 | 30.5 | 379 |
| `00cb746` | 222.3 | 16,678 | 4,984 | 32.7 | 386 |

The host disturbed the first run: the cores waited for it for 6.6 s, against 0.5 to 0.8 s in the others. The saving of 46 s exceeds the release's range of 41 s, even with that run included.

**Latency is slightly worse.** Against the release's two quiet runs, the query p99 rose by about 2 ms and the write p99 by about 7 ms. These runs do not show which change caused that.

Neither series measures faults or capped memory, or commits after `b51c4f4e`.

## What each change gained by itself

Each was measured in its own setting, so the gains cannot be added up. The first four are in `00cb746`, and the others came after it.

| Change | Gain | Measured on |
|---|---|---|
| [A shorter way from socket to proof](2027-01-08-refuse-before-the-handshake.md#from-socket-to-proof) | 13% of the servers' CPU | The benchmark on one machine |
| [Flat nodes in the cache](2027-01-08-flat-nodes-in-the-cache.md) | A sixth of the CPU for proving, with a small cache | One proving thread |
| [Merging and hashing in batches](2027-01-08-merging-and-hashing-in-batches.md) | 21% of the CPU for an insert, and 26% for an update | One database, without a server |
| [A cheaper intake](2027-01-08-a-cheaper-intake.md) | About 7 µs of the 180 that a row costs a validator | Twelve validators, without queries |
| [Fewer, warmer threads](2027-01-08-fewer-warmer-threads.md), with three smaller changes | 12% of the servers' CPU | The benchmark on one machine |
| [Two threads for a usual block](2027-01-08-two-threads-for-a-usual-block.md) | 8% of a validator's CPU for a row | Four validators, without queries |
| [A donation does not add up its fund](2027-01-08-eight-signatures-at-once.md#sums) | Not measured by itself. Adding up funds took 6 µs of a row's 142 | One profile of a validator |
| [Memory that follows the working set](2027-01-08-memory-that-follows-the-working-set.md#what-it-costs) | **A cost:** a row took 97 to 100 µs, against 81 to 94 | One database, with ample memory |
| [Six indexes for audits](2027-01-08-indexes-for-audits.md#which-indexes) | **A cost:** 25 to 33% more CPU for a row | One database of 8M rows, without queries |

## Fat LTO was not adopted

Fat link-time optimisation with one codegen unit was tried on `02d6eeff`, with the same benchmark and `--seconds 15` (*measured*).

| Build | Servers' CPU, s | Time to build on 32 cores, s |
|---|---|--:|
| Thin LTO, as in the product | 118.0 (disturbed by the host), 100.0, 101.6 | 201 |
| Fat LTO and one codegen unit | 98.1, 97.9, 91.4 | 549 |

Its median is about 3% below the two quiet runs, which is too little for a build that takes 2.7 times as long.
