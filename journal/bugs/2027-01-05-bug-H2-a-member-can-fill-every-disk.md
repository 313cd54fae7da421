---
state: fixed
---

# H2: one member could fill every disk

**How it showed.** With any member's or staff key, 0.4 MB a second of SQL made each of four servers grow by 139 MB a second. With small rows, a server of 512 MB stopped after 335 s.
All servers stopped, and stopped again at a restart, until they had larger machines. A `DELETE` only moves rows to the history, and the member cannot be removed (H6).

**The cause.** Storage was priced only as work, which is given anew in every block.

**The fix.** Each member has [a quota](../../docs/quotas.md): a token bucket in the system table `troth_quotas`, whose size and daily renewal the founders set. It pays for rows by their weight in each index, for receipts and for the block log.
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

**Review.** An independent review read the charges, the arithmetic and the client's outcomes. It found no way to store without paying, to make servers disagree, or to have a write reported as not applied that applies later.
Only a receipt says `rejected`, and the proof that a quota is used up only ever explains an `unknown`.

- It found one fault. A schema within a few hundred bytes of the catalogue's limit passed it with the table of quotas, and founded a network that no server could start. The founding is now refused.
- `segment_repair` had left out the quotas' tries. Its twelve writers are now twelve members, so both tries always have images, and a validator and a mirror repair them like the rest.
- It removed 17 parts of the accounting in turn. The tests noticed all but two: the limit on a revocation's size, and that a conflict on a quota names no winner. Both now have tests, and so do the largest and smallest figures with dates that jump by 3,000 years.
- With disks of 600 MB and quotas of 200 MB, the first attack grew a server by 226 MB in a minute, and all four ran on and restarted. A lone server that was shown 1,000 MB, with a quota of 500 MB, peaked at 112 MB in 300 s of the attack on memory.
  An import took 424 bytes of quota for each row, so the default holds 118M. A member with no room left for rejections could still have `REVOKE KEY` run from `troth sql`.
