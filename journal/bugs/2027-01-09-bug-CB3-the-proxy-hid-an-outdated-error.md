---
state: fixed
---

# CB3: a new proxy refused a query on an added column every time

**Found by** an independent test of the clients and the proxy.

**How it showed.** The query also had a `WITH` without a table, or `generate_series`.

**Cause.** The interpreter of catalogue queries then tried it too. Its error replaced the ledger's, which alone said that a newer catalogue might help.

**The fix.** The error keeps that mark.

**Tests.** `troth: proxy::old_catalogues`.

**Cost.** A failing query on the catalogues takes a round trip.
