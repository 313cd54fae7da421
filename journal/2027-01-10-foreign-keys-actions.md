---
area: sql
summary: Validators run foreign keys' actions as the signer's own writes, and check deferred keys at the commit
---

# Deferred and cascading foreign keys

**The problem.** Django declares every foreign key as deferred, and most other schemas cascade. Troth refused both.

| Option | For | Against |
|---|---|---|
| The client deletes the children | no new rules, and a transaction sees the effect | it aborts if a child is added meanwhile, and a plain write would need a read |
| **Validators do** | it never aborts, and holds for every client | the client cannot foresee the rows |

The actions are a second rule with the foreign key's name, so the old encoding stays, and dropping the constraint drops both.
In PostgreSQL an action runs as the table's owner. Here it is the signer's write, or one member could delete another's rows, or an append-only table's, through their parent.

A key that must wait is checked by its value: it fails only if some row refers to it and none holds it. So a row that is inserted and deleted again raises nothing.
All children are found before any is changed, so two parents can swap their keys. Actions run from a queue, so a long chain needs no stack.

The history cannot tell a statement's rows from those of a cascade into the same table. Such a write takes its count and its `RETURNING` from a query.

**What is left.** A transaction is refused a query of a table that its actions may have changed. Showing it needs the client to follow the cascade across tables.

**Tests.** `deferred_and_cascading_foreign_keys_agree_with_postgresql` runs 1,500 random transactions on six tables. `answers: cascades` has the rules of Troth's own.

## An independent review

**An update lost rows.** `UPDATE t SET shelf = 2, n = 7 RETURNING id` became one statement for each row. In a table that refers to itself by `shelf`, the first one's cascade moved the other rows, whose statements then found nothing.
It is now one statement. If the client must compute a value for each row, such an update is refused.

**A cascade left a key's scope.** A staff key that might only delete funds could delete their gifts too. The scope is now checked where an action finds rows. Checking it beforehand would cost a walk of the catalogue for each statement.

`troth dump`, `pg_constraint` and `table_constraints` lacked the actions. Rules over sums held against a cascade, and a failed job and `DROP CONSTRAINT` each took the actions away with the key.
