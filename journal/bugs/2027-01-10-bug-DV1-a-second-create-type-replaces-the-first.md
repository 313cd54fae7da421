---
state: open
---

# DV1: a second `CREATE TYPE` replaces an unused type

**Found** before 0.3.0, whose known issues list it with no source.

**How it shows.** Under `--dev` the type gets the second statement's labels, even in a block that catches `duplicate_object`.

**Cause.** It was not traced.

**A fix to try.** Raise `duplicate_object`.

**Test.** The expected failure `dv1_...` in `crates/troth/tests/open-bugs`.
