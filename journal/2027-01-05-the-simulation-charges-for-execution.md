---
area: testing
summary: Unequal machines and slow spells in simulated time; a load of writes, and how many of them fail
---

# The simulation charges for execution

## The problem

Simulated time stands still while code runs, so every simulated block was executed in no time. The worst behaviour seen on
real machines comes from slow execution: a leader or a voter runs out of time, the round is lost together with its
execution, and writes fail while cores are idle. No story or storm could meet that class of fault, and designs could be
compared only on separate machines, where two runs differ by more than most designs do.

## The model

A simulated machine may have a `Speed` ([speed.rs](../crates/sim/src/speed.rs)). A block then takes

    2 ms + rows x row time x (rows / 1,250)^-0.27 x spell x noise

where `rows` is the block's counted work divided by 216, the work of one ordinary row.

| Term | Source |
|---|---|
| The exponent | a row costs 90 µs in a block of 1,250, and 62 in one of 5,000 ([executing.md](executing.md)) |
| A spell doubles the time for 16 s in every 55 | the merges of the store of pages ([memory.md](memory.md)). It has not been measured again for the store of segments |
| Machines differ threefold; the noise is log-normal, with a deviation of 0.25 | chosen to fit the runs on separate machines |

The server's `Machine`, which already supplies its clocks and its disk, now also says how much longer a block keeps the
executor busy than the clock has shown. A real machine says zero. That one method is all that the server knows of the model.

## The load

```sh
cargo run -p troth-lab --example write_load -- --rows-per-second 5000 --row-us 100                  # healthy
cargo run -p troth-lab --example write_load -- --rows-per-second 5000 --row-us 100 --faulty dead
cargo run -p troth-lab --example write_load -- --rows-per-second 2000 --row-us 120 --faulty costly  # --help has the rest
```

Twelve servers stand in three sites, 80 ms apart there and back. Forty members write by Zipf's law. A run measures 55 s
after 10 s of warm-up, and takes about 50 s of one core. A write fails if seven servers refuse it, or if its receipt takes over 8 s.
A client asks a second server after 2 s, and is taken to have found the quickest after 4 s. Every receipt is proven.

Executing every row on 12 servers would take several minutes a run, so one transaction stands for 20 rows.

| How a transaction can stand for 20 rows | Verdict |
|---|---|
| A scale factor in the database's count of work, as in a first prototype | It would put a switch for tests into the rules of execution |
| Real rows, 20 in a transaction | Saves only the signatures (not tried) |
| Padding alone | 17 KB has the work of 20 rows, so a full block would hold a quarter of the rows that it should (computed) |
| **The bytes of 20 rows, and a `LIKE` constraint that is charged for its worst case and meets its best** | Chosen. The server runs with its usual limits. The length of the text is found by executing, so prices may change |

## Figures (measured in simulated time, seeds 1 and 2)

These are for the design in which a block is executed before its final vote. A row's time is the median machine's.

| 5,000 rows a second offered | Writes failed | Write p50 | Write p99 | Header age p99, over the servers |
|---|---|---|---|---|
| 60 µs | 0% | 0.5 s | 2.0-2.6 s | 1.0-2.0 s |
| 80 µs | 1.7-2.7% | 0.6 s | failed | 2.5-3.0 s |
| **100 µs** | **9.5-17.7%** | 0.8-1.0 s | failed | 2.8-3.4 s |
| 150 µs | 43-50% | 4.1 s or failed | failed | 3.7-4.6 s |
| 3 dead, 60 µs | 0% | 0.5 s | 1.6-2.0 s | 1.3-2.0 s |
| 3 dead, 80 µs | 5.8-7.3% | 0.6-0.7 s | failed | 2.8-3.7 s |
| **3 dead, 100 µs** | **15.6-27.4%** | 0.8-1.0 s | failed | 2.5-4.1 s |
| 3 dead, 150 µs | 47-54% | 5.8 s or failed | failed | 4.1-5.2 s |

| 2,000 rows a second, and 3 leaders that fill their blocks with the costliest work | Writes failed | Write p50 | Write p99 | Header age p99 |
|---|---|---|---|---|
| 80 µs | 0% | 1.0-1.2 s | 4.4-5.3 s | 2.8-4.9 s |
| 120 µs | 25-31% | 2.4-2.5 s | failed | 3.8-5.8 s |

| Against real machines (seed 1) | Real | Simulated |
|---|---|---|
| Capped machines, 5,000 offered (150 µs): rows a second; rounds lost | 3,404; 1 in 6 | 3,485; 1 in 7 |
| 8 cores, 25,000 offered (45 µs, a spread of 1.5, no spells, 100 rows a transaction, 20 s) | 23,319 | 24,425 |
| The healthy peak (65 µs, a spread of 2, no spells): write p99; header age p99 | 790-1,349 ms; 866 ms | 683 ms; 554-635 ms |

The row times in that table were chosen to fit, so it shows only that the model can be fitted. It is too kind to a healthy
network. It has no queries, no competition for cores, and no cost for checking signatures. The first prototype found 15-16% failed at
100 µs, and 13-19% with 3 dead, which agrees. It found only 0-2% under costly leaders at 120 µs. We have not traced
that difference; its costly leaders heard gossip and kept the usual timeouts, and these do neither.

## That design did not survive storms with costs

A storm has four writes a second, so we let it draw 0.1, 10 or 50 ms for a row, with machines up to twice as slow and spells of up
to four times. Of 340 storms with 4 servers, 13 failed. None broke a promise of safety. In ten the chain made no progress for 60 s after
the faults healed, and in three a server was late to vote after its clock was corrected. In the twelve that we timed, a row took over 70 ms on average.

We traced one halt. A leader never proposes less than 8 KB of what is pending. If that much takes longer than a round may, every
leader tries the same transactions and runs out of time, for ever. One costly transaction on a slow machine can do the same. Smaller
costs would have passed, but would only have hidden this. The fix is a change of design: [consensus must not wait for execution](2027-01-05-order-first.md).
