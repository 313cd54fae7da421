---
state: fixed
---

# W3: a revoked key can be granted again

**Found by** an independent test of transactions.

**How it showed.** One transaction granted and revoked a key, and another member could then grant it.

**Cause.** Such a key leaves no version in the history of `troth_keys`.

**The fix** is in rules 3. A revoked key always goes into the history, even if its version ends where it began. `AS OF` and subscriptions never show such a version, and a state sync copies it like any other.
If rules 2 left such a key a scope, rules 3 take that for proof that it was revoked, so no new holder inherits the old scope.

**What was rejected.** The report proposed to reject the `REVOKE`. But this is the only way to bar a key that is never valid.
An identity that one transaction inserts and deletes is still given out again. No row or answer has ever held it.

**Tests.** `no_key_that_has_or_had_a_role_can_take_another`, `what_rules_2_allowed_gives_no_key_a_further_role_after_the_vote`, and `a_key_that_one_transaction_has_granted_and_revoked_cannot_come_back`, which also takes a backup.

**Cost.** One row of history. A network under rules 2 has the bug until it votes, and a key without a scope that it has forgotten stays forgotten.
