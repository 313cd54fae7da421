---
state: fixed
---

# K5, R4: with f dead, a server that needed a state stopped the chain

**How it showed.** One server of four was dead and another lost its state. It waited for ever for a new block, which needed its own vote (K5). A server that had been away for longer than
trimmed logs last never even noticed that it needed a state, if the chain stood still (R4).

**Cause.** A state sync began only at a block dated after its start, and took no header over 10 s old. The executor looked for missing blocks only when a new one became final.

## The fix

- After 20 s without a new block, a validator takes the highest anchor among the offers of f + 1 validators. It takes rows under headers of any age,
  and does not ask for the time, which restarted peers cannot give (`Limits::undated` in the client).
- Neither that nor an ordinary state sync goes below the validator's own saved state.
- A server that is far behind looks once a second, and counts the time in which a quorum is in reach.

It rests on two other fixes. A state that is older than the log is brought up from that log (K1), and restarted peers serve validators (S5).

## Why it is safe

1. **The state is a true one.** Its header is certified, its block has a finalization, and the rows must make its root. Only its age is in doubt.
2. **An old state does not let a server vote twice.** Waiting for a new block used to put the snapshot after every lost vote, and a prototype without that wait forked the chain.
   Now the [record of votes](2027-01-05-bug-K3-restored-servers-voted-twice.md) decides, whatever the state is: a server with no record waits for 2f + 1 peers that vote.
3. **Nothing newer is erased.** A state that can be opened is replaced only by one of at least its height, and a sound log is kept. A damaged log is set aside, not deleted.
4. **No client gets an old answer,** since answering still takes a certified header that is dated after the start.
5. **Liars cannot choose an old height,** since one of f + 1 offers is honest and the highest is taken.

## Tests

`troth: standstill` has the lost state, with and without a restart of the peers, and the refusal of an older state. The simulation has
`replay::a_server_that_was_away_for_longer_than_the_logs_last` and `restores::an_empty_disk_that_takes_an_old_snapshot_joins_no_fork`.

A server that has lost its votes as well gets back by [the fix of K4](2027-01-06-bug-K4-more-than-f-lost-disks-halted-the-chain.md).

## What it cost

A validator opens its old state once more before a state sync, to read its height.

## What is left

- A server whose log is lost or damaged waits if its own state is newer than all that are on offer. Its log says which height it needs, and [docs/halts.md](../../docs/halts.md) how to go on.

**Review.** An independent review found no fork and no lost write, but two ways for one liar to keep a state sync from ending. A liar can add its own signature to the last ones of the honest servers,
and so hold a certificate that they will not get while the chain stands still.

- *It offered that height, and supplied no rows.* A plan was never changed, so the server waited for good, as it did if all its peers restarted from lower states. Now, if rows all but stop for 5 s and at most f peers
  offer the planned height, it takes the lowest offer but f. That is no lower than some honest offer, and never below the state that it replaces, which the plan records. What was fetched is lost.
  The test is `troth: standstill::a_liar_that_offers_the_highest_state_and_withholds_it_is_passed_over`.
- *It answered one query under that header.* The client then refused every honest peer as behind. With `Limits::undated` it now keeps no floor (`accepting::a_client_that_takes_headers_of_any_date_keeps_no_floor`).

The server also said that a damaged log "may be deleted", although on a standing chain it may hold the last copy of a final block. It now says to wait until writes commit.
A state that cannot be opened sets no bound. That erases nothing readable, since the log is kept and is executed again (read only). The script of R2 passed on real servers.

## A server that was only a little behind

A storm of lost disks found another halt. The only two whole servers had each recovered by a state sync, so their logs began at heights 19 and 24. The other two went back to height 0.
They waited for ever for blocks that nobody had, since a server gave up on blocks only if it was over 256 behind, and the chain could not get that far without them.

Now a server that has not caught up since its start also gives up if it lacks any final block, and none has come for 30 s in which a quorum was in reach. It then fetches a state as above, so the same argument for safety holds.
The test is `lost_disks::a_server_that_is_a_little_behind_peers_that_began_from_snapshots_asks_for_one_too`. Storms of lost disks now answer that request with a snapshot, as a real server's host does.

The cost is a needless state sync where peers take over 30 s to supply one block. A server that is already answering is left alone, since faulty peers could otherwise make a voter stop by delaying a fetch.
If such a server was cut off while all its peers took snapshots, and the chain then waits for it, we expected it to need a restart. That guess was wrong.

**Review.** An independent tester froze one of seven real servers while four others took snapshots, and then killed the last two. The frozen one recovered by itself in under two minutes.
A vote needs only the parent block, so its votes move the chain on with empty blocks until it is far behind. The test is `lost_disks::so_does_one_that_has_not_restarted`. With a restart in place of the freeze, it took 59 s.
The storms had become less strict, since they let any server ask for a snapshot. They now fail if a running honest peer has the block that it gave up on.
No way was found to replace a saved state by an older one.

## A state that is newer than every offer

The server could keep its state in `data/kept-N` and take a lower one, as the recipe does by hand. That was not built. The recipe holds only if f + 1 honest validators have intact disks, and a newer state may be the one sign that they have not.
`standstill::a_state_is_not_replaced_by_an_older_one` pins the refusal, and `a_validator_without_its_log_returns_although_its_state_is_the_newest` is expected to fail.

Another way is to hand the certificate that was saved with the state to the peers, whose logs have its block. They could then offer that height. But the test that pins the refusal has the same peers, and asserts that no state is fetched.
A peer also keeps only its last 64 uncertified states, so this would help only sometimes. It was not built either.
