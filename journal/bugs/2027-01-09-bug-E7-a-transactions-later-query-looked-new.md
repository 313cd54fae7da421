---
state: fixed
---

# E7: a transaction's later query looked new

**Found by** an independent test of what lies between a phone and the validators.

**How it showed.** Rows of 12 s ago passed a limit of 2 s, with an age of 0.2 s.

**Cause.** The age counted from the new header, and the limit applied only to queries about the present.

**The fix.** The transaction keeps its first query's date, and later ones count from that. So does the proxy above `READ COMMITTED`.

**Tests.** `troth: ages::a_later_query_of_a_transaction_is_as_old_as_its_first`.

**Cost.** With `--max-answer-age`, a transaction can ask queries only for that long.
