---
state: fixed
---

# FC9: a backup of the present history was refused as given up

**Found by** an independent test of the operator's tools.

**How it showed.** A network started again to be rid of dates that had run ahead. A late validator then refused a backup of the new history.

**Cause.** The history with the later date was taken for the later one.

**Fix.** A restore ignores a file `executed` whose date is ahead of the machine's clock and `clock_ahead_s`.

**Test.** `a_history_whose_dates_ran_ahead_does_not_make_a_backup_of_the_next_seem_given_up`.

**Cost.** With a slow clock, a backup that was given up is noticed only at the start.

Proofs of epochs are still judged by their dates alone, which is listed under O9.
