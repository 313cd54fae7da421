---
area: recovery
summary: Validators compare their positions before they talk, and why a voting one keeps its own replay
---

# Keeping two histories apart

DC1, DG1, DM2, DM3, O9 and O14 have one root. A second history has the keys of the first, so the first one's finalizations, proofs and vote records stay valid, and they are all *ahead*. Every part of a server prefers what is ahead.
Each earlier guard asked a running chain over HTTP, or looked at the saved state alone. So each failed after a power cut, when no chain runs, no port is open yet, and the second history may be only in the logs.

The rule now is that whatever comes from outside a folder's state and log must agree with the position to which those lead, and that this test needs no running chain.

| What is left of the first history | What it is compared with |
|---|---|
| A peer's data | Both validators' positions, before any other message passes between them |
| A proof of an epoch | The header that the state and the whole log reach. A server without data takes that of over f validators |
| The vote record | The first blocks that are made after the start |

## Options for peers

| Option | Verdict |
|---|---|
| A number for the history in every signature | It alone would stop a Byzantine replay. But clients verify the headers' signatures, so it changes the protocol and saved answers. Operators who each give their word alone would also have to agree on the number. |
| End the epoch as a second history begins | That gives the engine a new namespace. It changes what a block does, so networks under rules 2 could not have it. |
| Repeat the check over HTTP until enough peers answer | A validator whose peers' ports for clients are closed, full or misaddressed could then not vote at all. |
| Hold back in the exchange that each start has | Certificates also leave through the certifier, and across epochs as help for laggards. Each part would need a guard. |
| A handshake below all channels | Chosen. It is one place, and the node does not know of it. |

The probes travel under an epoch's tag that no network reaches, since earlier releases ignore that, and would ban a peer for a new channel.

The gate works in both directions. A running validator cannot see that its peer has restarted from another disk, so it is the one that starts that must keep quiet.
It also stays shut until as many peers have agreed as a start must hear anyway. A validator from before the fork agrees with both sides, and would otherwise carry a finalization from one to the other.

The first design compared the newest blocks of the two logs by height. But the void blocks after the end of an epoch share their heights with the next epoch's, so two sound validators would have seen a fork. Blocks are now compared only within one epoch.

**Cost.** A link carries messages one round trip and up to 50 ms later. Among peers of an earlier release, or with too few direct links, a start takes 2 s longer. Each message takes a read lock and a lookup, which was not measured.

**What stays.** The check over HTTP still runs first, since it keeps a validator of the first history from clients and from peers of earlier releases. A Byzantine validator can still replay a finalization.

**Review.** An independent review found no false conflict within one history. It pointed out that a validator from before the fork, or of an earlier release, can still be a bridge, if it hears the first history before the others start.
Asking settled peers again would come too late, since such a validator passes a finalization on before it has the block. That stays listed under DC1.

## Why a voting validator keeps its own replay

Rebuilding, reading a disk and following share `BlockLog::replay`. The plan was for a voting validator to call that too, before its engine starts. It does not, for three reasons that were found by reading the code.

1. **Its replay cannot be separated from certification.** It signs each header, and keeps the last 64 states until a quorum has signed one. After a power cut on all, the logs end at different heights, and a state that was saved with a later certificate is offered to peers only when the replay passes that header. A replay in advance would pass it with no certifier running.
2. **It may save no state above the highest certificate,** so that a block which divides the executors is met again. `BlockLog::replay` saves whenever memory is short, which is safe only on a copy, or below a proven end of an epoch.
3. **The loop would remain.** The engine delivers the blocks after its own cursor in any case, so only the eight lines of `replay_acknowledged` would go. The log would be opened twice at every start.

All three callers do share `Replica::execute`, which has the one test that a block continues the state. They differ on purpose in what a failure means. In a copy, it ends the readable log. From an upstream, it is a fork.
In a validator's own log it may be a state and a log from different copies, so a state sync decides, and that stops at a fork.
