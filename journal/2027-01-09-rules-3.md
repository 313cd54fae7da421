---
area: governance
summary: The one new version of the rules, and what it changes
---

# Version 3 of the rules

## The problem

These bugs could be fixed only by changing what a block does: [G26](bugs/2027-01-09-bug-G26-a-vote-could-not-be-taken-back.md), [N4](bugs/2027-01-09-bug-N4-a-validators-key-becomes-a-members.md), [W3](bugs/2027-01-09-bug-W3-a-revoked-key-comes-back.md), [G24](bugs/2027-01-09-bug-G24-a-stolen-staff-key-used-up-the-quota.md), [CC9](bugs/2027-01-09-bug-CC9-one-proposal-takes-98-mb.md) and [CB5](bugs/2027-01-09-bug-CB5-others-writes-reject-a-small-transaction.md). Rules 1 and 2 are frozen.

## Decisions

| Choice | Reason |
|---|---|
| A running network comes to rules 3 only by `SET RULES` | Released clients refuse a catalogue whose rules they lack, and ask for an update. A closing block, as from rules 1, would have cut them off when the operators upgraded |
| No format changes, and neither does the wire's or the peers' version | Validators can then be upgraded one at a time |
| Rules 3 have no golden chain yet, and the test vectors stay under rules 2 | They may change until they are released |
| A new network rejects `SET RULES 2` | It is an earlier version. Scripts that used it only to end an epoch must now name 3 |

## Checks

`network_comes_to_rules_3_under_writes_and_keeps_every_header` starts the folders that ffd7f27f and 0bbf725c left when they were killed, and votes under writes, beside a subscriber and a pending job.
The old mirror then executes the blocks of both versions, a validator without its data fetches the state, and all prove the same headers.

`troth: hostile_member` has a seeded member send every kind of statement that needs no approval to four validators that are 200 ms apart, under the default schema and quotas.
It had an honest leader of 0bbf725c suspended within 25 s, with each of three seeds. In ten minutes under each of rules 2 and 3, no leader was suspended, no server exited, and every write of the others committed.

The storms that begin under rules 1 now go on to rules 3. They failed at first, because the simulator's stand-in for a state sync built every later state under rules 2. It now takes the epoch's rules, as the real one does.

## Review

An independent review read all changes to execution and to the ordering of blocks, and found nothing that had to change. It ran two validators of 0bbf725c beside two new ones under rules 2, through each change of a key's role, and all four agreed.
It then voted for rules 3, repeated those cases, revoked votes, and took a backup and a state sync.
