# H2: one member could fill every disk

**How it showed.** With any member's or staff key, 0.4 MB a second of SQL made each of four servers grow by 139 MB a second. With small rows, a server of 512 MB stopped after 335 s.
All servers stopped, and stopped again at a restart, until they had larger machines. A `DELETE` only moves rows to the history, and the member cannot be removed (H6).

**The cause.** Storage was priced only as work, which is given anew in every block.

**The fix.** Each member has [a quota](../docs/quotas.md): a token bucket in the system table `troth_quotas`, whose size and daily renewal the founders set. It pays for rows by their weight in each index, for receipts and for the block log.
A write over it is rejected with proof, and with the time at which there will be room. Two small accounts pay for those rejections and for revocations. A server warns at its start if one member could fill it.

**Wrong guesses.**

- A first prototype had one figure for all, which suited neither the largest charity nor a small disk. It also let an idle member save up for ever, so that no margin of free disk was enough.
- It gave no receipt to a write over the quota, so the client could only say `unknown`. A receipt that the quota itself paid for would be worse, since a client that retries would use up each renewal.
- It let a member's own key exceed the quota by 256 MiB, so that a thief could not block a revocation. That made the quota untrue for every member that writes with its own key.
- Rejecting the transaction that crosses the limit would make the limit exact. But one that is larger than the room could then be starved for ever by smaller ones. It runs, and leaves a debt.

**The cost.** A network's catalogue and first state have one more table, and receipts have a new reason. Admitting a transaction takes one more look-up, and each block writes one row for each member that has written; the time of that was not measured.
A thief can use up its member's quota, which then returns only at the daily rate. Quotas cannot be changed after the founding, so one that is too small limits an honest member for good.

**The tests.** `quotas: a_member_cannot_store_more_than_the_servers_have_room_for` was the expected failure; only its founding has changed. The rest of that file, `troth: quotas` and `simulation: quotas` are new.
`hostile_keys` now holds the memory and the disk that each shape of keys takes to what a server's warning assumes. The pinned root of `endings` has changed, since its history now has quotas and a rejection for one.
Three older tests that count the system's tables or tries now allow for the new one. With quotas of 200 MB the first attack ended after 231 MB, and others' writes committed. The check `greedy-member` holds.
