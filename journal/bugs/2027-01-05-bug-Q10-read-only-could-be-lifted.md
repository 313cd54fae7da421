---
state: fixed
---

# Q10: `READ ONLY` could be lifted

**How it showed.** After `BEGIN READ ONLY` and a query, `SET TRANSACTION READ WRITE` succeeded, and a write committed.

**Cause.** Only the isolation level was guarded. Both modes were also looked up in the session's defaults at each statement, so to change a default changed the open transaction.

**Fix.** As in PostgreSQL, neither mode can be relaxed after a query, a write or a savepoint, a default holds only for later transactions, and `DISCARD ALL`
is refused inside a transaction. A `SET` that was rolled back could lift the session's default too, so a rollback now undoes it.

**Cost.** A transaction can make at most 10,000 changes to settings.

**Tests.** `proxy::read_only_cannot_be_lifted_after_a_query` and `proxy::a_rollback_undoes_a_set`.

**Review.** An independent review tried twelve more ways to lift the mode, beside PostgreSQL. Only a `PREPARE` differs: PostgreSQL counts it as the first query, and the proxy, which has read nothing yet, does not.
