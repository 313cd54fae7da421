---
state: fixed
---

# ST1: a paused validator kept its old state, and let the crowd in, while it replayed

**Found by** the reference run on twelve machines, in which the paused validator never caught up, and then by an independent test of the system's limits. KN32 is the same bug.

**How it showed.** After a pause under writes, a validator held up to 498 MB too much and evicted its live tails. A killed one took 60 s to catch up under the same load.

**Causes.** A server hears only of new certificates, so it publishes none of the states that it computes from missed blocks.

1. The state from before the pause stayed, with every node that the replay replaced. A state that served peers after a restart did so for 256 blocks, and a mirror's did too.
2. The lag went by that state's header, so it grew however fast the replay was. After 20 s the server concluded that holding back the crowd gained nothing, and let it in for 40 s, then 80, and so on. A restarted server has no such header, which explains the difference.
3. The id of every replayed transaction was kept for waiters, and so was that vector's capacity.
4. `States::passed` held a state while it waited for the next.

**Fix.** `States::note_replayed` frees the last published state, by the rule in `states/replay.rs`, for validators and mirrors alike. The lag then goes by the replay's position. Only awaited ids are kept.

**Tests.** The simulations in `catching_up`, and `a_replay_keeps_only_the_awaited_ids_and_no_room_for_more`.
Four real validators with 110 MB of tails took 15,000 rows while one was paused. Its peak exceeded its peers' by 146 MB before the fix, and by 31 after. Each is one run on a crowded machine, the second of an unoptimised build.

**Cost.** A client that accepts old answers gets none from such a server's own state. If the blocks up to the newest certificate are then lost everywhere, that server can no longer offer the older state, to its peers or as the last known state, and a restart does not bring it back. That is new, and is open as SK5.

**Wrong guess.** We first meant to treat the server as if it had just started. It would then have taken no writes, passed nothing on to its peers, shown no height, and held back the crowd with no bound. So `has_answered` now says what the presence of a state used to say.

**Not shown.** No run on separate machines has had this fix.
