---
state: fixed
---

# R3: an outage passed for a missing table

**Found by** an independent check of a cluster's record under faults. It was known as G55 for the proxy and imports.

**How it showed.** With its servers away for over 5 s, a new client said that an added table did not exist, and exited with 1.

**Cause.** The request for the catalogue dropped every error, and the old catalogue then gave the verdict.

**The fix.** That request takes the whole timeout, and its failure is the error. The command adds a note with what is wrong by the schema that it knows. In the proxy the wait can be cancelled.

**Tests.** `troth: old_catalogues::a_statement_is_refused_only_by_a_catalogue_that_has_been_proven`. `spoilers: slow_schema` had pinned the 5 s and accepted any error. It now demands a timeout, and an independent review found it as strict.

**Cost.** Offline, a mistyped name takes a whole timeout. The proxy's queries on PostgreSQL's catalogues fail during an outage, where they gave the last schema seen.
