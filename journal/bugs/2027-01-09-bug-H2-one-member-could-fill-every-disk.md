---
state: fixed
---

# H2: under the default quota, one member could fill every validator

**How it showed.** It was a known issue. An independent stress test then filled a small disk with plain inserts, at 10 MB of quota a second, and all four validators exited.

**Cause.** The default quota was 50,000 MB, and 1,000 MB a day. At worst that takes 100 GB of disk and 30 GB of memory at once, and a server only warned.

**The fix.** The default is the largest of ten steps, from 100 MB and 1 MB a day to 1,000 MB and 10 MB a day, with which one member cannot take over 12 GB of disk or 4 GB of memory in a year.
That counts the quota, its overrun, and 365 renewals of all three accounts, with the worst keys for the schema's widest index. Openhand's schema gets the top step, which comes to 10,960 MB and 3,285 MB (computed).
The step follows from the catalogue alone, and execution is unchanged. A network with the old defaults lowers them by a proposal, which [X1](2027-01-09-bug-X1-one-member-had-honest-leaders-suspended.md)'s fix has made safe for the leaders.

`cluster check` and `cluster join` do not try the old defaults by themselves, since a founder could then slip those past parties that had agreed on the new ones. Their refusal names the options to give. A genesis under rules 1 keeps the defaults of the only release that made such, so there a party must heed the printed rules and figures.

**Tests.** In `troth: quotas`, one test scales a year of the default quota and the stated disk by a hundred, and writes the tester's rows until the member is refused. Another holds the defaults of two schemas to the stated memory, and pins them.
The tester's own script has a disk of 500 MB for four validators, which is far below the stated server, so it still fills that.

**Cost.** An import of over about 1.4M rows needs `--quota` or a proposal. Several members together, a later and wider index, or more than a year can still outgrow the stated server.

**What is left.** Dividing the stated server among 40 members would give each 25 MB, which is 35,000 imported rows, while their overruns and small accounts alone come to 33 GB in a year. A limit on all members together would let a few shut out the rest.
Rules 3 could have lowered the old default quotas at the vote, but cannot tell them from figures that were chosen, and would shut out a member that has used more.
`all_default_quotas_together_fit_on_the_least_servers_disk` is expected to fail.

**Review.** An independent review found the scaled test as strict as the script for the disk, and checked geneses both ways between this version and the last. The test of memory only pins a formula, which `hostile_keys` checks.

## The second fix: the last of a disk is kept for the others

Execution may not consult a machine's room, but a leader may. With under 1 GB free, a validator proposes no writes of a member whose used quota is over a third of that room.
One short transaction of the member's own key may go into each block if it writes no row, so that the member can revoke a thief's key and vote. This needs no new rules, so it protects networks that have the old quotas.

**Test.** `a_member_whose_quota_exceeds_the_disk_leaves_room_for_the_others_and_can_still_govern`, on a real server. The tester's script now passes too: the member got 94 MB, no validator exited, and another member's write committed.

**Cost.** On a disk with under 1 GB free, an honest import stops before the disk is full. Its writes expire, and only the servers' logs say why.

**What is left.** Memory has no such guard. Many members can each take a part of what is left, renewals add up without counting as used, and a faulty leader orders what it likes. An independent review added that the exempt transactions can come to 1.4 GB a day.

## The third fix: a stated capacity

Under rules 4 the quotas together must fit in [a stated capacity](../2027-01-10-capacity-and-unfitted-bytes.md), and a held-back write is told why. Growth over more than a week, and a wider index, are in the limits.
`all_default_quotas_together_fit_on_the_least_servers_disk` now passes, and `governance: capacity` has the other tests.
