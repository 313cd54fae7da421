---
state: fixed
---

# OP1: `schema diff` left a view on the old table

**Found by** an independent test of the operator's tools.

**How it showed.** A table was renamed and a new one took its name. The command said that the network had the schema, while a view still read the old table.

**Cause.** Views were compared by their text, but a stored view is bound to ids.

**Fix.** The wanted view is declared on a copy of the catalogue, and must give the same plan and columns as the stored one. See [the proof of a migration](../2027-01-10-schema-diff-proves-its-result.md).

**Wrong guess.** Equal plans seemed enough. But a view then kept a text that names a renamed table, so the texts must agree too, unless the file is a dump.

**Tests.** `a_view_is_compared_by_what_it_reads` in `crates/cli/src/schema/tests.rs`.

**Cost.** A view with `*` is declared again when its table gains a column.
