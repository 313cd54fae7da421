---
state: fixed
---

# G24: a stolen staff key could use up its member's quota

**Found by** a review of the documented limits.

**How it showed.** A key that was granted without a scope wrote until the quota was gone. The member and all its other staff were then rejected, until the daily renewal had paid that off.

**Cause.** A key had no share unless its grant named one.

**The fix** is in rules 3. A grant gives the key a share of 50 percent, as an ordinary row of `troth_key_scopes`. `QUOTA n PERCENT` in the grant or in `ALTER KEY` replaces it.

**What was rejected.** Keeping a tenth of the quota for the member's own key needs no row, but leaves all the other staff shut out after the thief's key is revoked.
A default in the client would have needed no vote, but would not have bound older clients. A smaller share would stop a charity whose one treasurer does all its writing.

**Tests.** `a_key_without_a_share_of_its_own_leaves_half_of_the_quota_to_the_others`, and `a_staff_key_with_the_default_scope_cannot_shut_its_member_out`.

**Cost.** A staff key that must use over half of the quota needs `QUOTA 100 PERCENT`. Each block in which a staff key writes takes 128 bytes more, for the old version of its row.
Two stolen keys can still use all of it. Keys that were granted under rules 2 have no share until they are given one.
