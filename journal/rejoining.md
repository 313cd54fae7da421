---
area: recovery
summary: A snapshot is a query, and a gate keeps a server with an old disk from voting twice
---

# Rejoining: an old, empty or damaged disk

## Two problems

The engine's only memory of its votes is its journal. In the trials behind [engine.md](engine.md), a server restored from a
copy signed twice for one round in 4 runs of 5. And a server with no state cannot replay its way back, since the first state
is not in the log and the log may be trimmed.

## Votes: catch up, let the chain pass, and only then start the engine

(A server [now notices](bugs/2027-01-05-bug-K3-restored-servers-voted-twice.md) every restore but that of a whole disk, and then waits longer. These rules remain for the rest.)

A server cannot know that its disk is old, so every start is the same. With no engine running, and so unable to sign, it asks
its peers ten times a second for their highest certificates and the newest thing that they saw it sign. It hands their newest
final certificate to the block log, and so follows and executes the chain. Let M be the highest view in each peer's first
answer. It cannot have voted after M + 2. The engine starts when all of these hold:

1. min(2f + 1, n - 1 - f) peers have answered within the last second: 7 of 11, or 2 of 3.
2. It has executed all that their first answers showed to be final, and is within 4 views of the newest final block.
3. The chain has passed M + 2 without it. Then no lost vote matters, whether or not anybody saw it.
   Or the chain has stood still for `silence_timeout_ms` (2 s), or every peer has answered and f of them are not voting either.

A chain that stands still may be waiting for this very server, so then evidence decides. If any peer showed it a vote newer
than its journal, or it has a snapshot and no journal, it neither votes nor proposes through M + 2. Otherwise it votes from the
highest view on. Peers keep that evidence across their restarts: certificates are in their journals, and a vote whose round is
still open after 200 to 400 ms is saved by a task of its own, for which no vote waits.

| Option | Outcome |
|---|---|
| Silence through M + 2 on every start | stopped the chain for good when all 12 restarted |
| Evidence alone, from the first 7 answers | voted while behind; voted twice in 1 storm of 4,000; 55 of 914 rollbacks had too few witnesses |
| Open the gate once caught up, with the engine running | the engine sent a vote that it had not journalled |
| Journal each peer's vote as it arrives (reasoned) | more syncs in every round, and still nothing for a vote that reached nobody |
| **Wait for the chain, and fall back on evidence** | chosen |

**What it costs.** Seconds from a restart to a confirmed write, with 12 simulated servers, in three seeds each:

| Dead | Restarted | Evidence alone | Now |
|---|---|---|---|
| 0 | 12 | 0.9 to 1.7 | 1.0 to 1.8 |
| 0 | 4 | 0.4 to 0.6 | 0.6 to 1.7 |
| 1 | 11 | 1.9 to 2.4 | 2.9 to 5.1 |
| 3 | 1 | 0.4 to 1.7 | 2.5 to 3.1 |

Some details, mostly for reasons that [the simulation](simulation.md) found:

- **The decision is saved.** After the next restart, the peer that gave its ground may be out of reach.
- **A round's second vote is newer than its first.** A disk can be from between the two.
- **A journal with no vote is not proof of a loss.** The server may never have voted, or the engine may have pruned its votes.
- **Two answers of three must do.** Waiting for all would let one dead server keep a restarted one out. 2f peers suffice when the
  forgetful server is itself counted among the f faults.
- **A liar cannot keep it out.** Only signatures count, and each peer's first answer can raise M but once.

**Not covered.**

- An old disk, when the chain stands still (or seems to, for 2 s) *and* no honest peer that answers holds a lost vote. That takes a vote
  that reached none of them, or only within 400 ms and a sync of their crash, or while they were rounds behind or not voting.
  The server may then sign twice in the rounds M to M + 2, and counts as one of the f faulty. To all who answer, it looks
  like a sound server that the chain needs, and silencing those stops the chain for good.
- Two copies of one server running at once. That is a faulty server.
- A waiting or silent server counts as down. With 3 dead, a fourth that loses its disk stops the chain until one of the 3 returns.
  (It [now helps](bugs/2027-01-06-bug-K4-more-than-f-lost-disks-halted-the-chain.md) to end the rounds that it sits out.)
- "Caught up" is as far as the peers that answer can show. And it is a rule for starts: a running server that falls behind may
  cast the first of a round's two votes, which claims nothing about the state, or give the round up. It casts the final vote only
  for a block that it has executed.
- The argument for M + 2 is an argument, not a proof. It assumes one epoch and rotating leaders.

