---
state: fixed
---

# X7: one member shuts out another's large writes

**Found by** an independent test of hostile members.

**How it showed.** On validators of 1,120 MB, a write of 520 KB expired while another member kept its lanes full.

**Cause.** `Queue::has_space` wants twice the transaction free, and two lanes leave a third of a mempool of under 3 MB. Filled one after the other, they leave only a quarter.

**The fix.** A member's empty lane takes any transaction that fits in what is free. The least mempool holds four of the largest, so one member cannot keep another's out. The mempool takes no more memory than before.

**Tests.** `a_member_that_fills_both_its_lanes_leaves_room_for_anothers_largest_transaction`. The test of the division of memory holds the least mempool to that size.

**Cost.** None. Several busy members together can still keep a large write waiting on the smallest validators.
