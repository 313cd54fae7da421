---
state: fixed
---

# DV1: a second `CREATE TYPE` replaces an unused type

**Found** before 0.3.0, whose known issues list it with no source.

**How it showed.** Under `--dev` the type gets the second statement's labels, even in a block that catches `duplicate_object`.

**Cause.** The proxy holds an unused type in memory, and no rollback forgot it. So it let a second declaration replace the first.

**Fix.** Each transaction keeps an undo log of the unused types. A second declaration with other labels then fails with `duplicate_object`. The same one is still accepted, since the catalogues do not list the type yet, and tools look there first.

**Test.** `types_and_checks_are_declared_and_found_as_in_postgres`, in `crates/troth/tests/troth/proxy/migrations.rs`.

**Cost.** None.
