---
state: fixed
---

# CL14: a long label stopped dumps and replicas

**Found by** an independent test of the clients.

**How it showed.** After a label of over 63 bytes was added, no dump loaded and every replica stopped.

**Cause.** PostgreSQL refuses such a label, and Troth accepted it.

**Fix.** A proposal's SQL refuses it too. An enumeration that has one already, or gets it from a schema file, is exported as text.

**Tests.** `no_name_or_label_costs_a_dump_its_rows_or_a_key` and `a_label_that_postgres_refuses_stops_no_replica` in `crates/troth/tests/troth/proxy`.

**Cost.** Such a column sorts as text in PostgreSQL, and a `CHECK` that orders its labels becomes a comment. `schema diff` fails on the `pg_dump` of such a copy, since the column's type differs.
