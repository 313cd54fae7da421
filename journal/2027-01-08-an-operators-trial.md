---
area: runs
summary: An independent review installed the packages, fired the alerts, restored a network from backups and followed the guide
---

# An operator's trial of the packages, the alerts and the backups

An independent review followed the documents as a new operator would. Every figure is from one machine of 32 cores, whose load average was mostly 200 to 1,500 from other work. So the outcomes count, and the times say little.

## Packages

Troth is in no registry, so `scripts/release` makes files that install without one. `./check` packs and installs debug builds, which tests the packing but not the release build. This was the first run of that.

| Tried outside the checkout | Result |
|---|---|
| `cargo install --git`, with and without `--locked` | Both built, founded a network and gave a verified answer |
| The archive (41 MB), the wheel (5.0 MB) and the npm tarball (0.8 MB) | Each gave a verified answer |
| `./demo`, in a clone with a partly built `target` | It caught all four lies |

## Alerts

Prometheus 2.42 scraped twelve validators, each in a network namespace, with the shipped rules. The steps ran once, in this order, and each fault was undone before the next.

| Step | Alerts that were firing at its end |
|---|---|
| Healthy for 360 s, with 200 queries and 20 rows a second | None, and none had fired |
| The route between two validators cut for 70 s | `TrothLinkMissing` on those two. The chain went on |
| Syncs of 200 ms on average on one, for 130 s | `TrothSlowDisk` on that one |
| One validator's `data` over 93% full, for 100 s | `TrothDiskNearlyFull` for its state and its log |
| Four stopped for 70 s | `TrothDown` for those, and `TrothHalted` and `TrothLinkMissing` on the other eight. `troth status` exited with 1 |
| Those four running again for 90 s | None |

## What metrics cost

One validator answered 2,000 queries a second over open TLS connections, at 136 µs each, and was scraped every 10 s. `perf record -e cpu-clock` took three samples of 20 s, and each address was resolved with its inlined callers.

| Part | Share of the process's CPU |
|---|--:|
| Timing requests and updating histograms | 0.32 to 0.41% |
| All of SipHash, which also finds a histogram by its label | 0.08 to 0.13% |
| Scrapes | 0.01 to 0.02% |

That is about 0.5%, and the target is 2%. It leaves out the timer's two readings of the clock. All readings of the clock, for any purpose, took 1.5 to 1.6%.

## Backups under writes

Each run offered 5,000 rows a second, took a backup and updated it twice. It then killed every validator, deleted all but its key, settings and `network.json`, and restored it with `--lose-later-writes`.

| Validators | First rows | Rows confirmed a second | First backup | Updates |
|--:|--:|--:|---|---|
| 4 | 1,000,000 | 75 | 247 MB in 102 s | after the load had ended |
| 4 | 300,000 | 1,324 | 79 MB in 12 s | 31 MB in 14 s, and 28 MB in 9 s |
| 4 | 300,000 | 1,488 | 81 MB in 20 s | 53 MB in 15 s, and 29 MB in 10 s |
| 1 | 100,000 | 4,142 | 40 MB in 7 s | 42 MB in 11 s, and 61 MB in 18 s |
| 4 | 300,000 | 4,993 | 88 MB in 1.5 s | 59 MB in 1.3 s, and 59 MB in 1.4 s |

**Only the last run carried the whole load.** In the others the validators got under two cores between them, and each network of four was already slow before its first backup.
The last had the final build of 0.2.0 and a much quieter machine. No request failed, the p99 of writes was 438 ms, and each restore took 1.3 to 1.4 s. The last three runs kept their data in memory, and no run had a large state.

After each restore, the entries and the funds as of the backup's height were the same as before, row for row. The first run was cut short there. In the others, so were the receipts, a separate writer found exactly those of its rows
that had been confirmed up to that height, and a new write committed. A client that had seen a later block timed out while the new history was shorter than its own, and reported the fork in the one run where it was longer.

With random ids and so small a state, a few seconds of writes touch most segments, and an update saves little.

## The guide

Every command of [the operator's guide](../docs/operating.md) worked at the first attempt. So did a move by copying the folder, and a restart of all five validators from a backup of the second epoch. The guide left out three things, and now says them:

- `troth status` numbers validators by their keys, so the folder `server-0` was server 1.
- After a move, `troth status` calls the old address, and warns that no more failures can be borne. We left that, since it errs on the safe side, and reading the addresses would slow the command during a fault.
- Backups must be updated after a change of validators.

Adding the fifth validator paused the chain for 0.6 s in one run. In another it paused for about 4 s, just after a validator had been moved by copying. We did not find out why.

## The first release's examples

Its README's commands, its SQL and its examples for Python and TypeScript worked unchanged, and no command has lost an option. Its Kotlin example, `troth compare`, `troth chaos` and `troth liar` were not run.
The changelog lacked the new names of eleven Rust types.

## The map

[ARCHITECTURE.md](../ARCHITECTURE.md) led to the paths of a query, a write and a vote, and to the trusted code, without this journal. It misled in three places. It gave no entry point into the trusted code,
it put the check of the time before that of the proofs, and it read as if a block were checked before the first vote.
