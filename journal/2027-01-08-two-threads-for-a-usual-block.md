---
area: sql
summary: A usual block is executed on two threads, which saves a validator 8% of the CPU for a row
---

# Two threads for a usual block

**Decision.** A block of up to 512 KiB is executed on two background threads, and not on up to eight. A larger block still gets
them all, as does any block while execution is falling behind.

## The problem

At 5,000 rows a second a block takes about 75 ms of CPU, in several short parallel steps. Each step woke every thread of the pool.

## What was measured

Four validators took `troth bench --servers 4 --ids random --rows 2000000 --warm-up 3 --stages 8:0/5000`, on a quiet AMD EPYC
virtual machine with 32 cores and AVX2. One build ran with each size of the pool in turn, three times (*measured*).

| Threads | µs of a validator's CPU for a row | A write's median, ms | Its p99, ms |
|---|--:|--:|--:|
| 8 | 147, 144, 147 | 216 to 220 | 357 to 362 |
| **2** | **135, 132, 134** | 233 to 234 | 372 to 375 |
| 1 | 129, 129, 133 | 242 to 243 | 384 to 387 |

One thread saves 3% more. But it leaves less room when a block holds updates or waits for the disk, so two were kept.

**A wrong guess.** On twelve cores of a busy machine the three sizes were within the noise, and we nearly dropped the idea.
A profile with two threads showed under 2 µs a row of spinning. We did not find out how much of the gain is from less spinning, and how much from warmer caches.
