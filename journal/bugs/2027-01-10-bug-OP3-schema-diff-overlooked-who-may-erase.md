---
state: fixed
---

# OP3: `schema diff` overlooked who may erase

**Found by** an independent test of the operator's tools.

**How it showed.** A schema without `ERASABLE` was called reached, and a member then erased the value. A wanted salt and another `INCLUDE` of a primary key passed too.

**Cause.** The command looked only for the differences that it had statements for.

**Fix.** A missing salt is proposed, and the others fail the command. See [the proof of a migration](../2027-01-10-schema-diff-proves-its-result.md).

**Tests.** `it_fails_with_whatever_would_be_left_before_it_proposes_anything` and `random_pairs_of_schemas_are_reached_or_refused` in `crates/cli/src/schema/tests.rs`.

**Cost.** None.
