---
state: fixed
---

# K11: rows that survived only in a state could not be read out

**Found by** a review of [the first fix](2027-01-06-bug-K11-a-network-could-not-start-from-its-backups.md).

**How it showed.** A mirror that stopped at a fork kept the last copy of confirmed writes, and no command could show them. Rows in `data/kept-N` took a quorum's keys and a network of copies.

**Cause.** Only a running server answered queries, and only under a recent certificate.

**Fix.** `troth disk read` finds a folder's position as `disk rebuild` does, and evaluates one `SELECT` there. It says whether a quorum vouches for that header, and whether the log has blocks that it could not reach.
The evaluator takes only verified pages. The command certifies the root with a throwaway key inside its own process, so that the verifier needs no way round its checks.

**Tests.** Those in `salvage.rs`. One loads 120,000 rows from a mirror's state into a new network.

**Starting the same network from a state alone.** The engine begins only at a final block that it holds. There were three designs.

- A made-up first block, as at the start of an epoch, would not have the hash that the header names. Mirrors would take its child for a fork.
- A real empty child of the header needs a finalization, and so a round of signatures between the operators.
- Saving a block with each state changes the store's format, and does not help a mirror, which gets no finalizations.

The second was built, as `disk rebuild --signatures DIR`. The child follows from the header alone, so every operator signs the same one, and the files can travel by any means. It is an ordinary block, so no rule or format changes, and mirrors and clients that stand at the state follow it.
`a_backup_without_any_block_will_do` now restarts four validators from a mirror's state. The cost is that most operators run the command twice.
A state at the very last block of an epoch can have no such child, and needs the certificate that ends the epoch.
