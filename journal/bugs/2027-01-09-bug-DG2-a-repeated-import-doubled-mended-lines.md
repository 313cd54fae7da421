---
state: fixed
---

# DG2: a repeated import doubled lines that another file had mended

**Found by** an independent review of U16's fix, before it was merged.

**How it showed.** Rejected lines were corrected and imported from another file. A repeat of the first import then stored them again.

**Cause.** The fix made a repeat try all rejected lines again.

**Fix.** It does so only if no other file can have stored them.

**Test.** `a_rejected_line_that_another_file_has_mended_is_not_stored_again`.

**Cost.** Some repeats still pass over rejected lines.
