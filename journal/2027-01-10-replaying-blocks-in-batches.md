---
area: recovery
summary: A validator that is far behind runs several blocks on one draft and compares one root, which takes a fifth less CPU and still misses 22,000 rows a second
---

# Replaying blocks in batches

**Decision.** Once a validator hurries, its peers prove the headers that it lacks. It runs several blocks on one draft, merges the members' tables once, and compares the root with the last header's. If that differs, it executes the blocks one by one. No hash, charge, format or message changes.

**The goal was 22,000 rows a second, and it was missed.** That rate makes up for 150 s at the peak within 45 s. A quiet machine reaches 17,400 to 19,600, which takes 51 to 60 s (*computed*).

## The problem

On twelve machines, a paused validator replayed 7 to 9 blocks a second and a killed one 6, each on 3 of its 4 cores. They were current after 125 and 140 s. Executing took 2.0 to 2.1 cores, saving and consensus 0.6 to 0.8, and visitors under 0.2.
On one machine the executor was busy for 90 to 93% of a replay. So neither fetching nor saving bounds it, and no signature of a fetched block is checked again.

## How it works

- Each block stores its parent's header, whose root a batch never computes. So the process asks for 512 rows of `troth_headers` at a time, by an ordinary verified query. The executor never waits for them.
- The replica builds each header from its own block and that root, and takes it only if it equals the proven one. It signs and saves only the last, whose root it has computed.
- The system's tables are merged after each block, so keys, quotas and receipts are exact. The members' tables, the sums and the views' groups carry on as in one large block.
- Pricing stays, since it bounds a batch's memory and time, and asks the disk ahead. But shared paths are paid for once, so **a block in which a limit on work decided something can come out differently.** Each wrong guess doubles the blocks that are then executed one by one, up to 32 batches' worth.
- A batch has one block's limit on new nodes, so the reserve does not grow. Blocks with governance, keys, erasures or a transaction of over 64 KiB stay out.

## What was measured

Ten validators ran on a quiet machine of 32 cores, with 45M rows, random ids and no history. Three had 4 cores and 2,925 MB each, and were away together for 60 s, while 5,000 rows and 200 queries a second went on. The links had no delay. Each line is one run, and its three variants ran side by side.

| | One by one | Batches | Batches that merge their first half early |
|---|--:|--:|--:|
| Paused: rows a second | 15,731 | **19,577** | 19,588 |
| Current after, s | 27.8 | 20.9 | 20.7 |
| CPU for a row, µs | 186 | 148 | 154 |
| Most resident MB | 1,453 | 1,478 | 1,500 |
| Killed: rows a second | 16,211 | **16,717** | 16,751 |
| Current after, s | 32.5 | 31.7 | 31.1 |
| CPU for a row, µs | 191 | 169 | 175 |
| Most resident MB | 1,489 | 1,518 | 1,510 |
| Paused again: rows a second | 14,927 | **17,408** | 17,304 |
| Current after, s | 30.9 | 24.9 | 24.9 |
| CPU for a row, µs | 181 | 149 | 160 |
| Most resident MB | 1,813 | 1,855 | 1,857 |

**The second run gained next to nothing.** Its blocks left out 862 transactions, and four batches guessed wrong. No loan was recalled, and no server logged a shortage.
The build already found the views' groups ahead, but did not yet merge half of a single block early, which narrows the gap.

## What failed

- **Merging a batch's first half while the second runs** (`a74e74e6`) moved time from the last merge to the statements, and took up to 7% more CPU.
- **Longer batches.** In one database of 8M rows, a row took 186 to 199 µs one by one, 167 in batches of 3, 132 in batches of 6 and 147 in batches of 11. Those are single runs on a crowded machine.
- **Bounding a batch by a block's estimate of what is unsaved** allowed only three blocks. That estimate gives each change a path and a tail of its own. It also put no bound on a few changes below deep keys.

## What is left

- A row in a batch takes 31 µs while the statements run, 27 of them on their thread, and then 17 in the merge. That caps a replay at about 21,000 rows a second, on 3 cores.
- A row took twice the CPU on the twelve machines that it takes on the quiet one. No run there has had batches.
- A full block could be recognised beforehand, by having peers prove how many receipts it has.
- Mirrors execute their blocks one by one.

## The excess of memory, and the cache

On twelve machines the survivors again held 80 to 120 MB too much, once their tables of connections were full. The limit on the process leaves the allocator 185 MB if every share is full (*computed*), and it [takes about 310](2027-01-10-where-the-memory-goes.md).
So the connections' idle share is what a healthy server's allocator lives on. We did not lend it to the cache, since that would evict tails or the system's cache of the file. Neither the excess nor the growing reads are cured.
