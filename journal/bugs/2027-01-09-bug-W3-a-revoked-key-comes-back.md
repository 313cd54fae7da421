# W3: a revoked key can be granted again

**Found by** an independent test of transactions.

**How it showed.** One transaction granted and revoked a key, and another member could then grant it.

**Cause.** Such a key leaves no version in the history of `troth_keys`.

**Not fixed.** It needs version 3 of the rules, which has not been begun.

**Test.** `a_key_that_one_transaction_has_granted`, which is expected to fail.
