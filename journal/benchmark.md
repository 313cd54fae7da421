# How the benchmark measures

**The problem.** The number that matters most is the wait of the slowest 1%, and it is the easiest to flatter. Later
versions must also be compared with the first, so the work may not drift. The code is in `crates/lab`.

## The work
Row, write and question number `n` are pure functions of the seed and `n`. Nothing is stored or written as CSV, any number
of cores can share the making, and the checker makes again whatever row it needs. A test pins a hash of the output. The
random numbers are SplitMix64 and `libm`, because libraries of distributions and the system's `ln` are free to change.

At full scale there are 60 months of 8.3M rows, 2,000 funds drawn Zipf(1), and 250 rows for each donor. Fewer rows make
fewer months, not thinner ones, so that answers keep their size. `crates/lab/src/workload/tests.rs` checks the proportions.
Where Openhand's description leaves room, we chose:

| Question | Choice | Why |
|---|---|---|
| Where does the founding end? | Always 8M rows into a month | Counted from the first row, 25M and 100M rows end 0.1M and 0.4M rows into a new month (*computed*). Half of all questions ask about that month, and would be nearly free |
| What is a round amount? | No cents, and two significant digits | With one digit, a fifth of the payments over 1,000.00 become exactly 1,000.00, and the average `whole` answer falls from 190 KB to 150 (*computed*) |
| How late is a back-dated row? | 1 to 90 days, log-uniform, but never before the ledger opens | Late rows must land in closed months, away from the index's busy edge |
| What does a correction change? | The amount of a row of the founding | It moves the row within the audit index, and it never depends on a write still in flight |
| What is a `free` threshold? | Log-uniform | Uniform would put nine in ten over 1,000.00, where few rows match |
| What are the ids? | Consecutive | This is the kind case for the primary key's trie. The other two indexes are written all over |

A run that writes more than 300,000 rows crosses into a new month, which starts empty, as a real one does.

`--work` names a frozen mix: `baseline-1` is `row` and `whole`, 9 to 1, and `baseline-2` is all six classes. To repeat a
run exactly, also give its seed, sizes and rates, which every report states.

## The load
- **Open loop.** Arrivals are Poisson, and a request is timed from when it was due. A closed loop slows down with the
  server, and so never sees the queue that a stall would have made.
- **A failure is infinitely slow.** It stays in the percentiles, so a run with over 1% failures has no p99 (`null`).
- **Rates count what finished inside the measured seconds.** Counting what was due in them would credit an overloaded
  cluster with the backlog that it cleared afterwards.
- **The real client.** 50,000 phones ask and 50,000 write, each with its own floor and its own server. The wait includes
  parsing the SQL and verifying the proof; for a write, signing and verifying the receipt.
- **Every fifth query is a phone's first since waking.** It carries a nonce, may take 1 KB more, and has its waits reported
  apart as well. Its [lineage](current.md), if it has one, counts in its bytes but not against its class's limit. The other
  phones are lent a reading, as if they had been awake. The two baselines had no nonces, and asked the same queries.
- **The load's own lateness is reported**, with its CPU. If lateness is most of the wait, the run measured the load machine.
- **Waiting requests are bounded**, by 32,768 of a kind or by the sockets allowed. One more fails at once, and is counted.
- **The warm-up is reported apart**, with its failures. The servers' CPU covers the measured seconds only.

## Right answers
The verifier shares its one rule with the prover, so a mistake in that rule would pass both. About 1,000 answers a run are
therefore compared with plain loops over the generated rows, to which the confirmed writes are applied by the heights of
their receipts. SQLite was not tried here: it would have to hold every row, where the loops make one parallel pass and
keep only the rows asked about. An answer that differs while a write to its rows has no known outcome is `undecided`.

## Other machines
`troth bench --found DIR --server HOST,... --seed N --rows N` founds a network with the generated rows, and
`troth bench --network FILE --keys DIR` with the same seed and rows loads it. The plain database knows only the writes of
its own run, so a network that has been written to is refused. For the same reason there is one load machine.

## What it does not measure
- The phones share open connections and one cache of checked certificates and time stamps, and are not throttled. A real phone also pays
  for its link, and for each certificate and reading that it sees.
- In a local run, servers and load compete for one machine's cores and disk, and are not 80 ms apart.
- A server's memory is its resident set, without the page cache. Its disk is all of its data, logs and history included.
- Under a month of rows, answers about a month are smaller than Openhand's.
