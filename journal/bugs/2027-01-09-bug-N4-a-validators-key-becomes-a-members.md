# N4: a validator's key can become a member's

**Found by** an independent test of governance.

**How it showed.** `ADD MEMBER` with a present or retired validator's key was enacted, and the key could write.

**Cause.** `keys::check_unused` does not look in `troth_servers`.

**Not fixed.** It needs version 3 of the rules, which has not been begun.

**Test.** `a_validators_key_cannot_be_proposed`, which is expected to fail.
