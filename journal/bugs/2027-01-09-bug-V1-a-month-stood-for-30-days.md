---
state: fixed
---

# V1: a month stood for 30 days

**Found by** an independent comparison of answers with PostgreSQL.

**How it showed.** Two totals that differed only in those intervals were both 11, where one was 111. `--expect` took one query for the other.

**Cause.** Formulas compared constants by value and scale, and intervals are equal if their lengths are.

**The fix.** `Operand::is_same_as` compares the spelling too. Formulas, the frames of windows and the results of subqueries all go by that.

**Tests.** `troth: meaning::a_month_does_not_stand_for_30_days`.

**Cost.** None. The client works these totals out from rows, so an older file gives the right ones now.
