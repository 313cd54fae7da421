---
state: fixed
---

# E12: the wait for a saved answer's date was not counted

**Found by** an independent test of what lies between a phone and the validators.

**How it showed.** With `--save`, rows of 13 s ago had a proven age of 0.6 s.

**Cause.** The front ends took the warrant, and then asked for the date.

**The fix.** `prove_date` takes the answer itself, ages it and checks the limit.

**Tests.** `troth: ages::the_wait_for_the_date_of_a_saved_answer_counts`.

**Cost.** None.
