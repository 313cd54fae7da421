---
area: recovery
summary: One state machine without I/O now makes the decisions of a validator's start, and returns effects.
---

# Rejoining as a state machine

The loop that asked the peers at a start made its decisions between sends, syncs and log lines, and the veto's keeper made others beside its file. A third rule was about to join those two.

[Rejoining](../crates/node/src/consensus/double_sign/rejoining.rs) now takes ticks and answers, with the time and the randomness as arguments, and returns effects in order. It holds the rejoin check, the nonce, the veto's verdict and every timer. `rejoin.rs` carries the effects out, and answers peers.
The machine draws its random numbers and sends its messages in the old order, and no existing story or seed was changed.

Three parts stay outside it. The recovery votes and the lease run beside the engine, after the machine has ended. The server's vote record decides what a disk shows, which takes the file system.

No guard was deleted. Each one that was read has a case in [the restart rule's entry](2027-01-09-the-restart-rule.md) or in the veto's, and they were not taken out one at a time to see whether the tests still need them.
