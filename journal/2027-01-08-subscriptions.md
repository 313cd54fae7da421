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
probably because it outlasted the benchmark's servers. A run on an idle machine with 32 cores is still needed.
