---
area: clients
summary: A subscriber polls with an ordinary query, and leaves a server whose headers are old
---

# Subscriptions

An independent review found that nobody could be told of a new payment. It also found that a query for `height(_since) > $1` proves that there is no news in 875 bytes.

## Polling, not pushing

A server that pushes changes, or holds a request until one comes, would still have to prove its silence within every 2 s. So it would send at least a third as many proofs as polling does,
and need a new message, and state for each subscriber. We did not build that. A subscriber polls with an ordinary query, so mirrors serve it, and the verifier is unchanged.

## Holding changes back

An ordinary query accepts a header of up to 3 s without question. A liar could use that to delay every change past the target of 2 s, with true proofs.
So a subscriber leaves a server whose header is over 1.1 s old. With a poll every 0.75 s, a test in simulated time keeps every delay below 2 s among three such liars.

## A long backlog

No index is in the order of heights, so a backlog must be sorted on the client. When an answer passes 8 MiB, the client drops it and asks for a quarter of the heights, as of the last of them.
It doubles the range again after a small answer.

## Beside the peak

We guessed that 10,000 subscribers would hardly matter, since they cost an idle server 0.47 of a core. Beside the benchmark, the evidence is mixed. Each run had four validators, and measured 12 s.

| Where the subscribers ran | Query p99 in three runs | Validators' CPU |
|---|---|---|
| None | 51, 50, 42 ms | 57, 58, 51 s |
| On the same 12 cores as the validators and the load | 62,000 to 89,000 requests failed in each run | 57, 56, 60 s |
| None | 35, 43 ms, and 3,891 failed requests | 46, 54, 68 s |
| On other cores, which were overloaded | 104, 358, 113 ms | 59, 73, 72 s |

In the last run of the second row, the cores were 98% busy, and the load generator had not sent the requests that failed. In the fourth row, the subscribers' program ended with a refused connection,
probably because it outlasted the benchmark's servers.

## On an idle machine

The measurement now gives the validator 4 cores of its own, and each subscriber its own TLS connection. [The manual](../docs/subscriptions.md#cost) has the method. The guess was wrong: the subscribers overloaded the validator, whose visitors then moved to another.

| Funds followed | Build | Cores added | Query p99, ms | Polls a second, of 13,333 |
|---|---|--:|--:|--:|
| Evenly | 0.2.0 | 1.89, 1.64, 1.80 | 318, 235, 223 | 12,936 to 13,372 |
| Evenly | both changes below | 1.08, 1.23, 1.25 | 60, 72, 99 | 13,277 to 13,303 |
| By popularity | 0.2.0 | 2.23, 2.37, 2.38, which filled all four | 329, 333, 1,023 | 7,562 to 7,970 |
| By popularity | both changes below | 1.73, 1.68, 1.67 | 230, 238, 130 | 13,090 to 13,307 |

An overloaded validator answered fewer of its 4,167 queries a second, so those rows understate the cost. It answered 2,149 to 3,413 in the first row, 861 to 1,275 in the third, and 2,907 to 3,899 in the fourth.

**A poll is no longer priced.** Its OR over `_since` and `_until` made the server price every index, whole and split. It now takes the index whose key begins with the watched columns.
By itself that gives these times for proving and verifying a poll of three blocks. Each is the user time of 500 polls in one run of `troth measure --sql`, at 2M rows on a busy machine.

| Changed rows | Bytes, the same in both | Priced, µs | Not priced, µs |
|--:|--:|--:|--:|
| 477 | 123,333 | 5,400 | 3,000 |
| 14 | 7,156 | 410 | 140 |
| 3 | 3,835 | 140 | 60 |

A poll of all payments fell from 185 to 74 KB, and one of a charity's payments rose from 7.9 to 11.1 KB. We first did the same for polls with a range. One for payments over 10,000.00 then took 24 KB and not 6, so those are still priced.

**Proofs of up to 256 KiB are shared.** The limit was 64 KiB, so the busiest fund's poll was proven anew for each of its 1,200 subscribers. This was not measured by itself. It cannot matter in the even rows, where that fund has five.

An even poll now costs about 90 µs. The popular ones send about 320 MB a second (*computed* from 260 bytes a row), of which four fifths are seals, because the audit index scatters a fund's new rows by their amounts.
An index in the order of the writes would remove most of those, but would make every write dearer. It was not built, so that case still misses the target.

## The delay on starved cores

Three runs of `measure-subscribers delay` failed while the machine's load average was about 300, and their messages were not kept. A later run on two cores beside 60 busy loops ended with a timeout.
The three runs in the manual had cores of their own. A fourth, at a load average of about 80, had every record right and a p99 of 1.03 s.
