---
state: fixed
---

# K13: a server that held the whole chain said that no round had ended

**How it showed.** An independent tester of the operator's tools set one server of four up anew. It replayed and saved the chain, but could not vote yet. Then the other three folders were replaced too.
They took themselves for a new network, and a client got a verified answer without a confirmed row, in 3 runs of 3. Nobody lied, and no `troth disk` command was run.

**Cause.** A server without a record of votes takes itself for new if no peer shows it that a round has ended. A peer's answer came only from its engine and that engine's journal.
What it had followed before its engine started, or had got with a snapshot, was in no answer. After a restart it did not count its own block log either.

## The fix

A start takes the newest finalization of the journal, the snapshot's anchor and the block log. An answer shows the newest among that, the one that the server has followed since, and the engine's (`consensus/rejoin.rs`).

## Why it is safe

An answer only gains a true certificate, which the asker verifies and which any peer could have shown. Whether a server says that it votes, and the highest view from which M is taken, still come from the engine alone.
So [the bound on lost votes](2027-01-05-bug-K3-restored-servers-voted-twice.md) is unchanged. A saved state above height 0 is a snapshot, which has an anchor, or its block is in the log, below a finalization.

## Test

`simulation/lost_disks::new_folders_start_no_second_chain`, with and without a restart of the follower. It fails without the fix. In the tester's case the servers now wait.

## What it cost

One read of the block log, at the start of a server that has only followed. No format changed.

## Wrong guesses

Feeding those certificates to the witness would be shorter. But its highest view also decides whether the server says that it votes, and what it may second.

**Review.** An independent tester reran the first case on the landed build: all four servers wait and no client gets an answer, in 2 runs of 2. After `troth disk vouch --despite-lost-votes` on all,
the chain went on from the follower's blocks, with the confirmed row. Nothing was found. A follower that is stopped halfway through its replay was not tried.
