---
state: fixed
---

# DF5: a dry run rejected a double entry after its first line

**Found by** an independent test of the proxy's fixes.

**How it showed.** Under rules 3, a psycopg pipeline outside `BEGIN` inserted +50, fetched its id, and inserted -50. A rule that each entry sums to zero rejected it.

**Cause.** D6's second fix checked the rules over sums in a dry run. That covers only the start of a transaction, and those rules hold only at its end.

**The fix.** That check is gone from rules 3, which were not released. The proxy cannot know whether more writes follow.

**Test.** `troth: proxy::by_hand::a_double_entry_need_not_balance_in_the_middle_of_a_pipeline`.

**Cost.** D6 remains for rules over sums.
