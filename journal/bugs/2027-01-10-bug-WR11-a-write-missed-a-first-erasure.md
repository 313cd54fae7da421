---
state: partly fixed
---

# WR11: a write took an erased value for one that was not erased

**Found by** an independent test of writes, and by one of the clients (CL4).

**How it showed.** An idle client's `UPDATE ... WHERE erased_at(name) IS NULL` published the name again, and a false `ASSERT` passed.

**Cause.** The call becomes NULL while the column has no marks, and gaining marks does not count as an alteration.

**Fix.** Such a write fetches the catalogue first, and carries a guard that the column has no erasure. A constraint, a partial index or a materialized view is never bound again, so a proposal is refused if one calls it for a column without marks. So is a schema file under rules 5. One that was declared before keeps its NULL, and must be dropped.

**Test.** `a_write_that_takes_a_column_for_never_erased_fails_once_it_has_been`, in `crates/testkit/tests/governance/meaning.rs`, and `validators_keep_no_mark_of_erasure_as_a_null` in `kept_meaning.rs` beside it.

**Cost.** One round trip and one guard, until the column has marks.

**Wrong guesses.** To have the client compute the write would not have covered `ASSERT`.
