---
state: fixed
---

# TA1: a staff key held up its revocation at a mirror

**Found by** an independent test of the promises.

**How it showed.** While many writes of a staff key waited at a mirror, its member's `REVOKE KEY` through that mirror waited behind them. It expired if the validators were holding that member back for low disks.

**Cause.** The mempool has one lane for a member's own key and one for its staff. But a mirror shared out its connections to upstreams by member, in the order of arrival.

**Fix.** Each lane leaves one of its member's turns to the other. No other queue of a server goes by the member alone.

**Test.** `troth: open_files::a_staff_keys_writes_do_not_hold_up_its_revocation_at_a_mirror`.

**Cost.** None beyond that of [TA3](2027-01-09-bug-TA3-held-back-members-took-a-mirrors-turns.md).
