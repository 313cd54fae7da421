---
state: open
---

# G19: the proxy ignored `search_path`

**Found by** a review of the documented limits.

**How it showed.** After `SET search_path = staging`, `DELETE FROM funds` deleted from the ledger. PostgreSQL finds no such table.

**Cause.** Settings that the proxy did not know were only stored.

**The fix.** If the path lacks `public`, a table or view without its schema is not found, also in a statement that was prepared earlier. `current_schema`, `current_schemas` and `pg_table_is_visible` follow the path. Values of `extra_float_digits`, `array_nulls` and `quote_all_identifiers` that would change a result are refused.

**Test.** `troth: proxy::settings`.

**Cost.** A program that names a schema which does not exist must drop that setting. Under such a path, a query of `WITH` cannot have the name of a table.

**What is left.** PostgreSQL computes constants while it plans, so it can fail for a value that no row needs. The proxy's queries on the catalogues give the right rows then. `a_query_on_the_catalogues_fails_for_a_constant_that_no_row_needs` is expected to fail. Types are found whatever the path is.
