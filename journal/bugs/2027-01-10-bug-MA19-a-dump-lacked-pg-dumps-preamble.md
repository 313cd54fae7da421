---
state: fixed
---

# MA19: a dump lacked `pg_dump`'s preamble

**Found by** an independent review of the code.

**How it showed.** It was found by reading. A role's `statement_timeout` could end a load, and a full disk could leave out a `UNIQUE` with only a warning.

**Cause.** The script left the time limits as they were, and caught `WHEN OTHERS`.

**Fix.** Dumps and replicas turn the limits off. A dump catches only the errors by which PostgreSQL refuses a statement's words or its rows.

**Tests.** `a_full_disk_fails_the_load_and_leaves_out_no_constraint` and `a_dump_compares_text_as_the_ledger_does_and_heeds_no_time_limit` in `crates/troth/tests/troth/proxy/dump.rs`.

**Cost.** None.
