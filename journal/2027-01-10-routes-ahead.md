---
area: sql
summary: The threads that read ahead descend the tries for a block's inserts, and pricing follows their notes; no charge changes
---

# Routes ahead

## The problem

Statements run on one thread, and a profile put about 45% of that thread in the descents that price a change or a look-up. A prototype that skipped them wrote 101,000 to 113,000 rows a second in batches, against 61,000 to 66,000.
A row's primary key was descended six times: twice to prefetch, once to read ahead, and three times in its turn.

Reading the code showed two more causes. Only a block's first 512 KB were read ahead, and only the first row of a transaction was prefetched. So an import got hardly any help from other cores.

## The options

| Option | Outcome |
|---|---|
| Work out whole prices ahead, one thread for each trie | Not built. A price depends on every earlier change to its trie, so one update or failure would spoil the rest of the block |
| Price a large statement's indexes side by side | Not built. A transaction that runs out of work must leave the forecasts just as they were at that change, which would take a way back for them |
| A flat price under rules 4 | No. The descents are what makes hostile keys dear |
| **Hand over the branches on each key's way** | Chosen. They depend only on the parent state, and a route that does not match its key and root is ignored |

A batch of up to 128 rows descends each trie once, a level at a time, so its keys share the upper branches and the locks of pages. The same threads find out whether each primary key is free, as far as memory tells.
A block is now decoded and read ahead in windows of 512 KB, so it holds no more decoded bytes than before. Routes take at most 8 MB more, and the batches that are being made.
A transaction gets routes and sums only for as many rows as its least charge covers, since it may fail at once.

## Wrong guesses

- **The first version gave no route to a key that strays from its last branch's prefix,** since pricing then looks at the neighbours. But a key that grows with time nearly always strays, and those were the rows that mattered. A route now names the new link, and only the first change that makes it descends.
- **A ninth of the statements' thread seemed to free old nodes.** That was the benchmark, whose sender held an old state while it waited. The baseline below has the same fix.

## Merging early

With six threads or more, the windows that have run are merged while the next one runs. The draft still prices and looks up by the parent state, and takes the merged version only when it finishes. A scan drops it.

## What it gains

`troth measure --queries-per-s 0 --lap 4` wrote flat out to 4M rows on a quiet AMD EPYC, three times in turn with 6d5503c6. That commit had only the benchmark's changes. Batches have sequential ids and up to 1,000 rows, and single rows have random ids.

| Writes | What differs | Thousands of rows a second, before | After | CPU µs a row, before | After |
|---|---|--:|--:|--:|--:|
| Batches, 5,000 rows a block, 8 cores | routes | 59, 66, 69 | 79, 84, 76 | 58, 57, 52 | 60, 56, 60 |
| Batches, 18,000 rows at a time, 8 cores | also windows, early merges, and [one block in place of two](2027-01-10-more-work-in-the-same-memory.md) | 49, 54, 54 | **108, 112, 103** | 49, 50, 50 | 51, 49, 53 |
| Single rows, 8 cores | routes | 31, 34, 32 | 41, 39, 39 | 132, 126, 130 | 118, 123, 121 |
| Single rows, 1 core | routes | 10.0, 10.9, 12.5 | 11.5, 7.8, 11.5 | 97, 89, 78 | 84, 125, 84 |
| `scripts/import-rate --rows 70000`: four validators and eight importers on 32 cores | all, and larger batches | 51, 51, 52 | **68, 70, 69** | | |

Windows, early merges and the larger block were not timed apart. The host stalled during the second round. Batches wrote 2.0 to 2.6 KB a row, and single rows 4.5 to 5.5, much as before.

**The aim of a quarter less CPU for a row was missed.** Single rows take about 7% less on 8 cores, and no gain shows on one core or in batches. The profile is flat: LZ4 takes 8%, the allocator about 6%, and no other function of ours over 3%.

## How it is tested

`routes_change_no_effort_and_no_look_up` gives random changes to two drafts, one with routes that are sometimes stale or another key's, and compares every forecast. `merging_early_changes_no_effort_and_no_root` does the same for early merges. The golden chains replay.
