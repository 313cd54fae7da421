---
state: fixed
---

# D3: a new subscriber to `SELECT *` missed an added column

**Found by** an independent test of the clients and the proxy.

**How it showed.** `troth watch` with a new home showed the founding columns, and no change to a later one.

**Cause.** The plan was made before the first request.

**The fix.** `watch` fetches the catalogue, and then plans. That request also gives the height, so it replaces the old first request.

**Tests.** `troth: old_catalogues::a_subscriber_to_all_columns_begins_with_todays_and_keeps_them_at_a_new_label`.

**Cost.** One more round trip only if the height to resume from is above the first reply.
