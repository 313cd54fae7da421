---
area: governance
summary: Members change a running network by proposals that over two thirds of them approve
---

# Members change a network by proposals

## The problem

Members and quotas were fixed at the founding. A consortium could not admit a 41st charity without founding again, which loses every old version and receipt.
The released rules must go on executing exactly as they did, and their program cannot decode a new statement.

## Decisions

None of these choices was about speed, so the options were argued and not measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a client learn a proposal's id? | The receipt holds it, in the column `detail`, which a committed transaction had left NULL. Every interface gets it proven, also from `troth outcome` with only a transaction's id | Computing it on the client fails when only the id of the transaction is left. A second query would be needed in each interface |
| What is the id? | A hash of the network and the whole proposal, so a signer who is offline can check a file against it | A counter would let a courier show one proposal and collect a signature for another |
| When do changes to members take effect? | Within the `ENACT`, as `REPLACE KEY` does. Only quotas wait for the block's end, where their rows are written anyway | At the block's end, a later transaction of the block could take a newcomer's key after the `ENACT` had its receipt |
| What voids a proposal? | Its expiry, a failed check of its changes, or, for a quota, a later change of that member's quota | One base for all member changes would make two unrelated admissions void each other, at 27 approvals each |
| How are members counted? | By the rows of `troth_members`, for `REPLACE KEY` too | The old count of the founders' keys would let newcomers vote without raising the threshold |
| How does version 1 of the rules refuse the statements? | The mempool and the check of a block each decode a transaction once more, under those rules only | Requiring these statements to come first and without reads would have made that check free. But a driver that opens a transaction, reads a proposal and approves it would have failed |

A newcomer's key gives no proof of possession, as in `REPLACE KEY`. Over two thirds of the members vouch for it, and `DROP MEMBER` mends a mistake.

`ENACT` moves void approvals to the history. Otherwise a reader would have to work out which keys were live at one position of one block to know whose approvals had counted.

## For the upgrade of a released network

Servers find the three tables by name, and a test appends them to a catalogue of version 1. The upgrade must also fill `troth_members`.
Execution takes an empty table for damage, since a count of no members would let one approval pass.

## An independent review

Reading the code found no way to enact with too few approvals, or to bring one of the new statements into a block of version 1. The runs on real servers, and the faults that were found, are in
[the entry on schema changes](2027-01-08-schema-changes.md).
