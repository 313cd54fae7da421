---
state: partly fixed
---

# CH3: a witness that had seen a future date ignored every later history

**Found by** an independent test of the chain on real processes.

**How it showed.** After a restart that escaped fast clocks, the witness took no header of the new history, and did not veto its rollback.

**Cause.** It ordered headers by their dates alone.

**Fix.** A header that a proven restart has given up gives way to any certified one. That holds for `witnessed` and `watched`, and in a mirror.

**Tests.** `a_witness_that_has_seen_dates_in_the_future_protects_the_history_that_replaces_them`.

**What is left.** Rules 1 to 3 name no history, so no proof orders two of theirs. There the witness's folder must be emptied after such a restart.
