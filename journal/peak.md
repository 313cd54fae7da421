# A first try at the peak

**The peak is not carried yet.** This records how far off it is, and why. All of it is from single runs.

12 machines of 4 cores in three sites 80 ms apart; 8M rows with the solvency rule; five load machines of 8 cores, 50 ms from
every server. The machines' network ran through a tunnel that took about one core of each server, and their speeds differ by up
to twofold. It was before signed time readings, so no query carried a nonce.

| Offered, a second | Cache | Queries: p50 / p99, by load machine | Rows a second | Header age p99 |
|---|---|---|--:|--:|
| 5,200 queries, 5,000 rows; 11 servers | 1 GB | 52 / 82 ms | 4,806 | 1.9 to 2.7 s |
| 40,000 queries, 5,000 rows | 256 MB | 52 to 58 / 184 to 209 ms | 3,129 | |
| 50,000 queries, 5,000 rows | 256 MB | 54 to 57 / 183 to 299 ms; one of four machines fell behind and failed requests | 2,561 | 2.3 s |
| the same | 3 GB | 57 to 58 / 283 to 315 ms; two of four fell behind | 3,615 | |

No answer that was compared was wrong. The targets are 150 ms, 5,000 rows and 2 s. Servers were 25 to 39% idle at 50,000.

## What stands in the way

**Execution is on the critical path twice.** The leader executes a block, and only then do the voters. A transaction took 60 to
75 µs of wall time on these machines with few queries, and 70 to 150 µs beside the full load. A round then takes about
`network + 2 x rows x that`, and it collects the rows of its own length. At 5,000 a second that has no solution above 100 µs. Blocks
grew to 7,000 rows and a second of execution, with nearly empty ones between.

**The load machines were a limit too.** A write holds a connection until its receipt comes, and one process could open 20,000.
Once waits passed 2 s, it ran out, so the rows a second above are partly its limit. Every first failure was the load's own.

## What was tried

- **A cache twelve times as large** did not shorten execution in a run of one minute, in which it was still filling.
- **Varints without branches** on their length changed nothing: merging two summaries took 143 to 145 ns, against 142 to 146.

## What to try next

1. Send the block's transactions before the leader has executed them, so that voters execute at the same time. Or let a header
   carry an earlier block's root, the fallback in [engine.md](engine.md).
2. Run execution at a higher priority than queries, and read ahead for the solvency rule.
3. Carry many writes on one connection.
