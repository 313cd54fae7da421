---
state: partly fixed
---

# RF1: one member's changed vote spoiled every backup and state sync

**Found by** an independent test with a record of clients' requests.

**How it showed.** A member sent `REVOKE APPROVAL` and `APPROVE` in one transaction, and later revoked again. No copy of the state then reached its root, and a version vanished from the history.

**Cause.** The revocation left a version in the history, and the approval a live row with the same `_since`. The later revocation moved that row to a key that was taken.

**Fix.** Under rules 5, the approval deletes the version that its own transaction has left. Under rules 3 and 4, validators keep such a transaction out of their mempools. It still makes no block invalid, since validators of 0.3.0 would disagree.

**Tests.** `a_vote_that_is_revoked_and_given_again_in_one_transaction_is_one_version` and `older_rules_keep_an_approval_that_follows_its_revocation_out_of_mempools_but_not_out_of_blocks`.

**Cost.** Under rules 3 and 4, each transaction is decoded once more as it enters a mempool. That was not measured.

**What is left.** Under rules 3 and 4, a Byzantine leader or one of 0.3.0 can still order such a transaction. Withholding the first vote from its block would stop that. A pair of versions that is stored already is not mended, and can still collide after the vote for rules 5.
A peer that gossips such transactions is not charged for the waste.
