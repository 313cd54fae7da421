---
state: fixed
---

# TB6: through the proxy, `now()` moved within a transaction

**Found by** an independent test of the proxy.

**How it showed.** At the default level, two queries of one transaction gave two times. So `due < now()` and `due >= now()` could miss a row.

**Cause.** `now()` was the date of the block that a query reads, and under `READ COMMITTED` each reads the newest.

**Fix.** The proxy keeps the date of the transaction's first query of the present, and gives it to later ones with their SQL, so it also outlives planning again. Their rows are still current, and `AS OF` still gives its own block's date.

**Test.** `troth: proxy::settings::now_stands_still_within_a_transaction_whose_queries_show_the_present`.

**Cost.** As in PostgreSQL, `now()` grows old on a connection that a driver leaves in a transaction.