## State: a snapshot is a query

| Option | Why not (reasoned, not built) |
|---|---|
| Copy pages from a state that peers pin | all peers must pin the same height, for as long as the slowest download, holding back compaction; every index travels; a new protocol and a new verifier |
| Copy the store's files | nothing can be checked until the end, and only one peer can serve |
| **Ask for every version of every row, as of one height** | chosen |

The history already keeps the past, so any peer can prove any piece at any later time with the code that serves phones. The
fetching server is a light client: lying and vanishing peers, retries and proofs need nothing new. Each row travels once,
in parts from several peers, into files that survive an interruption. The bulk loader builds the indexes, and the root must
equal the certified header's. The log then starts from that header's certificate.

**Measured once,** on 12 machines of 4 cores in three sites 80 ms apart, with 8.2M rows and 4,800 rows a second being written:
an empty server fetched the rows in about 14 s, had built its indexes after 37 s, and answered after **52 s**. The p99 of 5,000
queries a second to the other servers, 50 ms away, was 82 ms before and 139 ms meanwhile.

**What it costs.** One damaged page means fetching the whole state; mending the page alone is not built. A server that has
taken a snapshot no longer has the blocks before it, though it has every row, version, receipt and header.

**When.** If the state or the log is missing, or either is damaged, or they do not match; or if the server is over 256 blocks behind and
no peer supplies the next block for 30 s. Distance alone is not the test: a large snapshot takes long enough to leave a
server far behind again, for ever. But [a replay that would be slower](replay.md) gives way to one snapshot.

**Not covered** (reasoned, not tried).

- A snapshot needs a new block. So if f servers are dead, one that needs a snapshot stops the chain until one of them returns.
  That includes a server that is merely behind its peers' trimmed logs.
- A lying peer can slow a snapshot with valid but tiny pieces.

## Damage, or a disk that fails?

Damage calls for a snapshot. A full or failing disk calls for a stop, with one error and exit code 1. Neither library says which it was.

**The engine** panics with a sentence. Wrapping its two archives would give typed errors for them alone: the recent blocks, the
votes and the saved height are in files that it keeps to itself, and one sentence about them drops the cause. So the server writes
and syncs 1 MiB beside the log. If that fails, or the sentence names an error of the system, it is the disk. If the sentence is
about a read, it is damage. Anything else stops the server. The tests damage the head and the body of each kind of file.
(This was [later replaced](2027-01-05-disk-errors-are-caught-below-the-engine.md) by typed errors.)

A damaged log is moved to `data/damaged`, in place of the last one, and the server goes on as one whose log is lost. That happens
only once its peers have proven a new state. Until then nothing on the disk changes, so a wrong diagnosis destroys nothing.

**fjall** says only `Poisoned` after a compaction has failed, and would after every start. The store then reads all its entries:
an unreadable one means damage. (Since [fjall went](compaction.md), a failed merge gives its own cause.)

**A race hid the reason.** `from_damaged_pages` timed out once in about 35 runs. An executor that meets damage drops its block's
acknowledgement, which ends the log. If the server heard of that first, it stopped with "the block log ended", and mended nothing.
That came in none of 234 runs with two cores each, nor in 2,500 bare starts, but in 1 of 267 with four runs to two cores. Now a part
that ends without a reason waits 5 s for another's. The test then passed 205 such runs of 205, and with the executor held up on purpose.

**Not covered.**

- The engine drops some damage without a word, as a torn write. For votes, that is an old disk, with the limits above.
- A server whose state is sound and whose log is not still fetches every row. Starting the log from its own state would need that
  block from a peer, which may have trimmed it, and a second way for the gate to learn of a loss.
- If every server's state is ahead of its log, which takes disks that lie about syncs, none can give a snapshot. Each says so
  every 15 s, and changes nothing. The mend is to put back copies of `data`.
- Nothing looks for damage in what is never read.
- The test of a full disk is a limit on the size of files. No test makes a sync alone fail.

## A test that waited for chance

`a_damaged_block_is_mended_when_a_peer_asks_for_it` failed once. It restarted a peer until that happened to ask the damaged server, which
the engine decides by lot: 20 of 44 restarts did (*measured*), and twelve misses in a row are likely in 1 run of 100 to 1,000 (*computed*).
That run's server log was not kept, so this cause is not proven. Now the other peers are paused, so the first ask must meet the damage. An
independent review found that weaker, since the chain then stands still. So a second test meets the damage through a mirror's request while
the server votes, and another review found the pair as strict.
