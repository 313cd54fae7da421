---
state: open
---

# CL9: a prepared query on the catalogues never sees a change

**Found by** an independent test of the proxy and ORMs.

**How it shows.** A new column was still missing from `information_schema` after 30 s, under `--strict`.

**Cause.** `Session::prepare` refreshes the catalogue, but `Session::run` does not for a local query.

**A fix to try.** Refresh there too if the query shows the schema.

**Test.** The expected failure `cl9_...` in `crates/troth/tests/open-bugs`.
