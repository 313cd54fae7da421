---
area: governance
summary: Quotas together must fit a stated capacity for a week, and an allowance for bytes that a block does not run was built and taken out again
---

# The capacity, and who answers for bytes that did not fit

## The capacity

**The problem** was [H2](bugs/2027-01-09-bug-H2-one-member-could-fill-every-disk.md): 40 default quotas came to 80 GB of disk and 24 GB of memory at worst, and nothing related them to any server.

| Option | Result |
|---|---|
| Bound the sum of the quotas alone | `QUOTA 1 MB PLUS 1000 GB PER DAY` passes, and so do 40 overruns of 48 MB |
| Count all that was ever stored, and stop at the capacity | The worst keys take twelve times the memory of ordinary ones, so an honest network would be stopped with its servers a twelfth full |
| Count a year of renewals | The two small accounts alone come to 29 GB of quota for 40 members |
| **Count each quota, its overrun and a week of renewals, against the room beyond today's data** | Chosen. Growth beyond a week is the operators' to plan, and is now a stated limit |

With 12 GB and 4 GB as the default capacity, 40 members would get 18 MB each beside today's renewal (computed), so the default is 24 GB and 8 GB, and they get 100 MB.
Defaults use at most four fifths, since otherwise the guide's first `ADD MEMBER` would be rejected. Quotas that are given without a capacity raise it, so such commands keep working, and a smaller server warns.

A wider index is not refused, although it can triple the memory that the quotas need. On a default network that would refuse any new table with a `TEXT` key. After one, the sum can only fall.

The capacity is a row, and not part of the catalogue, where a change would outdate every open change of the schema. Quotas are written at a block's end, so the check also reads those that its block has enacted; two proposals that each fit could otherwise both pass.

A held-back write stays in the mempool and is passed on, since other leaders may have room. The server's reply to it is now a refusal with the reason.

## Bytes that did not fit

**The problem** was [G25](bugs/2027-01-09-bug-G25-a-leader-spends-a-members-quota.md). Its entry has four other payers, and why each lost.

| Option | Result |
|---|---|
| Refund the bytes once the log has trimmed them | The member is still shut out for a day, and the leader can repeat it |
| A fourth account of the member's | A faulty leader empties it. What follows is then the quota again, or an honest leader's junk |
| Charge each transaction once | It needs a record for each, and later copies are free |
| **An allowance for each leader and member, which voters keep** | Built, and taken out after the review below |

The earlier attempts failed since an honest leader cannot know whether a transaction will fit. It does not need to: it knows how many of a member's bytes it has under way, and keeps those within what it has left.
So no member can have it blamed. A faulty leader uses up only its own allowance, which narrows no other leader. Voters allow three times as much and refill twice as fast, because a leader forgets its debts when it restarts.

I first spared only transactions that did not fit. But the leader can do the same with those of a key that has just been revoked or has used up its share, for 128 blocks: 45 MB for each faulty server, against a default quota of 100 MB. So the allowance covers all three kinds.

**The cost.** These bytes are now unpaid. One leader can keep about 68 MB of one member's in the log, and an honest one 30 MB (computed), beyond as many as it has included.
Members who overrun their estimates can still make another's transactions not fit. That used to spend the victim's quota, and now uses up its allowance with each leader, after which it is slowed to 250 bytes a second for each.
A leader that restarts three times within hours, each time with a whole allowance wasted, can be suspended.

## An independent review

**The allowance is out, and G25 stays open.** Its code is in the commit "Bind views and jobs to ids, and bound what quotas can take". These reasons come from reading it, and it never ran in a Byzantine simulation.

- G25 takes a faulty validator, and costs a member one more copy of a waiting transaction in each faulty turn. The allowance gave a worse power to mere members. Once their overruns have wasted 8 MiB of a victim's bytes with a leader, that leader skips each transaction that is longer than half of the room left. One of 400 KB then waits 53 minutes (computed), however much quota its member has.
- An honest leader could be suspended for restarting, which is the harm of [X1](bugs/2027-01-09-bug-X1-one-member-had-honest-leaders-suspended.md) again.
- Up to 68 MB for each leader and member were in no quota and no capacity. With 40 members, that is 2.7 GB for one faulty leader.
- Bytes under way counted against the allowance, so they narrowed an importer's lane although nothing had been wasted.

A next attempt needs debts that are in the state, so that no restart forgets them, and a floor under each member's lane.
