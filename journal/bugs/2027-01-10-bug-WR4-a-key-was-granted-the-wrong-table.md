---
state: fixed
---

# WR4: `GRANT KEY` gave a key the table that once had the name

**Found by** an independent test of writes, and by one of the clients (CL5).

**How it showed.** From a new home, `FOR ALL ON drafts` let the key delete from the table that had been renamed, and not write to the new one.

**Cause.** Neither the client nor validators counted a scope's tables among those of its statement.

**Fix.** The client fetches the catalogue first. It also adds a guard that is always true for each table, which validators hold to the plan.

**Test.** `a_key_is_not_granted_a_table_that_has_lost_its_name`, in `crates/testkit/tests/governance/meaning.rs`.

**Cost.** One round trip, and a guard for each table.
