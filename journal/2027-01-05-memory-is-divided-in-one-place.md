---
area: storage
summary: Each limit is a share of the container's memory; which capped servers were killed, and why
---

# Memory is divided in one place

Each limit used to have its own rule, most of them only under 2 GiB, and nothing added them up. Now one function gives each a share of the
control group's limit, and a test adds the shares. [docs/storage.md](../docs/storage.md#memory) has the table.

We ran one validator of four under `scripts/capped`, with 12M rows and random ids (*measured*, one run each). The *flood* was 24 clients that scan the
whole table, and up to 1,000 new connections a second that stall within a request.

| Cap, MB | Shares | Load | Outcome |
|--:|---|---|---|
| 256 | the first: 64 MB fixed, and 32 KiB for a connection | 3,000 rows a second, and queries | **killed** |
| 400 | | the same | 398 MB at most |
| 780 | | replaying, and the flood | **killed** by stalled requests, which were not yet counted |
| 384 | the second: also 24 MB for each core, and fewer cores | replaying at full speed, and the flood | 378 MB at most; it did not catch up with 5,000 rows a second |
| 780 | | the same | 590 MB at most |
| 437 | | the flood, just after a start with tails at 1.5 times their share | **killed** |
| 574 | | the flood | 529 MB at most |
| 384 | | the flood, with the tries at their whole share | **killed** |
| 470 | | the same | 455 MB, of which 70 came with 15 more threads that wait for the disk |
| 512 | the last, as below | the flood, with the tries at three quarters of their share, and no writes | 366 MB at most |

So those threads are now fewer with little memory, a core counts as 40 MB, the least memory is 512 MB, and a start allows the tries only a seventh more than their share.
These last shares were not run under a cap with writes.

We had guessed that a sixth of the memory would cover the allocator's waste. The tries alone take about 1.3 times what they count, which uses most of it.
Giving memory back at once (`MIMALLOC_PURGE_DELAY=0`) saved 19 MB of 388, and the server then fell behind.

Fixed shares are simple, and a server behaves the same from hour to hour. But they are estimates, as the kills above show. A server that watched its real size and
refused work near the limit would also cover what we have not thought of. That is not built.
