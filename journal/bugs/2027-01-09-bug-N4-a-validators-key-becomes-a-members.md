---
state: fixed
---

# N4: a validator's key can become a member's

**Found by** an independent test of governance.

**How it showed.** `ADD MEMBER` with a present or retired validator's key was enacted, and the key could write.

**Cause.** `keys::check_unused` does not look in `troth_servers`.

**The fix** is in rules 3. `GRANT KEY`, `REPLACE KEY`, `ADD MEMBER` and `ADD SERVER` had three checks between them, and now all ask `roles::check_free`. It looks at the keys and the servers, and at the history of both.
One proposal can no longer add a key as a member and as a server. Under rules 2 the same function makes the old look-ups in the old order, so every charge is as it was.

**A wrong first guess** was to refuse every key in `troth_servers`. But any member can put any key there, with no proof of possession. The thief of a member's own key could then have blocked each replacement, by proposing the new key as a server. One member could have vetoed each admission in the same way.
A proof of possession in `ADD SERVER` would have changed the statement and every guide to it. The candidate's first announcement is such a proof already, so that is what binds the key. Until then another role ends the candidacy, and its proposal can never be enacted.
The member that named the candidate is refused all the same, since it can only be making a mistake.

**Tests.** `governance: roles` tries each role for each kind of used key, the three ways to spoil another's key, and a grant beside an announcement in one block. `troth: keys` has the reported case.

**Cost.** Up to five more look-ups for each new key. A network under rules 2 has the bug until it votes. A key that has two roles by then keeps them until it is revoked or replaced.
