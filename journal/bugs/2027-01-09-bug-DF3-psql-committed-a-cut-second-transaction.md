---
state: fixed
---

# DF3: `psql -1` committed half of a script's second transaction

**Found by** an independent test of the proxy's fixes.

**How it showed.** A script that was cut after `BEGIN; ...; COMMIT; BEGIN; DELETE ...;` committed the `DELETE`.

**Cause.** G11's fix looked for a nested `BEGIN`, but the script's first `COMMIT` had ended psql's transaction.

**The fix.** The proxy remembers psql's bare `BEGIN` until a bare `COMMIT` or `ROLLBACK`, and counts each `BEGIN;` in between.

**Test.** `troth: proxy::damaged_scripts::a_single_transaction_of_psql_does_not_commit_a_file_that_ends_inside_its_second`.

**Cost.** With `-1`, or with `AUTOCOMMIT` off, the last `COMMIT` of such a script needs its `;`.
