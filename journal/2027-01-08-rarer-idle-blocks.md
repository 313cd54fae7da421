---
area: consensus
summary: Rarer idle blocks let faulty leaders break two targets, and are not in the product; quotas keep their history because a state sync needs it
---

# Why idle blocks are no rarer, and why quotas keep their history

**Decision.** An idle network still makes four blocks a second, so **the aim of 6 GB for an idle year is missed**: its headers take 20 GB (*computed* from 160 bytes each).
A slower pace was built, and removed after an independent review, because it let three faulty leaders break the targets for a write and for a header's age.
The commit "Make idle blocks rarer" has it, and "Keep the usual pace while idle" removes it.

## The problem

Every header is a row for ever, and an idle network made four a second. An independent review found that this alone
would fill the smallest server's memory in about 105 days.

## The options

| Option | Why not |
|---|---|
| The leader waits within today's timeout of 750 ms | It allows about 500 ms between blocks, so it saves only half. |
| Longer timeouts for all rounds | Each dead or stalling leader would cost that much more under load, where the target is 4 s with three of them. |
| Voters hold back their final votes for an empty block | The block is dated before the wait, so answers would be up to twice the interval old. |
| A whole second between blocks | A server counts as lagging once its newest header is a second older than the newest certified one. Each block would make it so for a moment. |
| Linger whenever the mempool is empty | Every round of a quiet network would get the longer timeout. At Openhand's usual three writes a second it would save only about half of the headers. |

None of these was built.

## What was built

Once 1,200 blocks in a row had been empty, a leader waited up to 900 ms for a transaction. After each round that had a block,
voters stopped their timers for the 650 ms that this adds. An idle year would have taken 5.6 GB (*computed*), and a strict read up to 650 ms longer.

In the simulator, twelve validators 80 ms apart lost no round in 40, and the newest header stayed under 1.3 s old. Among four,
the first write took under 600 ms at four points of an idle round. With three leaders in a row killed, the newest header stayed under 4 s old (all *measured*).

## Why it was removed

We believed that faulty leaders in a row would gain the 650 ms only once, since a round that follows a lost one got no more time.
But a faulty leader need not lose its round. It can propose an empty block just before the timeout, and date it 1 ms after its parent.
The chain then stays idle, the next faulty leader gets the longer timeout too, and none of them is passed over for losing.

Three such leaders in a row, among twelve simulated validators 80 ms apart, gave these times (*measured*, one seed, with the age sampled for 26 s).

| | They propose after | A header's age, p99 | A write that is sent just before their turns |
|---|--:|--:|--:|
| The usual pace | 680 ms | 2.9 s | 2.7 s |
| The idle pace | 1,330 ms | **4.6 s** | **4.7 s** |
| The target | | 4 s | 4 s |

Voters could refuse the extra time while they hold a transaction, or while their newest header is old. But they would then disagree with honest
leaders at the edges of both conditions, and the age would still come to about 3.9 s (*computed*). That is too much new machinery in the pacemaker for a network
that takes no write in five minutes. If the disk of an idle network matters, try the first option above, which gives a faulty leader nothing, or store old headers more compactly.

## The history of quotas stays

The old versions of `troth_quotas` take 32 bytes a row, and nobody needs them for an audit. We meant to drop them under
rules 2, and found that recovery depends on them (*read*). A state sync fetches every table as of one height, from peers
whose states move on meanwhile. Without its history, a quota's row at that height is gone as soon as its member writes again,
and the fetched state could never match the root. The pages of a long answer and `AS OF` rely on the same thing.

Pruning old versions later fails in the same way, since the history trie must also be rebuilt as it was at that height.
The history can go once a state sync copies one fixed state, and queries about that table's past are refused.
