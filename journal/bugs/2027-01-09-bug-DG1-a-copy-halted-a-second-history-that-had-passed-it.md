---
state: fixed
---

# DG1: a copy halted a second history that had passed its height

**Found by** an independent review of DC1's fix, before it was merged.

**How it showed.** A validator started from a folder of the first history, and the second history stopped.

**Cause.** The check at the start looked only for a lower header with a later date. But the harm is done by a higher view.

**Fix.** The validator compares the block at its own height, and that of its log. [DC1's entry](2027-01-09-bug-DC1-a-plain-restore-halted-a-second-history.md) has the rest.

**Test.** `a_server_whose_log_the_second_history_has_passed_starts_no_engine`.

**Cost.** That of DC1.
