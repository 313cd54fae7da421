---
state: open
---

# KN41: small faults of commands and drivers

**Found by** independent tests of ORMs, drivers and the operator's tools, which noted them in passing. Their causes were not traced, and they have no test.

- `drizzle-kit push` ends without a message.
- A publisher whose check fails says that "the server stopped". A local cluster's publisher drops a password from `network.json`.
- A proxy that was started with `SIGHUP` ignored can end with its terminal.
- In JDBC a result names no table, so `isAutoIncrement` is false and an updatable `ResultSet` fails. `getImportedKeys` names the parent's primary key for a key that refers to a `UNIQUE`.
- In the proxy, `has_table_privilege` is true for a missing table, `pg_get_serial_sequence` is NULL, and a `DESC` index is reported as `ASC`. In another time zone, `SELECT concat(now()), current_user` gives UTC.
- The proxy refuses `= ANY($1)` with an empty list, `current_timestamp(3)`, and `$tag$` strings in an `INSERT`.
- A cache that sends a stale copy and is then silent delayed a query by 1.36 s, where 700 ms are promised.
- A mirror that restarts while no validator runs serves no last known state.
- If validators restart in a halt below a backup's height, `backup take --allow-stale` says that their history lacks its block.
- Under rules 3, a proposal with `SET NOTICE` is sent, and ends as `unknown`.
- A clone's `troth_erasures` is empty, although its rows have erased values.
- `disk read` of 1.3M groups failed for a client's budget of 32 MiB, which should not bind it.
