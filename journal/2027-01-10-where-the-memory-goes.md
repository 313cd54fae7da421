---
area: storage
summary: A process holds its tries and cache, about 180 MB of unsaved and working memory, and two thirds as much again in the allocator; the loan stays
---

# Where the memory goes

## The problem

In capped runs of `troth measure` at 34M rows, the process held 1,800 MB for about 920 MB of tries and cache, and two runs of three fell behind the peak.

## What was measured

One database with 3M rows and random ids took 5,000 rows and 3,000 queries a second on 4 cores, with a cache of 157 MB and no cap. Its tries took 108 MB at the start. Each line is one run on a crowded machine, so only the bytes mean much.

| Run | Resident MB after 40 s | µs a row |
|---|--:|--:|
| As it is, twice | 763, 769 | 107, 103 |
| No huge pages, and freed memory given back at once | 611 | 127 |
| The allocator keeps no full pages, and reclaims none on a free | 722 | 113 |
| It reclaims any page on a free | 848 | 106 |
| No queries, so that the cache is not full | 429 | 102 |

By mimalloc's own statistics, the most that was allocated at once was 456 MB. So of the 769:

- about 275 MB are the tries and the cache;
- about 180 MB are unsaved images and tails, the nodes that they replace, and the threads' working memory. That follows the rate, and not the size;
- **about 310 MB are the allocator's.** Half of that goes with huge pages and the delay before it gives memory back. The rest is in partly used pages: a tail grows through eight size classes, and the classes' own peaks add up to about 640 MB.

Nothing here points to a leak. No setting of the allocator saved memory without costing CPU, so none was changed.

## Why the runs fell behind

**They were not run again, so this is *computed*.** A cap of 2,210 MB gives the tries 544 MB and a loan of 270. The interiors took 331 MB, and random writes to 34M rows use about 450 MB of tails.
So the share was nearly full even with the loan, and [a full share spills busy tails](2027-01-08-the-peak-under-the-cap.md).

The benchmark also differed from a server. A server measures its process before each save, and at 1,741 MB would have begun to shrink. `troth measure` did not, and grew into the cache of files. It now does as a server does, and reports the three parts in each lap.

## The loan

It stays, and so does [G44](bugs/2027-01-09-bug-G44-one-party-slows-the-others.md). Without it those tails would have had 213 MB. It can go once tails take less memory, or random keys are rare.

## Later: much of the allocator's share is the threads'

A scratch program wrote 60,000 rows to 4M, and proved the benchmark's queries between blocks. Its tries took 104 MB and its cache 146. Each figure is one run.

| Threads that prove | Resident MB |
|--:|--:|
| 1 | 487 |
| 4 | 499 |
| 32 | 644 |

So **each thread that proves holds about 5 MB,** most likely in partly used pages of each size class. `troth measure` has 32 such threads where a server of 4 cores has three that are busy, and that is half of the allocator's 310 MB above.

The validators' excess of 80 to 99 MB after seven minutes was not reproduced, and is not cured. Three guesses failed in the same program, which held 510 MB before a save:

| Guess | Resident MB | CPU |
|---|--:|--:|
| Give back all free memory before each save, splitting huge pages | 2 to 14 less | 2 ms a save |
| Split huge pages too while memory is given back at once | 7 more than without | the same |
| Look at 32 pages for the fullest, and not 4 | 8 more | the same |

Giving memory back at once, as a server does above 80 MB of excess, saved 18 MB before a save and cost 10% more CPU. A server measures itself just then, when nearly all its free memory is in partly used pages.
Only tails in slabs that a save can compact would free those. The loan therefore stays.
