---
state: fixed
---

# N2, O15: a newcomer that moved was cut off for good

**Found by** independent tests of epochs and of the operator's tools.

**How it showed.** After "Adding a server" and "Moving a server", the validator had no link and no header after 200 s.

**Cause.** A newcomer's `peers` is empty, and founders announce no address. So it could dial nobody, the others dialled its old address, and an announcement takes a link.

**Fix.** Validators exchange signed addresses over HTTP (`roster/gossip.rs`, `roster/hints.rs`). A founder signs its own entry in `peers`, which serves only those who know no address for it.
Sending the announcement over HTTP would have been less code, but it takes a block, and the chain may be waiting for the mover.

**Test.** `finding_peers::a_newcomer_that_moves_finds_the_founders`, whose second move is made while the chain needs the mover.

**Cost.** One new route. Nothing new is stored. Founders that run an earlier release do not answer it.
