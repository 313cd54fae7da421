---
state: fixed
---

# FR1: a validator from before the fork carried the first history past the handshake

**Found by** an independent review of the handshake, on real processes.

**How it showed.** Of seven validators, one of each history and one from before the fork started 15 s ahead of the rest. The first history's blocks reached the log of the second's validator, and the chain stood still.

**Cause.** The gate opened 2 s after one peer had agreed, and that peer was never asked again.

**Fix.** A start that has met another history waits up to 60 s for enough peers, and keeps asking all of them meanwhile. Without a limit, one liar could keep out any validator that needs a relay.

**Test.** `beside_another_history_one_peer_from_before_the_fork_does_not_open_the_gate`.

**Cost.** A liar can delay such a validator's start by a minute. A bridge that the handshake cannot see is still listed under DC1.
