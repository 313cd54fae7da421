---
state: fixed
---

# S5: peers that had restarted served no repair and no state sync

**How it showed.** One server of four was down, the others crashed, and one of those had a damaged segment. Its peers held the rows, but refused it for ever with
"this server has not caught up since it started". Catching up took a certificate, and so the signature of the very server that was being repaired.

**Cause.** Certificates were on no disk, and validators were served only from the state that clients get.

## The fix

- A save writes the header's certificate into the superblock, in the same atomic write as the root.
- A server that has not caught up serves validators from its newest certified state, which at first is the saved one. It names them the newest anchor at or below that state,
  and repeats the certificate to its peers.
- That is not enough for a repair, since the peers may have saved before the damaged segment last changed. After 3 s without a certificate for its saved height,
  a repair asks each peer in turn for the rows under an uncertified header (`POST /v1/repair`).

## Why it is safe

1. **Clients get what they got before.** Only a request with a validator's credential is served from the old state. A certificate from the server's own disk never counts as catching up,
   whatever its date. A faulty validator may pass an old reply on, but it could have kept one anyway, and clients judge its age.
2. **The saved certificate is checked** like one from a peer. It opens the window and permits saves only as far as it did before the restart.
3. **Uncertified rows are used only if they rebuild the segment's seal,** which the server saved itself and which is under its root. A liar costs one bounded wait in each round, and 16 MiB and a reply of memory.
4. **An old anchor does no harm,** since the server that fetches a state decides which heights it takes.

## Tests

`simulation/saving::a_restarted_server_with_no_quorum_serves_a_state_sync_but_no_client`, and `troth: segment_repair::a_repair_needs_no_peer_that_has_caught_up`.

## What it cost

- The superblock's note gains the certificate at its end. Old stores open, but an old binary takes a new store for damaged.

**Review.** An independent review found that a liar could still keep a repair from ending. If it alone had a certificate for the saved height, one answer made the repair stop asking for uncertified rows.
Empty pages or silence then sent the server for a state sync, which no honest peer could serve. The two ways of asking now run side by side, and a repair is given up for those reasons,
or for too many segments, only once peers prove a new block. So on a standing chain even a badly damaged file is repaired segment by segment, which is slower than a state sync.
The test is `troth: segment_repair::a_liar_that_alone_has_a_certificate_cannot_end_a_repair`.

Forged rows were tried against every damaged segment of the `differential` test, which keeps that check. None was taken, and none caused a panic.

## States that had no certificate

The first fix left four kinds of state without a certificate: the network's first, one from a state sync, one from the middle of a long replay, and any whose certificate was over 3,500 bytes.
A server that restarted from one offered no state, and with more than f empty disks the chain then waited for good. An independent review of K4's fix met that in eight storms.

A state does not need its *own* certificate. With that of any later header, a restarted server executes the blocks up to that header, and serves from there. So:

- A replay saves each state with the newest certificate, which is what permits that save.
- A state sync saves the certificate under which its anchor was proven. Until the log has the anchor's block, the server offers the anchor that is saved with the state.
- A server whose saved state has no certificate saves the same state again with one, as soon as it can offer a state. On a new network that is before any write can be confirmed, unless the save takes longer than a block.
- What does not fit in the superblock goes into an extent, which is synced before the superblock points to it.

**Why it is safe.** No other state is saved than before, and none is served under a header without its own certificate. The saved certificate is checked at a start, and does only what it would if a peer had repeated it.
If the replay reaches another header, the server stops as diverged. Clients still need a header above that certificate, and dated after the start. No rule of voting changed.

**Why the blocks can be had.** A quorum executed them before it signed. A quorum spares only f servers, so one of any f + 1 honest servers with whole disks is among them.
A starting server fetches final blocks from any one peer. If all have trimmed them, it is far behind, and needs a state itself.

**Tests.** The two expected failures are now ordinary tests: `saving::a_server_that_restarts_from_a_snapshot_serves_a_state_sync_with_no_quorum` and `lost_disks::peers_that_lose_power_before_their_first_save_offer_a_state`.
New are `saving::a_server_that_restarts_during_a_replay_serves_a_state_sync_with_no_quorum`, `troth: standstill::a_server_that_has_restarted_from_a_snapshot_offers_it` and `bulk_load::a_certificate_of_any_size_is_saved_with_the_state`.

**Wrong guess.** At first the extra save stopped a server with a full disk before its first write, which `a_full_disk_stops_a_server_which_loses_nothing` caught. Its failure is now left for the next save to report.

**A test that passed by chance.** `rejoining::with_its_gate_held_open_it_would` cuts the links in the middle of a round, and then blanks all answers. It demanded that the sound servers know that round to be final,
which depended on the order of events. It now excuses those three for that one round, and only under blank answers. All that it demands of the server that lost its votes is unchanged.

**Cost.** There is one more save after a network's first start. The stored plan of a state sync has a further field, so one that an upgrade interrupts begins again.

**What that left.** Before its first certificate a network had nothing to offer. If more than f disks were lost by then, it had to be founded again.
We did not serve the first state without a certificate at first, since an emptied disk could then pass for one that has never voted.

**Review.** An independent tester found that a server offered an older state than its snapshot, if its old log ended within 256 blocks below that. Whoever took the offer lacked the blocks in between, as did that server.
It now offers the higher of the two. The test is `lost_disks::a_server_that_has_taken_a_snapshot_offers_no_older_state_from_its_log`, in which it had offered height 3 in place of 17.
The changed test of the gate is as strict towards the server that lost its votes. Where that server's disk is empty, the excused case arose with 3 of 12 seeds, so it is indeed chance.
What was left lasted from the founding until a quorum first ran.

## A network that has never had a certificate

A server that starts from the first state, and knows of no certificate, now offers that state to validators. One that has waited 20 s for a new block, and has no later state of its own, fetches it if f + 1 peers offer it.
It takes a certified state instead as soon as one can be planned.

**Why it is safe.**

1. **The rows are true.** The founding names the first root. Each page is proven under it, and the state that is built must have it.
2. **An emptied disk does not pass for a new one.** The state is saved together with a note that it was fetched. If that server has no record of its votes, it is in doubt, and needs 2f + 1 peers that vote or its operator's bound on liars.
   Without the note, emptied disks beside a server that had never run and a liar would have begun a second chain by themselves.
3. **Nothing newer is erased.** A state above height 0 that can be opened is never replaced by it, and a sound log is kept.
4. **Other state syncs are as before.** The offer has no finalization, so it counts towards no other choice. Clients are never given it.

**Tests.** `lost_disks::peers_that_have_never_had_a_certificate_offer_a_state` was the expected failure. `troth: halts::a_network_that_has_never_had_a_certificate_serves_its_first_state` runs the whole recovery, and checks point 2.
`peers_that_lose_power_before_their_first_save_offer_a_state` now demands a state above height 0, since the first one would otherwise satisfy it.

With 12 real servers and 60,000 rows, five that were emptied before the first start came back with no command.

**Cost.** The first state is fetched one page at a time, and a fetch that is interrupted begins again.

**Review.** An independent tester tried to begin a second chain after a confirmed write, with f servers falsely put back to the founding, f that had never run, and one that had lost its data, its log or its record too.
That one was killed while it fetched the first state, and again afterwards. In five runs with 4 and 12 real servers no block was made until the rest came back, and the write was then there.
A liar that sent tiny true pages did not hold the fetch up beside honest peers that took 4 s for each. A server that held the first state with that note later took a certified one as usual.
