---
state: fixed
---

# Q8: `ON UPDATE RESTRICT` was accepted and not enforced

**How it showed.** `UPDATE parent SET id = id - 1` moved a child to another parent. PostgreSQL rejects it.

**Cause.** The grammar dropped the word, and servers check a foreign key only at the end of a statement, which is `NO ACTION`.

**Fix.** A schema with `ON UPDATE RESTRICT` is refused. `ON DELETE RESTRICT` stays, since a `DELETE` cannot give a key to another row.

**Test.** A case among the refused schemas in `crates/sql/tests/schema.rs`.

**Cost.** Such a schema must say `NO ACTION`.

**Review.** An independent review tried other spellings, among them the clause as a table's constraint and after `ON DELETE`. Each was refused.
