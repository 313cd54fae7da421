---
state: fixed
---

# H6: a member's stolen key could never be revoked

**How it showed.** An independent review of hostile members found that `REVOKE KEY` of a member's own key is rejected, whoever signs it. So its thief could change the member's rows and revoke its staff for good.

**The cause.** Members' keys were fixed at the founding. Only staff keys could be granted and revoked.

**The fix.** [`REPLACE KEY`](../../docs/sql.md#replacing-a-members-own-key) carries the signatures of over two thirds of the members, which `troth key consent` makes offline.
It revokes the old key and all of the member's staff keys, and the mempool drops what they have signed. The members themselves stay fixed, and no table was added.

**The tests.** `hostile_members: the_other_members_together_can_revoke_a_stolen_key` was an expected failure, and now uses the new statement. The other tests there try consents that must not count, and a thief that resists.
`simulation/quotas: what_a_replaced_key_has_signed` checks the mempool, and `troth: transactions::a_stolen_key_of_a_member` runs the commands. The history that `endings` pins has four more transactions, and so a new root.

**The cost.** Over two thirds of the members can now take over any member's key. Honest staff need new keys after a replacement. It is the one transaction that may exceed the limit on work, by the removal of at most 1,001 keys.
A browser downloads 2 KB more, which is 281 KB, so the test of that size now allows 285 KB in place of 280.

**Wrong guesses.** These were drafts, and each would have let the thief win.

- The new key could prove possession as a staff key does. But a thief that sees the proof in gossip can grant and revoke that key first, and all consents are then void.
- The new key could revoke the thief's staff afterwards. But the thief can first empty the account that pays for revocations.
- The statement could share a transaction. But the thief could copy it into one of its own, and grant a key after it.
- In a network of one member, its own consent is over two thirds. But the thief would be first.

**Review.** An independent tester found no fault, on real networks of 1, 2, 3, 4 and 1,500 members that `--parties` had founded. Twelve replacements each raced 40 grants by the thief, and left only the new key.
A server that then fetched the state refused the old keys, and would not bring one back. The statement works with parameters through the proxy and in Node.
`what_the_thief_grants_earlier_in_the_same_block` covers a race that those runs did not meet. Among three members or fewer the old key must consent too, so a *lost* key cannot be replaced there.
