---
state: fixed
---

# R1: a subscription to `SELECT *` ended at a new label

**Found by** an independent check of a cluster's record under faults.

**How it showed.** The table gained a column, and later an enumeration that the query read as text gained a label. `troth watch` exited with 5.

**Cause.** The query was planned again by the newest catalogue, and `*` had grown.

**The fix.** It is planned by the catalogue that it began under, with the new labels.

**Tests.** `troth: old_catalogues::a_subscriber_to_all_columns_begins_with_todays_and_keeps_them_at_a_new_label`.

**Cost.** A subscription keeps that catalogue in memory.
