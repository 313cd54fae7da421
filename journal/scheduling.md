---
area: overload
summary: Short slices of a core for the threads that others wait for
---

# Threads that wait while a core is idle

## The problem

Twelve machines of 4 cores did not carry the peak at 16M rows, with one core of each idle. The kernel's own counts showed why (*measured*):

| Threads | Cores running | Ready, but waiting for a core |
|---|--:|--:|
| Hashing | 0.4 | **2.0** |
| Serving phones | 0.75 | **1.7** |
| Reading ahead | 0.2 | 3.7 |

Work comes in bursts of more threads than cores. A thread that wakes then waits out another's slice of 2.8 ms, and a block has many such
steps. So a transaction took 140 µs of a block's time, and 168 µs of CPU: four threads did the work of little more than one.

## What was tried

One network ran the peak while its threads' settings were changed from outside, every 20 s. At pace it makes 56 blocks in the 14 s that were counted.

| Setting | Blocks | Needs privileges |
|---|---|---|
| As it was | 23; 33 | |
| Execution at nice -10 | 50 | yes |
| The same, with the hashing threads pinned | 44 | yes |
| Execution, serving and consensus at nice -10 | 25 | yes |
| Pinned, and the background at nice 10 | 23 | no |
| Slices of 0.3 ms for execution and serving; the background at nice 10, as a batch | 46; 42 | no |
| **The same, with short slices for consensus too** | **43; 55** | no |
| That, with execution and consensus at nice -10 and serving at -5 | 54; 56 | yes |

The machines' hosts took up to a third of a core from them, by fits, so neighbouring rows cannot be told apart. The better stretch of the chosen row
had a query p99 of 107 to 121 ms on the one load machine that was read.

## What was chosen

[The server asks for short slices](../crates/node/src/scheduling.rs) for all its threads, and those that read ahead give way. No library makes
that call for ordinary threads, so it is the project's one line of `unsafe`. Linux heeds the slice from 6.12 on. The compactor was in the background
in the trials, but keeps its priority: a writer must wait once it falls behind.

**It is not enough.** On the next twelve machines, with this built in, a transaction took 104 to 219 µs and the peak was again not carried: in three
minutes one load machine saw 120,000 requests fail, of about 1.4 million. Both runs were stopped early. Those machines had dropped 1.6 GB of the store from their
cache of files, with 10 GB free, so the servers began cold.

**A wrong guess** was that lowering the priority of serving would do what raising execution's does. [It made replies late](overload.md#a-flood-of-queries-and-the-chain).
