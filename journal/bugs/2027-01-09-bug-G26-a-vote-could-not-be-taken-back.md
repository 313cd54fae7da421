---
state: fixed
---

# G26: an approval or a consent could not be taken back

**Found by** a review of the documented limits.

**How it showed.** A member that had been tricked was held to its approval for 30 days, and to its consent to replace a key for ever.

**Cause.** No statement removed an approval, and a consent is only a signature until it is used.

**The fix** is in rules 3. `REVOKE APPROVAL` and `REVOKE CONSENT` leave a row in the history of `troth_approvals`, even if the vote had only been signed. A relayed approval or a consent counts only if there is no such row.
The account for revocations pays, so a thief among the staff cannot prevent it. No table changes, and the live rows are still exactly the approvals that count.

**What was rejected.** Only deleting the row would have let anyone relay the signature again, which is public. An expiry in each consent would have changed its format, and still have bound a member that was tricked.

**Tests.** `governance: revoked_votes`.

**Cost.** Each relayed approval and each consent takes two more look-ups. A validator under rules 2 decodes each transaction once more when it takes it and when it votes, as under rules 1, because earlier releases cannot decode the new statement.
The thief of a member's own key can leave many rows under one proposal, and so make that member's revocation of that proposal costly.
A member whose own key is offline must bring it online to revoke. A network under rules 2 has the bug until it votes.
