---
state: fixed
---

# MA5: a schema from `pg_dump` dropped the safeguards

**Found by** an independent review of the code.

**How it showed.** Given a dump of Openhand's own schema, `schema diff` proposed to drop 17 rules, 6 views and 9 indexes, with no warning.

**Cause.** A dump cannot hold `OWNED BY`, `REVOKE` and the like, and the command took their absence for a wish.

**Fix.** The command recognises a dump, keeps what that need not hold, and lists it. It warns of every rule that a proposal drops, also by `CASCADE`. See [the proof of a migration](../2027-01-10-schema-diff-proves-its-result.md).

**Tests.** `it_names_each_rule_that_it_drops_and_keeps_those_that_a_dump_cannot_hold` in `crates/cli/src/schema/tests.rs`, and `crates/troth/tests/troth/proxy/schema_diff.rs`.

**Cost.** A view that is missing from a dump must be dropped by hand.
