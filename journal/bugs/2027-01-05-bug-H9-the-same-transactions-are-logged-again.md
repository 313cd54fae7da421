---
state: fixed
---

# H9: a member had the same transactions logged again and again

**How it showed.** Honest leaders logged 36 MB in 30 s, of 5 MB that one member had sent. That is a hundredth of the rate of H2, and matters once that is closed.

**The cause.** A leader estimates a transaction's work by its member's last ones. Cheap ones make it underrate costly ones, which then use up the member's share of the block.
Large transactions behind them were logged but not run, and went back to wait for another block. Nobody paid for those bytes. The same held for all that a revoked key had left in the mempools.

**The fix.** Every logged byte is now either paid from [a member's quota](../../docs/quotas.md#how-far-a-member-can-exceed-its-quota) or is the leader's junk.

- If a member at its share has more bytes left out than half of those that were included, leaders give it a window of 32 KiB, which grows by the bytes that are included, and by 8 KiB with each block.
- A server drops from its mempool what a revoked key or a member without quota has signed.
- Such a transaction is the member's debt for 128 blocks, and junk after that. A revoked key's used to be excused for an hour. So that no honest leader is blamed, one whose execution is over 120 blocks behind proposes only empty blocks.

**Wrong guesses.** Charging the member is not enough, since an honest one would pay for the leaders' bad estimates again and again. Closing the window on any waste would let a faulty leader throttle whom it likes,
so it closes only for a member that has really done a whole share of work. Excusing all that an exhausted member has signed would let it and a faulty leader log without limit.

**The cost.** A member whose window has closed needs about six blocks to regain its full rate. If its own key writes in every block, its staff's largest transaction can wait for 60 blocks. A faulty leader can do that to a member that runs at its share. A leader that is 30 s behind carries no writes.

**The tests.** `simulation: quotas::a_member_cannot_have_more_logged_than_twice_what_it_sends` was the expected failure, and is unchanged. The others in that file, and `quotas: a_member_pays_for_what_an_honest_leader_may_order_in_vain_and_the_leader_for_the_rest`, are new.

**Review.** An independent review found that the window could shut out an honest member's staff. It grew only by the bytes that were included, and only a member's first transaction was sure to fit it.
So once it had closed, one small write by the member's own key in each block held back a large one of its staff's, and all behind that one, for about ten minutes (*computed*).
The window now also grows with each block. The test is `a_throttled_members_small_writes_hold_back_its_staffs_largest_for_only_some_seconds`.

The review also removed seven parts of the leaders' side in turn. No test noticed four: the eviction of what a member without quota has signed, the window's opening, the exemption of a first transaction, and that of a member below its share. Each now has a test.
It found no way to get an honest leader blamed, by reading alone, except that a signature check would have to outlast the execution of 64 blocks after a revocation.
That was reproduced later, as was a replay after seven blocks with transactions. The mempool now refuses a verdict that is older than what it remembers, and the transaction is screened again (`service/tests.rs`).
The window bounds the rate of waste, not its ratio to what is sent: a member can still have about 32 KiB logged in vain in every other block (*computed*), and pays for that from its quota.

**Review of the second screening.** An independent tester found nothing by reading. The mempool's height is read before the state and advanced after it, so a verdict can only seem older than it is.
