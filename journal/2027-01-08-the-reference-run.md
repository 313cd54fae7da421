---
area: runs
summary: Eleven runs on twelve machines, from a collapse under the cap on memory to three that carry the peak with three dead
---

# The reference run

## The question

On one machine, overload now ends by itself. That link has no delay, and each server has a third of a core. Only separate machines can show whether twelve servers of four cores carry
50,000 queries and 5,000 rows a second with three of them killed, and whether a pause of the port harms handshakes that take 50 ms.

A third run asks whether memory or the processor is the limit, by giving the second run's build three times the memory.
A fourth asks whether the six indexes for audits are what the cap cannot bear.
The later runs ask whether cheaper saves and a table that refuses newcomers, which each help on one machine, carry the peak on slower disks and links,
whether a loan of memory that can be recalled is enough, and whether validators that return catch up. The last three measure the released code, with more load machines so that a slow one matters less.

## The answer

**The released code passed three times in a row,** with no failed request. [Those runs](#the-released-code) come last, after the eight that led to them.

## The first four runs

**These failed, and memory was the cause.** Under its cap of 2,925 MB the network collapsed in both runs with all nine indexes, and stayed collapsed when the three servers returned.
With only the three older indexes it lasted 150 s longer, and collapsed at about the time of their return.
With 8,775 MB, the survivors carried the peak on 2.6 of their 4 cores, although one load machine fell behind.

Twelve virtual machines of 8 cores each held a server to a quota of 4, in three sites 80 ms apart. Twenty load machines of 8 cores were 50 ms away, and verified every answer. The ledger had 45M rows with random ids.
Each phase lasted 200 s. The builds were optimised, without LTO. The first three runs had all nine indexes, shared a seed and their machines, and predate epochs and the new column types. The fourth had new machines, a new seed and 4177eec9's code. Every process had a hard limit of 20,000 open files, which could not be raised.
**Each row is one run.** None of the 3,303 answers that were compared with a plain database was wrong, and 271 more were undecided.

| Run | Phase | Queries a second | Rows a second | Failed | p99 in ms: open; connecting | Write p99 |
|---|---|--:|--:|--:|--:|--:|
| 1. Before spilled tails and paged crowns; 2,925 MB | healthy | 49,996 | 4,447 | **106,157** | 276; 840 | never |
| | three dead | **24,349** | 1,351 | 5,571,794 | never | never |
| | back | **32,651** | 1,535 | 4,150,312 | never | never |
| 2. With those (d60fbd0c); 2,925 MB | healthy | 49,997 | 5,000 | 0 | 199; 469 | 1,074 |
| | three dead | **39,710** | 3,070 | 2,207,987 | never | never |
| | back | **29,431** | 2,445 | 4,497,203 | never | never |
| 3. The same; 8,775 MB | healthy | 49,610 | 4,971 | 72,902 | 164; never | 5,104 |
| | three dead | 49,767 | 4,966 | 60,633 | 806; never | 3,363 |
| | back | 50,027 | 5,008 | 0 | 392; 1,000 | 1,419 |
| 3, without its one late load machine | healthy | 47,496 | 4,754 | 0 | 131; 293 | 731 |
| | three dead | 47,497 | 4,748 | 0 | 179; 398 | 897 |
| | back | 47,515 | 4,756 | 0 | 211; 577 | 1,407 |
| 4. Three indexes; 2,925 MB | healthy | 50,004 | 4,995 | 0 | 130; 300 | 694 |
| | three dead | 49,886 | 4,981 | **6,243** | 406; 1,958 | 1,439 |
| | back | 46,585 | **1,980** | 1,208,011 | 16,081; never | never |

Every failure of run 3 was on one load machine, which began its requests up to 14 s late and ran out of sockets. The other nineteen were at most 0.4 s late. We did not find out why, and a busy host is our guess.
The second set of rows for run 3 leaves that machine's results out, but the servers also carried whatever it sent.

## What the metrics show

- **Run 1 fell off the cliff of parked tails after 150 s,** on all twelve servers at once and before any was killed. A save went from 0.1 s to 0.5 s and more, and the device's reads from 40 to over 100 MB a second. The six new indexes probably brought that moment forward.
- **In run 2 spilling began after about 180 s.** The nine survivors carried the whole load for 50 s, while saves grew from 0.1 to 0.4 s and reads to 75 MB a second. Then headers came over 3 s late, visitors piled up, and the table of connections began to evict.
  One server was already slow before the kill, and set that phase's p99. It was among the three that were killed.
- **The collapse outlasts its cause.** Later in run 2, one server had headers under a second old and a core to spare, yet held only 10,000 connections and evicted about 5,000 a second. The load machines were then seconds late and out of sockets, which feeds a collapse too.
  So the pause of the port, which ends an overload on one machine, did not end this one.
- **In run 3 nothing was spilled or evicted on the server that we examined,** and reads fell to 14 MB a second. A killed server took 76 to 87 s to answer again after 200 s away, and in run 2 one took 114 s.
- **Run 4 shows that fewer indexes only put the collapse off.** Saves and the device's traffic grew in the same way after about 420 s, and the three servers returned after 410 s. This run cannot tell those two causes apart.
  The failures with three dead came in that phase's last seconds, on one load machine.

## With cheaper saves, and then a loan

These runs had [the three fixes of memory](2027-01-08-the-peak-under-the-cap.md) and [a table that refuses newcomers](2027-01-08-a-full-table-refuses-newcomers.md), under the cap of 2,925 MB.
Runs 5 and 6 shared their machines, whose hosts took one or two of their eight cores away. From run 6 on the load was lean, and verified a tenth of the proofs.

| Run | Phase | Queries a second | Rows a second | Failed | p99 in ms: open; connecting | Write p99 |
|---|---|--:|--:|--:|--:|--:|
| 5. No loan | healthy | 49,927 | 4,993 | 11,611 | | |
| | three dead | **46,851** | **4,047** | 706,191 | | |
| | back | **47,858** | **2,867** | 847,322 | | |
| 6. Cheaper rows, and a loan of 384 MB that could not be recalled; 19 of 20 load machines | healthy | 47,481 | | 0 | 224; 468 | 1,102 |
| | three dead | 47,472 | | 0 | 330; 569 | 2,554 |
| | back | 47,450 | | 0 | 393; 1,335 | 2,929 |
| 8. A loan of 270 MB that can be recalled; all 19 load machines | healthy | 49,993 | 4,999 | 401 | 3,211; 4,137 | 791 |
| | three dead | 49,742 | 4,973 | 57,243 | 4,235; never | 6,541 |
| | back | 50,003 | 5,002 | 202 | 1,058; 2,857 | 1,891 |
| 8, without its three late load machines | healthy | 42,098 | 4,211 | 0 | 150; 323 | 754 |
| | three dead | 42,109 | 4,208 | 0 | 241; 498 | 1,390 |
| | back | 42,108 | 4,213 | 0 | 237; 518 | 1,789 |

An empty cell was not kept, and the results of run 7 were lost before they were fetched. None of the 2,985 answers that were compared was wrong.

- **In run 5 the survivors ran out of processor time.** They took 3.9 cores: 1.8 for serving, 0.7 for cold reads, 1.1 for execution and saves, and 0.4 for hashing. Writes starved, and 519,000 were refused as overloaded. Two load machines were late.
- **In run 6 they took 3.0 to 3.6 cores.** All 220,994 failures were on one late load machine. With it, the servers answered 49,980, 49,679 and 49,223 queries a second.
- **In both, the three that returned never caught up.** They executed about 8,300 rows a second, while each held 14,000 visitors' connections.
- **In run 8 they caught up in about 135 s,** on quicker hosts and with fewer handshakes. We cannot tell those two causes apart. Most survivors took 2.6 to 3.3 cores. One on a slow host reached its quota, refused 200 connections a second, and kept up with the chain.
- **The late load machines of run 8** began 1% of their requests over 0.4, 5 and 11 s late, and the others at most 26 ms. All but 763 of the failures were requests that one of them could not send, for want of a socket.
- **The tails filled their share after about 420 s,** loan included. A save then went from 0.12 to 0.24 s, and the writes to the disk from 17 to 35 MB a second. Both then stayed level for the last 150 s. A run of ten minutes cannot show that they stay so.

## The released code

Runs 9 to 11 had a release build of f676edd1. Beside run 8's code, it has [cheaper misses](2027-01-08-cheaper-misses-under-the-cap.md), [reading ahead](2027-01-08-catching-up-on-four-cores.md) and [pacing within the quota](2027-01-08-stay-within-the-quota.md).
These were the only runs of that build, and every load machine counts in them.

**None of their 100 million requests failed, and none of the 3,075 answers that were compared with a plain database was wrong.**

| Measure | Target: healthy; 3 faulty | Healthy | 3 killed | Those 3 restarted |
|---|--:|--:|--:|--:|
| Queries a second, in the lowest run | 50,000 offered at random | 49,964 | 49,978 | 49,995 |
| Rows a second, in the lowest run | 5,000 offered at random | 5,001 | 4,994 | 5,002 |
| Query p99, open connection | 150; 250 | 140, 93, 93 | 168, 167, 164 | 168, 189, 163 |
| Query p99, new connection | 300; 600 | 271, 208, 205 | 325, 322, 319 | 421, 431, 409 |
| Write p99 | 1,000; 4,000 | 688, 673, 681 | 748, 874, 923 | 958, 1,115, 1,002 |
| Age of the answer's header, p99 | 2,000; 4,000 | 673, 647, 673 | 794, 918, 1,002 | 821, 1,000, 842 |
| Cores that the busiest validator used | 4 | 2.3, 2.4, 2.6 | 2.8, 3.0, 3.1 | 3.0, 3.4, 3.1 |

The restarted validators answered again after 47 to 71 s in the two runs whose logs were kept, and were then still up to a minute behind.

A few clients ran as phones, with a quarter of a core and 10 Mbit/s. Over whole runs, their p99 was 197 to 208 on an open connection, and 398 to 410 on a first visit. Their `whole` queries took **140 to 150%** of the limit, which is 1.25 times the download of the bare rows and 100 ms.

- We started 28 load machines, and gave back the two that were slowest at hashing before any run. No server was replaced. No load machine was then more than 94 ms late.
- **These hosts were quicker than run 8's.** The first state took 91 to 124 s to build, against 103 to 158. So the runs do not show what the last changes gained, or that this code passes on the hosts of runs 5 and 6.
- Runs 9 and 10 shared a seed, and run 11 had a new one. Run 9 was lean, and the others verified every answer.
- Run 9 had the worst healthy p99, of 140 and 271 ms. Its host took up to three of server 1's eight cores away during that phase, which is the likely cause.
- The threads for cold reads were nearly idle, where they had taken 0.4 of a core. A save grew less once the tails were full, from 0.13 to 0.20 s on the busiest server.
- The slowest single query of run 10 took 5.9 s, on a new connection.

## What to try next

1. Run an hour on 100M rows with their history. Nothing here shows how saves behave after the tenth minute.
2. A validator that returns still lets about 10,000 visitors connect while it can only refuse them.
3. Repeat the run with three slow or lying servers in place of dead ones, and with one large transaction that recalls the loan.
