---
area: governance
summary: Execution ends an epoch and a fresh engine starts the next; takeovers go on the chain; a closing block upgrades the first release
---

# An epoch ends at an executed header, and the next starts a fresh engine

## The problem

A network could not replace a server's key, add a validator, or leave rules 1. A voter reads no state, so it cannot know which block is an epoch's last, and the engine's own support for epochs needs that.
A design review had tried the way below as a prototype on the first release, with three shortcuts: all proofs rode behind each certificate, stamps named no epoch, and the vote record's epoch shared bits with takeovers. It also closed all connections at each boundary.
[docs/epochs.md](../docs/consensus.md#epochs) describes the result.

## Decisions

**All of an epoch's parts restart, on the same connections.** The review proposed to keep stamps, probes and gossip outside the epoch. Each of those is built for one committee, and the router numbers its peers.
Tagging every message and restarting everything needs one mechanism, and only the clock samples are carried over. The cost is that readings in flight at the boundary are refused, and asked for again.
The server waits until every task of the old epoch has ended, so no old voter can lower the vote record.

**The two empty views stay in every epoch.** The review would drop them after epoch 0. Keeping them leaves the argument for a server without a record unchanged, so a newcomer's folder can be copied to its machine.
With them the same twelve pause for 0.58 to 0.67 s, against the prototype's median of 0.675 s without them (measured in the simulator, three seeds, though on different code).
Beside three dead servers the pause is 3.7 s against the prototype's median of 2.9 s. The quorum then needs every newcomer, and a newcomer waits 2 s on a chain that stands still.

**Takeovers go on the chain.** Carrying the peers' files over is not enough once the committee changes: of 8 holders among 11 peers, 3 may leave and 3 lie, and an old folder hears only 7.
Announcing again in each epoch would make every server that was ever copied sit out each start, and that is every server of a real founding. The peers' files still serve an unchanged committee, which the upgrade needs.
A first version also put a folder in doubt if the epoch had ended before the view of its takeover. That was needless, since the quorums intersect, and it could have halted an upgrade just after vouching.

**The founding committee is stored by block 1,** and not by the genesis. The closing block has to store it anyway, and the genesis state stays independent of the servers' keys.

**New rules apply from an epoch's first block,** and not from the last of the epoch before. A server that lacks them can then still compute and save the last header.

**`ADD SERVER` has no address.** A candidate must announce itself before it can be added, so an address in the proposal would only be a second source that could be wrong.

## Wrong guesses

- Announcements first left receipts, as other transactions do. The golden tests failed at once, since four vouched servers added four receipts that no member had sent. They now leave none, and name the row's last date so that they cannot be replayed.
- The first storms of changes had 9 of 20 seeds stall. Their newcomers started cold and their leavers stopped at once, so nobody had the blocks of two epochs before. Real newcomers are mirrors that have caught up, and the storms now model that.
- Two of 200 further storms then stalled for a minute. Their slowest machine was still executing the relayed approvals of 45 members, which took the others 4 to 40 s at the storms' speeds. Those networks now have four members.
- An engine trims only its own log, so each epoch would have left a day's blocks behind. Logs before the last two epochs are deleted.
- An independent review found three more. A pause of 10 s alone let a faulty validator add 17 MB a day to every disk (computed), so validators now earn one announcement an hour. Each candidate had a member's share of the mempool, which leaders would log in vain.
  And a takeover that was committed just after a boundary counted for a folder that started from a later snapshot, although an earlier folder enters the epoch without it.

## The upgrade from the first release

`golden/check_upgrade.py`, with a release build of ca92e14 and an optimised test build of this change, on loopback on a heavily loaded machine. One run each (measured).

| Way | Longest gap between confirmed writes, 4 servers | 12 servers |
|---|--:|--:|
| SIGTERM | 1.6 s | 2.6 s |
| SIGKILL | 2.5 s | 3.5 s |
| One server every 4 s | 8.7 s | 24.2 s |
| SIGTERM, then one server from a backup of before the upgrade | 1.6 s | 2.8 s |

No confirmed write was lost, the rejected transaction stayed rejected, and the old program was refused as a client and as a server.
