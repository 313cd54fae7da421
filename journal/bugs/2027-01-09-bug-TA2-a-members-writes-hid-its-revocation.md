---
state: fixed
---

# TA2: near a full disk, a member's own writes hid its revocation

**Found by** an independent test of the promises.

**How it showed.** A member that was held back went on sending 500 writes a second with its own key. About half of its revocations expired.

**Cause.** A leader looked for a transaction that may pass only among the lane's newest 64.

**Fix.** While a member is held back, its lane notes each such transaction as it arrives.

**Test.** `later_writes_do_not_hide_a_held_back_members_revocations`.

**Cost.** When a member is first held back, the short transactions in its own lane are decoded once under the mempool's lock.
