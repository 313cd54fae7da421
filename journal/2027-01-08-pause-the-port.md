---
area: overload
summary: Resetting a crowd cost more than serving it, so the kernel now refuses it; each mechanism of admission switched off in turn
---

# Pause the port

## The problem

With [quick refusals](2027-01-08-refuse-before-the-handshake.md) and either client, twice the peak still started a collapse that outlasted it. We had blamed the load generator, which fell behind in those runs.
With 12 cores it kept up, and the servers collapsed all the same: at `double --rate 4500` they answered 2,218 queries a second, while clients made 42,000 connections a second.

A profile of one server showed why. Its serving thread spent two thirds of its time in `accept` and `close`. A reset took about 25 µs, and a refused query makes 14 calls, since it must try every server.
So refusing a query took 350 µs, and serving it with its handshake about 200. Once enough queries had been refused, refusing them again left no time to serve any. No order of the queue can mend that.

## The options

| Option | Verdict |
|---|---|
| A client gives up after refusals from 2f + 1 servers | Not built. A reset proves nothing, since a firewall sends one too, so this would break the promise that one honest server is enough |
| Signed load notes in a refusal | Not built. A browser can read them only after the handshake, which is half of the cost of an answer |
| Load notes on replies | Not built. Those who are refused are new clients, which have had no reply |
| Drop attempts to connect | Not built. Each costs a browser 20 packets, and looks like a silent server |
| Bind the listener to loopback, as an independent review did | It needs `CAP_NET_RAW` |
| **Shut the listening socket down, and listen again** | Chosen. Linux keeps the port, and resets each SYN by itself |

All runs are of `scripts/overload --cores 0.32`. These are single runs of `double --rate 4500 --seconds 15` on 12 cores of a crowded machine, in answers a second.

| Servers | Clients | In the last 5 s of the overload | 10 to 25 s after it |
|---|---|--:|--:|
| Accept and reset | Quick failover | 2,218 | 3,395 |
| Pause after 16 resets | Quick failover | 1,664 | 2,360 |
| Take the kernel's queue, and then pause | The old client | 2,196 | 1,607 |
| The same | Quick failover that slows down after four refused connections | 4,204 | 5,645, with the backlog |

Two wrong guesses are in that table. Shutting a socket down resets its queue on our thread, which still took a third of that thread's time.
And both earlier clients took a refused connection for a dead server, and so made about 30 calls where they had made 14. That cost the servers little, but put the load generator 6 s behind.
So the native client now treats a refused connection as a browser must treat a failed `fetch`. The price is that a client which eleven servers refuse finds the twelfth after up to 17 s, and no longer at once.
A write keeps the quick pace. No write failed in the runs that counted them.

## Each mechanism switched off

The switches are in the commit "Try switching off each mechanism of admission". These runs were of `double --rate 3700 --seconds 10`, three at a time on a quiet AMD EPYC of 32 cores.
That is about 1.4 times the capacity, because the writes double too. Each figure is one run, and the first row shows how much runs differ.

| Switched off | Answers a second in the last 5 s | Last second after it with a p99 over 1 s | Verdict |
|---|--:|--:|---|
| Nothing | 4,153; 4,915 | 18; 14 | |
| The pause | 931 | never normal | Kept |
| Places that adapt | 4,058 | 20, the end of the run | Kept |
| Taking the kernel's queue first | 4,428 | 19 | Kept. The gain is within the noise, but this is how a flooded server hears of others |
| Newest first | 4,404 | 16 | Kept. It is for open connections that alone overload a thread, which this load does not do |
| The search for bystanders | 5,128 | 11 | Kept. Without it a flood from one address could keep the port paused for all |
| Refusing a query after 250 ms | 5,864; 5,626 | 14; 13 | It did harm: the p99 on open connections was 13 to 17 s with it, and 1 to 2 s without. The limit is now 2 s |
| Classes for first, repeated and hedged queries | 5,144 | 11 | Deleted |
| Counting a connection from its `accept` | 5,462 | 11 | Deleted |
| Letting a new connection wait 1 s, and not 80 ms | 5,018 | 13 | Deleted |

The throttle for full links and the defences against floods were not switched off, since this load has neither. The limit for queries that wait for the disk went from 500 ms to 2 s unmeasured.

## The result

These are all the runs of the final servers, with `--seconds 10`, on 12 cores of a crowded machine whose speed varied. The client did not yet time its handshakes. No compared answer was wrong.

| Scenario | Verdicts | Figures |
|---|---|---|
| `double --rate 3500` | Passed three times | At least 6,039 answers a second meanwhile. Waits were normal within 1 s. In two runs the servers nearly carried the whole load |
| `kill --rate 5000` | Passed twice | No request failed outside the 10 s after the restart. The p99 was last over 1 s in seconds 12 and 8 after it, and in one run new visitors waited up to 10 s with three dead |
| The same without hedging | Passed once | Second 5, and a p99 of 379 ms for new visitors with three dead |
| `silent --rate 4500` | Passed once | A p99 of 590 ms for new visitors |
| `surge --rate 5000` | Passed once | A p99 of 145 ms for new visitors |

## Narrow links

`near-capacity` limits the packets on links that only clients use, so no server notices. These are single runs with seed 662853.

| Client | Packets before the kill, as a multiple of a quiet time's | Failed with three dead | With them back |
|---|--:|--:|--:|
| The old one, with the old servers | 1.18 | 0 of 13,119 | 0 of 8,896 |
| Quick failover | 1.74 | 2,829 of 3,392 | 1,596 of 1,638 |
| The same, but all hedges must be earned | 1.19 | 923 of 10,248 | 1,553 of 1,653 |
| They must be earned only after a slow TCP handshake | 1.19 | 1,015 of 11,032 | 1,611 of 1,687 |
| **The same, and such a query has turns of 5 s** | 1.22 | 0 of 12,538 | 0 of 8,349 |
| The same with seed 807762 | 1.30 | 0 of 12,301 | 0 of 8,038 |

So timing the handshake removed the hedges' share, and the rest came from a query's first three turns, which lasted 1.5 s where the old client's lasted 5 s. An independent review made the last two runs, on eight reserved cores.
It also found that a handshake counted as slow from its first instant, so that one hedge could forbid the next. A browser cannot time a handshake, so a crowd of browsers should behave as the second row does (*not run*).

## At the edge of the capacity

The review repeated `kill --rate 5000 --seconds 10` on 12 reserved cores, while the machine's other 20 had a load of over 300. Openhand's schema had gained six indexes, and the servers used their whole quota before any was killed.
One run of five passed. In the others the servers went on answering over 88% of the load, but new visitors' waits were still long 20 s after the restart. No compared answer was wrong.

| Build, in the order of the runs | Least answers a second after the kill | New visitors' p99 in the first 5 s with three dead | Verdict |
|---|--:|--:|---|
| After the review, without the write-ahead log | 4,678 | 16.2 s | Failed |
| Before the review, with that log | 4,558 | 389 ms | Failed from the restart on |
| After the review, without that log | 4,584 | 11.8 s | Failed |
| **After the review, with that log** | 4,938 | 198 ms | Passed, and no request failed |
| Before the review, with that log | 4,403 | 436 ms | Failed from 10 s after the restart on |

So at this load a disturbance can still start a state of many refusals that outlasts it. Under this quota a server has one serving thread, so these runs say nothing about moving connections between threads.

## What is left

Waits are normal within 10 s only if the refused queries can be served in that time, since each goes on calling for 20 s and a server cannot tell its connection from a new visitor's.
The link has no delay here. With one, a pause also resets the handshakes that are under way, which was not measured.
