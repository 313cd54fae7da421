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
- A state is saved without a certificate if it came from a state sync or in the middle of a long replay, or if the certificate is over 3,500 bytes (a committee of about 80).
  A server that restarts from such a state, or from the genesis, serves repairs but no state sync until it has a certificate.

**Review.** An independent review found that a liar could still keep a repair from ending. If it alone had a certificate for the saved height, one answer made the repair stop asking for uncertified rows.
Empty pages or silence then sent the server for a state sync, which no honest peer could serve. The two ways of asking now run side by side, and a repair is given up for those reasons,
or for too many segments, only once peers prove a new block. So on a standing chain even a badly damaged file is repaired segment by segment, which is slower than a state sync.
The test is `troth: segment_repair::a_liar_that_alone_has_a_certificate_cannot_end_a_repair`.

Forged rows were tried against every damaged segment of the `differential` test, which keeps that check. None was taken, and none caused a panic.
A state without a certificate still serves no state sync: `simulation: known_issues::a_server_that_restarts_from_a_snapshot_serves_a_state_sync_with_no_quorum` is expected to fail.
