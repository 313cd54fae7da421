---
area: consensus
summary: The proposals of up to f leaders are dropped at once; shuffled leaders and shorter timeouts did less
---

# Pass over leaders that keep losing their rounds

## The problem

The engine skips a leader that is silent. One that shows each half of the servers another block costs a whole timeout. Before
[blocks were ordered first](2027-01-05-order-first.md), an independent review found that three such leaders stopped the chain 70% of the time. Afterwards, three in a row still gave a write p99 of
5.3 s at 5,000 rows a second and 100 µs a row, against a target of 4.

About 3.2 s of that is three timeouts. Most of the rest is the execution of what has piled up meanwhile: a full block takes the ninth machine about 1.5 s in a slow spell
(both *computed*). The same three leaders gave 3.3 and 3.5 s if honest ones led between them. So it is the length of the gap that counts.

## Options (measured in simulated time)

```sh
cargo run -p troth-lab --example write_load -- --faulty equivocating --adjacent --seed 1
```

| Design | Write p99 in s, by seed | Verdict |
|---|---|---|
| Timeouts of 750 ms for the leader and 1,000 for the round | 5.3, 5.7, 5.7, 7.1, 5.6 | before |
| Timeouts of 600 and 750 | 4.4, 4.1 | misses |
| Timeouts of 500 and 700 | 4.5, 4.1 | misses |
| Blocks of 1 MiB, so that the oldest writes end sooner | 4% failed in both | worse |
| An elector that shuffles the leaders for each cycle | 4.3, 4.2, 5.2, 7.0, 3.8 | We expected this to win. But the three still meet about once a minute, which is enough to set the p99 |
| Shuffled, and a round of 850 ms (seeds 3 to 5) | 4.2, 6.2, 3.0 | misses |
| Shuffled, and timeouts of 600 and 750 | 3.5, 3.6, 3.4, 5.0, 3.0 | Honest leaders pay: at 150 µs a row, 0.3 to 0.4% of writes failed where none had |
| **Drop the proposals of leaders that keep losing** | **3.0, 3.3, 3.3, 2.9, 3.3** | chosen |
| That, and shuffled (seeds 3 to 5) | 3.1, 2.9, 3.1 | too little for a second mechanism |

An elector that goes by reputation was not tried. The engine requires a pure function of the round, so that must wait for epochs.

## The design

A server [declines to verify](../crates/node/src/consensus/pacemaker/leader_skip.rs) the proposal of a leader that has lost two turns in a row. The engine treats that as a timeout, so the round ends in one round trip.
The leader's votes and signatures still count. It gets a trial in one turn of four, and one final block clears its record. If more than f leaders keep losing, the network is at fault, and none is passed over.

The engine's documentation keeps that answer for cases such as a shutdown. We read its source, at the pinned version: the answer only fires the round's timeout, which is safe at any moment.
**Read it again when the engine is upgraded.**

| With the chosen design, at the same load | Write p99 in s |
|---|---|
| No faulty server | 2.1, 2.7, as before |
| Three equivocating leaders that are not neighbours | 3.1, 3.2 |
| Three dead | 3.9, 4.2 |
| Three in a row that show their blocks to one half, and sign no header | 3.9, 3.5, 4.7, 4.6, 4.6. As with three dead, the slowest honest machine sets the pace |

No write failed in those runs.

## What is left

A leader that votes but proposes late, or never, costs 750 ms in each turn. Three in a row gave a write p99 of **5.2 and 4.3 s** (measured with a temporary traitor).
Three that behave for a turn and then strike together cost 3.2 s again. Only shorter timeouts bound that, and an operator whose links allow it can set them.

Testing this showed that the simulation's stalling traitor had never stalled. It withheld the messages that a server needs in order to start voting, and so passed for dead. It now sends those.
