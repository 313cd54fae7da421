---
state: fixed
---

# DR2: a kill during the first start lost its word

**Found by** an independent review of the restart rule, on real processes, before it was merged.

**How it showed.** The next start waited for `troth disk vouch`.

**Cause.** The word was erased before the first mark was written.

**Fix.** It is erased afterwards.

**Test.** `first_starts::kills_during_the_first_start_leave_no_need_for_a_command` kills each of four new validators at each of its calls, until its word is gone. It fails once the fix is taken back.

**Cost.** None.
