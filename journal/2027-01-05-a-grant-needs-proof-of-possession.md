---
area: governance
summary: A new key signs for its member and network; at most 1,000 for each member
---

# A grant needs proof of possession

`GRANT KEY` took any sound public key. An independent review used that twice: a rival granted a staff phone's key before its own charity
could, and one member granted 70,000 keys of its own design in 41 s, which [stopped state sync](2027-01-05-every-table-pages-by-its-primary-key.md).
Now the rival's grant is rejected, keys that nobody holds cannot be granted, and a member has at most 1,000 staff keys.

- **The new key signs the network, the member and itself,** under a prefix that no transaction has. It does not sign the name, which the
  charity types later. The proof is public and never expires. That is safe, since only that member can use it, and a revoked key never returns.
- **The proof is checked during execution,** not with the transaction's own signature. So a wrong one gets a receipt that says what is wrong,
  and the work is charged to the member. A grant costs 1,024 units, up from 512, so one transaction checks about 540. That took 51 ms (*measured*: the least of 7 runs, dev build).
- **The limit counts live keys.** Counting revoked ones would let a member, or a run of lost phones, use up its keys for good. So a member can still
  grow the history by granting and revoking, as it can with any table.
- **The count comes from a new index,** `troth_keys_by_member`, whose summaries give it in one descent. A counter in the member's own row would add a
  version of that row at each grant, and multiply the rows of every join with the history of `troth_keys`.
