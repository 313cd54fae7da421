---
state: open
---

# G78: a slow server votes late after a restart with a wrong clock

**Found by** a storm, on seed 81830543.

**How it showed.** It had not voted 5 s after its clock was corrected and it had executed again all that it had.

**Cause.** Its log was far ahead of its execution, and it executes that before it votes.

**Fix.** None was tried. 898deeab had moved the start of the storms' limit to the end of the log, and that is taken back.

**Test.** `a_slow_server_that_restarts_with_a_wrong_clock_votes_within_5_s_of_the_correction` is expected to fail.

**Cost.** A storm on a new seed can again fail with "take no part, although their clocks have been corrected". One of about 2,000 did.
