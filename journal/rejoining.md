# Rejoining: an old, empty or damaged disk

## Two problems

The engine's only memory of its votes is its journal. In the trials behind [engine.md](engine.md), a server restored from a
copy signed twice for one round in 4 runs of 5. And a server with no state cannot replay its way back, since the first state
is not in the log and the log may be trimmed.

## Votes: a gate, opened on evidence

Before the engine starts, the server reads its journal, and asks its peers for their highest certificate (view M) and the
newest thing that they saw it sign. If that is newer than its journal, or it has a snapshot and no journal, it neither votes
nor proposes through M + 2. Otherwise it votes from M on. Silence on *every* start was tried first, and stopped the chain for
good when all 12 restarted.

This differs from the trial, mostly for reasons that [the simulation](simulation.md) found.

- **The gate is settled before the engine starts.** Opening it later made the engine send a vote that it had not journalled.
- **The decision is saved.** After the next restart, the peers may have forgotten the vote that was its ground.
- **A round's second vote is newer than its first.** A disk can be from between the two.
- **A journal with no vote is not proof of a loss.** The server may never have voted, or the engine may have pruned its votes.
- **It waits for min(2f + 1, n - 1 - f) peers:** 7 of 11, but 2 of 3 with four servers. Waiting for all 3 would let one dead
  server keep a restarted one out. 2f peers suffice when the forgetful server is itself counted among the f faults.

**Not covered.**

- An old disk, when none of the answering peers saw any of the lost votes, or still remembers one after its own restart. The
  server may then sign twice in view M or later, and counts as one of the f faulty.
- Two copies of one server running at once. That is a faulty server.
- A silent server counts as down. With 3 dead, a fourth that loses its disk stops the chain until one of the 3 returns.
- Once the gate opens, a server that is still behind may cast the first of a round's two votes, which claims nothing about
  the state. It casts the final vote only for a block that it has executed.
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
server far behind again, for ever.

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

A damaged log is moved to `data/damaged`, in place of the last one, and the server goes on as one whose log is lost. That happens
only once its peers have proven a new state. Until then nothing on the disk changes, so a wrong diagnosis destroys nothing.

**fjall** says only `Poisoned` after a compaction has failed, and would after every start. The store then reads all its entries:
an unreadable one means damage.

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
