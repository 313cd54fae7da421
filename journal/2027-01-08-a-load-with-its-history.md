---
area: testing
summary: The benchmarks can load the receipts, old versions and headers that writing their rows would have left
---

# A load with its history

## The problem
The benchmarks loaded entries alone. A ledger that was really written also holds a receipt for each write, old versions of entries and quotas, and four headers a second.
An independent review put 500M entries at 266 GB with those and 85 GB without (*second-hand*, and computed from smaller runs). So every figure about memory, disk and starting was too good.

## Options
- **Execute the blocks.** That is exact, but five years are 631M blocks. Even at 100 µs each, they take 17 hours on one thread (*computed*).
- **Give the rows to the bulk load,** as a state sync does. This was chosen. The headers' hashes are random bytes, which take the same room as real ones.

`troth measure` puts the history after the founding, so its heights are real. A network can start only at height 0, so `troth bench` puts it at negative heights, as it already did for the versions of entries.
The default load is unchanged, so that earlier versions can be compared on the same work.

With 1M entries and random ids, the state takes 557 bytes for each entry with its history, and 171 without. The review had computed 532 and 170. Nothing larger has been loaded yet.

## Warm tails
A bulk load parks every tail on the disk, and the first write to a segment reads it back. The load could have been taught to keep tails in memory, but that would tie the benchmark to one layout of the store.
It makes real writes instead, one for every 50 entries. A segment holds about 360 rows, so under random ids each gets about seven, and one in a thousand gets none (*computed*).
Tails that no write reaches stay parked, where a real server would keep them until memory ran short. So memory at the start is still somewhat understated.
