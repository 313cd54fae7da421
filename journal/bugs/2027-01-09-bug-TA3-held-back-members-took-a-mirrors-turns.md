---
state: fixed
---

# TA3: members that were held back took all of a mirror's turns

**Found by** an independent test of the promises.

**How it showed.** Beside three such members, another's writes through the same mirror took 6 to 10 s, against 0.3 s.

**Cause.** A write keeps its turn for up to 10 s, and each member could have half of the turns.

**Fix.** An eighth of the turns is kept for lanes that have no write under way.

**Test.** `troth: open_files::nor_do_the_writes_of_two_members_hold_up_a_thirds`.

**Cost.** A few busy members together pass on up to an eighth fewer writes at once.

**Limits.** As many stuck lanes as that eighth has turns still use it up. Within one lane writes keep their order, so a revocation waits at a mirror behind stuck writes of the member's own key.
