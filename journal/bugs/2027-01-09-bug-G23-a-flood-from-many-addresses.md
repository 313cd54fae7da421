---
state: open
---

# G23: a stranger with many addresses keeps new clients out (open)

**Found by** reading the threat model, which admits it.

**How it shows.** A flood from all the prefixes of one IPv6 /48 fills every place for newcomers. Likewise seven addresses fill the shared half of the port for peers ([H10](2027-01-05-bug-H10-strangers-fill-the-port-for-peers.md)).

**Cause.** Before its handshake, a connection is known only by its address, and each of these addresses connects as rarely as a visitor does.

**Not fixed, and no fix was built.** Counting by /48 as well would stop this flood but not one from many networks, and would give a mobile carrier's crowd one share.

**Tests.** `a_flood_from_65536_addresses_leaves_room_for_new_clients` and `strangers_leave_a_place_for_a_validator_that_calls_from_an_unlisted_address` are expected to fail.
