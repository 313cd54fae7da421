---
state: fixed
---

# K17: a mirror did not stop at a fork, and erased the first history

**How it showed.** An independent tester of the operator's tools started a network again from a backup, beside a mirror that held five later rows. Once the second history passed the mirror's height,
the mirror fetched a snapshot, deleted the only copy of those rows, and called itself ready. `docs/restoring.md` said that it stops.

**Cause.** A block with another parent, and a state with another root, both counted as damage, which a state sync mends. Nothing asked whether the peers' history contains the state that is replaced.

**The fix.** Only final blocks are executed, so the block that a state's header names is final even if its execution went wrong. If a certified header names another block at that height, the chain has forked.
That is the new `Error::Fork`, which ends the process. It is checked in three places:

- A running mirror checks each block's parent. It saves what it has executed before it stops.
- A mirror that starts checks the header that its upstreams prove at its height.
- Every plan of a state sync that replaces a readable state checks it, for validators too. That covers a damaged segment, trimmed blocks, a lost log, and a snapshot in place of a long replay.
  The client that made the plan asks. While the chain moves, the answer is then from the plan's history. While it stands still, a peer that has kept the first history could pass the check, which is [Y9](2027-01-06-bug-Y9-the-first-history-vouched-for-the-second.md).
  A mirror also checks a stored plan, and no longer takes a snapshot that is older than its state.

**Why it is safe.** It only refuses state syncs. A liar cannot cause that without a quorum's certificate for another history.

**Tests.** The tests of `troth: forks` fail without the fix.

**Cost.** One more query in a state sync, and a snapshot in place of a replay first opens the old state. After a second history has begun, a server with newer data no longer mends itself. Its operator must move `data` away, as the recipe always said.

**What is not covered.** A state whose journal is too damaged to be opened names no block, so it is set aside ([Y8](2027-01-06-bug-Y8-an-unreadable-state-was-deleted.md)). No command reads rows from a mirror's state alone, which is the known issue K11.
A validator's blocks after its saved state were not checked, which is [Y15](2027-01-07-bug-Y15-a-fork-above-the-saved-state-went-unnoticed.md).

**Review.** An independent tester found one more way to the loss. A validator that started while the volume with its state was missing planned a snapshot of the second history, and exited.
At its next start it finished that stored plan unchecked, and replaced the state. A stored plan that was made without a state is now discarded if there is one, unless that is the plan's own result.
`nor_by_a_snapshot_that_was_planned_without_that_state` fails without that. No false fork and no endless wait came from a mirror that was ahead of its only upstream, from six rounds of damage to a mirror's state,
or from a damaged log while the chain stood still, with running or restarted peers. Lying upstreams were considered only by reading the code.

**A second review.** Another tester read the discarding of a stored plan, and ran nothing of its own. It found no way for that to lose a state, or to keep a server from finishing its own snapshot.
