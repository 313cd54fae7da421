---
state: fixed
---

# TA4: near a full disk, a member could revoke or vote only five times

**Found by** an independent test of the promises.

**How it showed.** A member that was held back went on sending five writes a second with its own key. From the sixth on, its revocations were refused as overload.

**Cause.** Each block that took a revocation and left the writes behind counted as a setback, until the lane was backed up.

**Fix.** The lane of a held-back member's own key has no backlog, since its writes wait on purpose. Its room in the mempool is bounded as before.

**Test.** `a_held_back_members_revocations_do_not_back_its_lane_up`.

**Cost.** That key's other writes expire, where some were refused at once.
