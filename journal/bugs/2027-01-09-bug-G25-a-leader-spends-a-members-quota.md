---
state: open
---

# G25: a Byzantine leader spends a member's quota

**Found by** a review of the documented limits.

**How it shows.** A leader orders a member's waiting transactions behind others that use up the block's allowance. The member pays for their bytes, and gets no receipt.

**Cause.** Those bytes stay in the block log, so somebody must pay. An honest leader makes the same block when transactions cost more than their size shows.

**Not fixed.** Execution cannot tell the two leaders apart, so a rule can only move the cost. Each choice was worked through, and none was built:

| Who would pay | Why that is worse |
|---|---|
| The leader, as junk | One member could have honest leaders suspended, as in [X1](2027-01-09-bug-X1-one-member-had-honest-leaders-suspended.md) |
| Nobody | A party with a validator and a member could log 4 MiB in each turn for nothing |
| The member whose work overran most | That party could put its own 4 MiB behind an honest import, which would pay for bytes that it never signed |
| The member's account for rejections | It holds 4 MB, so one turn would empty it. The member would then get no receipts for its rejections |

Today a member pays only for bytes that it signed, once in each faulty turn, until an honest leader includes them.

**Test.** `a_leader_cannot_make_a_member_pay_for_a_transaction_that_it_gives_no_work`, which is expected to fail.

## A second attempt

The commit "Try cheaper proposals of heard transactions, and another payer for unfitted ones" has a narrower form of the first row: the leader answers only for the bytes of a key that got no receipt in its block.
In a simulation, two members that overran their estimates had no honest leader suspended by it. We dropped it all the same, for two reasons that we found by reading.

- A faulty leader gets round it by letting one of the victim's transactions run. So it spares only a member with one waiting write, which usually has about 200 bytes.
- An honest leader puts an importer last, since that has done most work. Under back-pressure, one transaction that overruns fills the block, and the importer's bytes would then suspend that leader.

## A third attempt

Nobody paid, and each leader had an allowance for each member. [A review took it out](../2027-01-10-capacity-and-unfitted-bytes.md#an-independent-review), since members could use up another's allowance, and restarts could have an honest leader suspended.

## Why it is a limit

A block is ordered before it is executed, and a transaction's work is known only then. So an honest leader sometimes orders one that does not fit, and a faulty leader can make that very block. No rule of execution can treat the two differently.
The bytes are in the log by then, and the table above has everyone who could pay for them. A charge on the leader or on the member that overran lets one party harm an honest one, and no charge lets it fill the log for free.

Two more ideas fail too. A refund once the log is trimmed comes after the harm. Charging each transaction only once needs a record of it in the state, and leaves every further copy unpaid.
What remains is to bound the unpaid bytes, by debts in the state for each pair of leader and member, or to have leaders execute before they propose. The first only moves the harm to the member's share of a block, as the third attempt showed. The second is another design of consensus.

Today's rule costs a member only bytes that it signed, and only until an honest leader includes them or they expire. No answer is wrong, and no write is lost.
