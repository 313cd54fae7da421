---
area: runs
summary: 29 more bugs, eleven of them in imports; what held, and the leads
---

# A third set of independent tests

Three tests of feaa615e, each of 30 to 40 minutes on real processes, found 29 bugs. None had a false proof accepted, or forked the chain. [The index of bugs](bugs/README.md) has each one.

| Area | Losses | Wrong rows or answers | Halts | Other |
|---|---|---|---|---|
| The core, and a record against the promises | | | | FA1 to FA5 |
| Clients and connectors | FB1, FB9 | FB2 to FB4, FB6 to FB8, FB10 to FB12 | | FB5 |
| The operator's tools | FC4, FC5, FC7 | | FC1 to FC3, FC6, FC8 | FC9 to FC12 |

Eleven were in imports, and all of those exited with 0. A test of the fixes to imports and the proxy found FD1 to FD13, most of them caused by those fixes.
A review of the fixes to recovery found FR1, and the simulator's new storms FS1 and FS2. The fixes to overload and catching up have had no independent test.

## What held

- About 42,600 random statements gave the same values as PostgreSQL, and 813 saved answers verified. JDBC, Go's drivers and four ORMs stored nothing wrong.
- Through 82 changes of epoch under power cuts and rollbacks, 2,340 writes and 1,166 strict answers were right. 37 had twins, though no log shows that they ever voted twice.
- 7,734 racing receipts matched a model of the permissions, across the vote for rules 3.
- Upgrades from all three releases held under writes, as did 228 random steps of an operator, each followed by a kill or a power cut.
- A verifier that was written from the protocol's document alone verified real servers, apart from FA1.

## The record

Two records had 5,862 queries and 4,269 transactions, under 13 faults and 31 epochs, and a replay in PostgreSQL showed no wrong answer.
In one, 16 calls outlasted their timeout, and the three that were read are FA4. 72 requests did not finish, at a load average of 250 to 400. That the load caused it was not shown.
A third, with three forging validators and delay, crawled and was not judged. Both need repeating on a quiet machine.

Of the promises that the last record lacked, 23, 63 and 105 were broken, and 60, 86, 96 and 149 held as far as they were checked. The others held.

## Leads that were not followed

- Once, a paused validator refused connections and logged nothing after it went on. Sixteen further pauses did not repeat that.
- Going back to an earlier release with a candidate, and enacting its admission seconds later, halted that release twice. It looks like G4 and O12.
- A recursive `chmod` after a new file in the parent folder, during an upgrade of all, left all four waiting for a vouching.
- By the code, a mirror gives turns for writes by member, so a thief's flood may delay a revocation there.
- By the code, among three members or fewer the thief of a member's key can revoke the consent for any new key.
- `CHECK (d <= current_date)` goes by UTC in a session of another zone.
