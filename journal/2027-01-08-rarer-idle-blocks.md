# Rarer idle blocks, and why quotas keep their history

**Decision.** Under rules 2, once 1,200 blocks in a row have been empty, a leader waits up to 900 ms for a transaction, and
voters stop their timers for the 650 ms that this adds. An idle year's headers then take 5.6 GB and not 20 (*computed* from 160 bytes each).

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

None of these was built. The chosen design needs no agreement, because a timeout is safe at any moment. Only the first
round after a block is lengthened, so faulty leaders in a row gain 650 ms once. It is tied to rules 2 because a validator of
the first release would give such rounds up.

In the simulator, twelve validators 80 ms apart lost no round in 40, and the newest header stayed under 1.3 s old. Among four,
the first write took under 600 ms at four points of an idle round. With three leaders in a row killed, the newest header stayed under 4 s old (all *measured*).
Those runs became idle after 40 empty blocks. A first default of 240 stopped three older simulations, which wait for 500 or 600 empty blocks in a limited time.

**The cost** is that a strict read of an idle network waits up to 650 ms longer for a new header. A network that takes a write every five minutes never becomes idle.

## The history of quotas stays

The old versions of `troth_quotas` take 32 bytes a row, and nobody needs them for an audit. We meant to drop them under
rules 2, and found that recovery depends on them (*read*). A state sync fetches every table as of one height, from peers
whose states move on meanwhile. Without its history, a quota's row at that height is gone as soon as its member writes again,
and the fetched state could never match the root. The pages of a long answer and `AS OF` rely on the same thing.

Pruning old versions later fails in the same way, since the history trie must also be rebuilt as it was at that height.
The history can go once a state sync copies one fixed state, and queries about that table's past are refused.
