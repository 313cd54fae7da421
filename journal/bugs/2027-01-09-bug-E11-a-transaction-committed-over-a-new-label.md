---
state: fixed
---

# E11: a transaction committed over a row with a new label

**Found by** an independent test of what lies between a phone and the validators.

**How it showed.** On a network that 0.1.0 founded, a new client summed the rows whose label was `LIKE` a pattern. A matching label was added and used, and the transaction still committed.

**Cause.** `TransactionBuilder` looked `troth_proposals` up in the catalogue from before the query. Rules 1 have no such table, so the range was silently left out.

**The fix.** `PagedQuery::schema_ranges` takes it from the first reply's catalogue. The upserts of [D1](2027-01-09-bug-D1-an-upsert-went-by-a-dropped-unique.md) use the same range.

**Tests.** `governance: replanning::an_enactment_aborts_a_reader_of_labels_that_was_planned_under_rules_1`.

**Cost.** None.
