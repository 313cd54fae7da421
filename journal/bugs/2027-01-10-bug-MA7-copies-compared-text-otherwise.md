---
state: fixed
---

# MA7: a dump and a replica compared text otherwise than the ledger

**Found by** an independent review of the code.

**How it showed.** Under `en-GB`, `max(name)` differed from the ledger's, and a dumped `CHECK` admitted a row that the ledger refuses.

**Cause.** Columns named no collation.

**Fix.** Dumps and replicas make the collation `troth_text`, and give it to all text. `COLLATE "C"` would not do, since with it `lower()`, `ILIKE` and patterns know only ASCII letters. An older replica gains the collation at its next start, or warns of the view that prevents this.

**Tests.** `a_dump_compares_text_as_the_ledger_does_and_heeds_no_time_limit` in `crates/troth/tests/troth/proxy/dump.rs`, and the test of an older replica.

**Cost.** An older replica in a database with a language's collation rebuilds its indexes on text once.
