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
