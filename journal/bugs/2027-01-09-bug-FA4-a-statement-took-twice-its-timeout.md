---
state: fixed
---

# FA4: a statement that named a new column took up to twice its timeout

**Found by** a record of requests, in an independent test of the core against the promises.

**How it showed.** Queries with a timeout of 30 s ended after up to 59 s.

**Cause.** The request for the newest catalogue had a whole timeout, and the statement then began another.

**Fix.** A plan carries the time that it has waited, and its answer's budget begins with that much used. The proxy, and the writes of `troth sql`, count it too. The SDKs' writes already did.

**Test.** `troth: old_catalogues::the_wait_for_a_new_catalogue_counts_towards_the_statements_timeout`.

**Cost.** Such a statement has less time on a slow link.
