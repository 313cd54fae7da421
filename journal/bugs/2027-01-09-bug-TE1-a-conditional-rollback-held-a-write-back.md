---
state: fixed
---

# TE1: a conditional `ROLLBACK` got an unrelated write refused

**Found by** an independent test of the fixes to the proxy.

**How it showed.** A sound script with `\if :bad`, `ROLLBACK;`, `\quit` and `\endif` in its transaction had an `INSERT` outside it refused for a lost `BEGIN`.

**Cause.** The reader of psql's files took that `ROLLBACK` for the transaction's end. Since TB2's fix, a later `SAVEPOINT` or `\copy ... TO` then counted against writes with the same verb.

**Fix.** A transaction counts as open if any path through the branches leaves it so. Only `\copy ... FROM` counts as a write, and reading stops at an unconditional `\q`.

**Tests.** In `troth-proxy`, `a_begin_is_lost_only_if_no_branch_leaves_a_transaction_open` and `an_export_before_a_rollback_holds_no_import_back`.

**Cost.** A lost `BEGIN` is missed after a transaction that only some paths end.

**Other options.** Ignoring every conditional end would also miss one after an `\if` that commits and an `\else` that rolls back.
