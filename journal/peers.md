---
area: runs
summary: Queries a core beside PostgreSQL and GroveDB, on the same rows and queries
---

# Queries a core, beside PostgreSQL and GroveDB

**The target**, at 10M rows, with all of a server's CPU counted and no reply cache: Q1 and Q2 at twice the rate of PostgreSQL,
which proves nothing, and eight times that of GroveDB; Q3 and Q4 level with PostgreSQL. **All were met, in every run.**
[prior-art.md](prior-art.md) defines the four queries.

    troth compare --rows 10000000        # about 4 minutes; needs `apt-get install postgresql`

It is run by hand, since `./check` should not need PostgreSQL. A unit test pins its rows and queries.

## Measured

Commit `71c8abc`, PostgreSQL 15, GroveDB 3.1.0, on a virtual machine of 32 AMD EPYC cores that ran nothing else. GroveDB, Troth
and PostgreSQL took turns on one core, three times; each time was `--rounds 1`, with a fresh load. Queries for each second of CPU,
with the median in bold:

| Query | Rows | Troth | PostgreSQL | GroveDB | Troth / PostgreSQL | Troth / GroveDB |
|---|--:|--:|--:|--:|--:|--:|
| Q1 | 230 | 11,092 **11,690** 13,225 | 3,276 **3,682** 4,024 | **867** 836 994 | **3.2** (2.8) | **13** (11) |
| Q2 | 589 | 3,941 **4,991** 5,174 | 1,359 **1,514** 1,533 | **183** 172 219 | **3.3** (2.6) | **27** (18) |
| Q3 | 1 | 29,384 **32,113** 33,346 | **23,611** 23,361 24,871 | 24,362 21,857 **24,268** | **1.4** (1.2) | **1.3** (1.2) |
| Q4 | 1 | 26,680 **29,969** 32,968 | 18,421 **19,699** 20,607 | **7,624** 5,658 7,700 | **1.5** (1.3) | **3.9** (3.5) |

In brackets is Troth's worst run over the peer's best. Troth kept its core 73-97% busy, and PostgreSQL 94-99%.

## How it is measured

- **Troth** is `troth serve` with Openhand's schema, asked over loopback HTTP by the real client, which verifies every reply.
- **PostgreSQL** has narrow columns, an index that holds whole rows, prepared statements with fixed plans, binary rows, and for Q3
  a summary table whose upkeep is free. Without that table Q3 ran at 262 a second. Either server may cache 4 GiB.
- Both answer the same 2,000 queries of each shape, and every column of every answer is compared with a plain scan.
- The divisor is the CPU time of all a server's processes, the kernel's included. Wall time was rejected: on a busy machine it
  measured the neighbours. Each server is tried with 6 and 24 connections, and keeps its better rate.
- `pgbench` was rejected because it can neither replay a list nor check an answer.
- **GroveDB** was run by a program that is not kept here, as in prior-art.md, on the same rows and queries. It is called in
  process, so it pays for no sockets, and its figure is 1 / the time to prove.

## Other runs

One run each, on the same machine at 10M rows, while loads and builds ran on other cores. Pairs are Troth / PostgreSQL.

| | Q1 | Q2 | Q3 | Q4 |
|---|--:|--:|--:|--:|
| PostgreSQL driven by `pgbench`, by wall time | 4,268 | 1,428 | 21,400 | 14,023 |
| `--queries 20000` | 11,762 / 3,683 | 4,662 / 1,591 | 28,006 / 22,893 | 34,746 / 18,236 |
| `3162000`, before the work on proving and serving | 11,638 / 3,725 | 4,977 / 1,506 | 28,517 / 27,446 | 30,335 / 18,059 |

So our client does not hold PostgreSQL back: `pgbench` got 16% more from it on Q1, which would leave a ratio of 2.7, and less on the
rest. And **that tuning shows no gain here** but on Q3. Why is not known. One suspect is that a large answer now starts again in the
costly lane ([serving.md](serving.md)).

On a 2.3 GHz Xeon with other work, the ratios to PostgreSQL were lower, and **before the tuning three of four fell short**:

| Rows | Tuned | Q1 | Q2 | Q3 | Q4 |
|---|---|--:|--:|--:|--:|
| 1M, one round, machine overloaded | no | 1.5 | 1.3 | 0.9 | 2.0 |
| 4M, two rounds, machine overloaded | no | 1.9 | 1.9 | 0.8 | 1.2 |
| 4M, two rounds, machine less busy | yes | 2.6 | 2.9 | 1.4 | 1.8 |

A profile of the untuned server at 4M rows gave the kernel 30% of Q1, 22% of Q2, 50% of Q3 and 41% of Q4. In Q3, switching threads
alone took 21%, with two HTTP threads on the one core; there is now one. In Q1 and Q2, walking the trie took 22-31%, copying 8%, and
finding pages in the cache 7-8%.

## What this does not show

- The network has one server, and nobody writes. Its empty blocks are counted, but not the votes of eleven peers, and a
  certificate has one signature, not nine.
- All data is in memory, and the queries repeat. Troth's cache is 16 times its default.
- The client's cost. Troth's verifies, and PostgreSQL's does not.
- Small answers. Troth's lead on Q1 and Q2 comes from its cost for each row, and shrinks with fewer rows.
