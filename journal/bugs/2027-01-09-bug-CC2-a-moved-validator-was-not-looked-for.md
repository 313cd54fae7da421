---
state: fixed
---

# CC2, G48: nobody looked for a validator that had only moved

**Found by** an independent test of the guides. G48 was a known limit.

**How it showed.** Two validators that had lost their disks called an intact one at its old address, and waited for ever. `troth status` called it unreachable.

**Cause.** `Roster::refresh` read the addresses only after a change of committee.

**Fix.** It also reads them if a reply carries `Troth-Moved`, which costs one query. A state sync that waits learns of moves by gossip, and begins again with them.

**Test.** `finding_peers::the_status_finds_a_validator_that_has_moved_and_counts_no_server_of_another_network`.
