---
state: fixed
---

# E4: a transaction's own `DELETE ... LIKE` was shown without a new label

**Found by** an independent test of what lies between a phone and the validators.

**How it showed.** A new client deleted the gifts and summed the rest in one transaction. It got 60, where 40 was right.

**Cause.** Such a write divides by zero at a label that its client did not know, so that validators reject it. A query's scan takes that for false.

**The fix.** Every write that reads labels as text fetches the catalogue first. If a label comes after that, a query on the table fails.

**Tests.** `troth: old_catalogues::a_write_with_like_covers_a_label_that_its_client_had_not_heard_of` and `governance: replanning::a_query_does_not_show_an_own_write_that_a_new_label_has_outdated`.

**Cost.** One round trip for each such write.
