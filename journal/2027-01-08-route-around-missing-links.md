---
area: consensus
summary: Messages of every channel go through f + 1 relays where a link is missing
---

# Route around missing links

**The problem.** An independent review cut the route between two of three sites of four validators, while both still reached the third. No block was made for as long as that lasted, in 3 runs of 3.
A validator in either site read only 8 clocks, so its verification waited for ever. The third site voted to finalize and the others to nullify, so the round could never end.

**The options.**

| Option | Result |
|---|---|
| Lower the quorum of clocks to 2f + 1, and take a lower quantile for timeouts | The review measured 27 to 29 blocks a minute. Seven fast clocks could then date a block, so it is unsafe. |
| Declare a block invalid when its verification times out | Not built. Honest validators would disagree about a block. |
| A relay for each of votes, blocks and clock probes | Not built. Leases, stamps, header signatures and the rejoin check also need a quorum of peers, so it would have taken seven relays. |
| One router under all channels | Chosen. Nothing above it changed. |

**Decisions within the router.**

- *Signatures, and not pairwise keys.* They need no key exchange, and cost one signing and one verification for each relayed message. Copies from further relays are dropped before verification.
- *f + 1 relays at once, and not one that is probed.* A Byzantine relay can pass probes and drop votes. The cost is bandwidth: each validator of the third site carries 32 streams beside its own 11 (computed).
- *A nonce of the recipient's against replay.* Timestamps would have made links depend on wall clocks, and a validator with a wrong clock must still reach its peers.
- *Unsigned notices.* A false offer adds one path that does not work. Our first version stopped using the direct link at the first offer, so one liar could have diverted all traffic from a link that was only slow.
  The link is now used until the other end has been heard through a relay.
- *Notices on the channel of clock probes.* The network library disconnects at a message on an unknown channel, so a new channel for them would have needed a new peer version, and a halt during the upgrade.

**Measured.** In `scripts/check-promises lost-route --load 0.5`, twelve real servers on a crowded machine made 152, 151 and 113 blocks in the 40 s after the route was cut, in three orders of the seats. None of 31,151 requests in those periods failed, and the slowest of a client that reached all servers took 3.3 s.

**Links that failed to form.** The engine refuses a peer's calls while it dials that peer, which includes the lookup of its name. It now gets the last known addresses at once, and the lookup runs beside it.
A port that resets connections now gets the same pause as one that drops them. A port that accepts a connection and stays silent is not fixed, but the router covers it if a third validator reaches both ends.

**A test that was wrong.** `a_server_that_gains_on_the_chain_after_a_snapshot_fetches_no_other` failed with the router, which sends no envelope in that story but does draw random numbers. Without the router it failed on 5 of the seeds 90 to 101.
It switched the supply of old blocks on and off by the executed height. By our reading, blocks that came out of order let the validator jump ahead, and the test then gave it nothing for over 30 s, when it is meant to give up.
The test now rations blocks by their heights at the same pace, checks that the ration holds, and runs five seeds.

**An independent review** found that a Byzantine validator could fill the links between honest ones, in a network without any lost route. It need only fall silent towards a peer, which makes that link count as missing.
Lanes limited the number of envelopes and the bytes in the queue, but not the bytes a second. So among twelve it could have a relay send 22 MB a second ahead of all the relay's own proposals, or fetch 8 MB of old blocks a second that went out through four relays at once (both computed).
Each lane now carries 1 MiB a second in large envelopes and as much in small ones, after a burst of 8 MiB, and only envelopes of up to 4 KiB keep their priority. A message is charged before it is hashed and signed.

Forged, reflected and misdirected envelopes and false nonces did no harm. A relay can hold a message back over its origin's restart, but the engine's request ids begin at a random number, so a late request cannot get its answerer banned.
An origin that sends both directly and through relays gets each channel's quota twice, within one budget of memory.
Four real validators of release 0.1.0 were upgraded one at a time under load. With three upgraded and the link between two of those cut, they made 20 blocks in 5 s, and the old one kept its links.
In the simulator, 24 MB of writes crossed a missing link of a bare quorum in 25 s. The review also lowered the first ration of the replaced test from 64 blocks to 48, which is what the old test's 64 views held.
