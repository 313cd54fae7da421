---
state: fixed
---

# X5: a query of 600 bytes takes the proxy 2 GB

**Found by** an independent test of bad input.

**How it showed.** It had `BETWEEN` nested 22 deep, on `pg_catalog`.

**Cause.** The operand is lowered once for each comparison, and a step costs about 200 bytes where 24 are counted.

**The fix.** The nodes are counted as they are made. A query may have 131,072, which is 16 for each token of the longest.

**Test.** `troth: proxy::interpreter::a_short_query_on_the_catalogues_takes_little_memory`, with `BETWEEN` and with `CASE`.

**Cost.** Such a query is refused at a smaller depth than before.
