---
area: testing
summary: Open-loop load from a seed, with a sample of answers checked by plain loops
---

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
- **The real client.** Up to 200,000 phones ask and 50,000 write, at most 50,000 of each on one machine, each with its own floor
  and its own server. At peak a donor asks every 4 s. The wait includes parsing the SQL and verifying the proof; for a write,
  signing and verifying the receipt. Every phone starts with nothing, so a warm-up should last 10 s.
- **One query in five is a phone's first since waking.** It carries a nonce, may take 1 KB and 100 ms more, and has its waits reported
  apart as well. Its [lineage](current.md), if it has one, counts in its bytes but not against its class's limit. The other
  phones are lent a reading, as if they had been awake. The two baselines had no nonces, and asked the same queries.
  It used to be every fifth query, which always fell to the same phones, and of five machines to the first. Now it is drawn.
  Since [J1](bugs/2027-01-05-bug-J1-an-old-state-passed-when-both-clocks-stopped.md) every query about the present carries a nonce, and so gets that allowance.
- **Each wait is held to its own limit:** 150 ms, or for `whole` 1.25 times the download of its bare rows (50 ms, 10 Mbit/s) and
  100 ms. "% of limit" is the p99 of those shares. Only the throttled phones really have that link.
- **The report says if the load was the limit:** requests begun over 20 ms late at p99, a machine over 80% busy, a call that found
  no socket, or a request not sent because 100,000 of its kind were waiting. That bound was 8,192, for the sake of sockets, but a
  request that was refused holds none while it waits to try again.
- **`--stages` changes the load during a run,** in steps or ramps, and each stage has all the figures of a run.
- **The warm-up is reported apart**, with its failures. The servers' CPU covers the measured seconds only.

## Right answers
The verifier shares its one rule with the prover, so a mistake in that rule would pass both. About 1,000 answers a run are
therefore compared with plain loops over the generated rows, to which the confirmed writes are applied by the heights of
their receipts. SQLite was not tried here: it would have to hold every row, where the loops make one parallel pass and
keep only the rows asked about. An answer that differs while a write to its rows has no known outcome is `undecided`.

## Other machines
`troth bench --found DIR --server HOST,... --seed N --rows N` founds a network with the generated rows, and
`troth bench --network FILE --keys DIR` with the same seed and rows loads it. The plain database knows only the writes of
its own run, so a network that has been written to is refused.

```
troth bench --network FILE --keys DIR --seed 1 --rows 16000000 --stages 10:0/0,10:to:50000/5000,60:50000/5000 \
    --machines 8 --machine $I --start-at $UNIX_SECONDS --save run-$I.gz      # on each load machine
troth bench --merge run-*.gz --plots DIR
```

The machines draw one schedule and take turns at it, queries and writes alike. Percentiles cannot be added, so each saves its
histograms, by stage and by second, with the heights of its receipts and a hash of each sampled answer. The comparison with the plain
database needs all the writes, so it is made at the merge. No wait spans two clocks: their difference only shifts a machine's seconds.

The first machine reads every server's CPU, memory and disk from `/v1/status` once a second. Block gaps come from the dates of
the headers that phones saw, so a block that none saw makes two gaps look like one. The report says how many were seen.

## What the load costs
By `perf`, at 2,000 queries and 200 rows a second on 1M rows; one run, on a busy machine:

| Checking proofs | The kernel | Making rows of them | Parsing SQL | Checking time stamps |
|--:|--:|--:|--:|--:|
| 28% | 17% | 14% | 7% | 6% |

There is no hot spot: most of it is the work of a real phone. The stamps explain only part of the 19 to 29% that time readings added.

Sending requests in batches of a millisecond was tried, to wake fewer threads. At 2,000 queries a second, three runs each and
alternately, a query cost 273, 409 and 305 µs with it, against 491, 340 and 294 for the earlier benchmark. That shows no gain, and it
lengthens waits, so it was taken out. The machine had five runnable threads for each core, and in half of those runs the load fell behind.
**So the cost is still about 0.3 ms a request:** allow a core for every 2,000 a second.

Linux doubles a process's table of open files as it fills. In a test program on a busy machine, each doubling from 256 to 16,384 took
24 to 44 ms, in which no thread can open a socket. Servers and the load now grow the table when they start. Whether that shortens
the waits of a ramp could not be told on that machine.

## What the load itself costs

0.31 ms of CPU a request, at 5,000 queries and 500 rows a second on a busy machine. One profile gave:

| Checking proofs | Assembling answers | Reading SQL | HTTP, with the kernel's part | Waking and parking threads, and the rest |
|--:|--:|--:|--:|--:|
| 21% | 14% | 9% | 21% | 35% |

No function of ours has over 5%, and **nothing was cut.** For 33,000 requests, 32 threads took 8.8 and 9.9 s, four took 8.5 and 9.5, and one took
7.4 and 6.7. So a runtime and a pool for each thread might save a fifth. But in one of those two runs the single thread fell a second behind,
and such waits would be counted against the servers.

## What it does not measure
- The phones share open connections and one cache of checked certificates and time stamps, and are not throttled. A real phone also pays
  for its link, and for each certificate and reading that it sees.
- So a server holds as many connections as there are calls in flight, not one for each phone.
- In a local run, servers and load compete for one machine's cores and disk, and are not 80 ms apart.
- A server's memory is its resident set, without the page cache. Its disk is all of its data, logs and history included.
- Under a month of rows, answers about a month are smaller than Openhand's.
