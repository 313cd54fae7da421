---
state: fixed
---

# E1: one flipped bit in a home gave a wrong verified answer

**How it showed.** An independent test of what clients remember flipped the scale of a column in the stored catalogue. 125.50 was verified as 12.55, and a write of 20.00 stored 200.00.

**Cause.** Everything in the record was certified or had a checksum, except the catalogue.

**The fix.** Version 3 of the record holds the catalogue's hash, and a record that does not match is refused as damaged. A record of version 1 or 2 keeps its header, proofs, addresses and fork. Its catalogue cannot be checked, so the client leaves it out, and the next reply brings it with a proof. Browsers store the same record.

**Tests.** `troth-client: tests::accepting::no_damage_to_a_stored_catalogue_goes_unnoticed`. The golden homes of all three releases still open.

**Cost.** 32 bytes in each home, and one catalogue in the first reply after an upgrade. Until that reply, a client that is offline knows only the founding's tables. Earlier releases refuse a home that this one has used.
