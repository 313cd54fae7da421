---
state: fixed
---

# CL9: a prepared query on the catalogues never sees a change

**Found by** an independent test of the proxy and ORMs.

**How it showed.** A new column was still missing from `information_schema` after 30 s, under `--strict`.

**Cause.** `Session::prepare` refreshes the catalogue, but `Session::run` does not for a local query.

**Fix.** `Session::run` fetches the catalogue for such a query, unless the same exchange has just prepared it.

**Test.** `a_prepared_query_on_the_catalogues_sees_a_later_change`, in `crates/troth/tests/troth/proxy/by_hand.rs`.

**Cost.** One round trip for each later run.
