---
state: fixed
---

# FD11: a write whose `BEGIN` was lost still committed

**Found by** an independent test of G12's fix.

**How it showed.** The write ran if it had a variable, or if the `ROLLBACK` lacked its `;` or followed a `\x`. A write that had been rehearsed with `AUTOCOMMIT` off was newly refused.

**Cause.** Statements were matched by their whole text, and the reader knew none of those forms.

**Fix.** It knows them. A statement with a variable is matched by its verb.

**Test.** `troth-proxy: a_lost_begin_is_noticed_beside_variables_and_not_assumed_without_autocommit`.

**Cost.** Such a damaged file has its other lone writes of that verb refused too.
