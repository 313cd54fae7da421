---
state: open
---

# ST6: a transaction's time grows with the square of its writes

**Found by** an independent test of the system's limits.

**How it shows.** Each further 500 inserts took the proxy 1.0, 1.5, 2.0, 2.4, 2.7 and 3.3 s of processor time.

**Cause.** `Rehearsal::load` goes through all earlier steps for each statement, and `check_size` encodes them all again.

**A fix to try.** Index the effects by key, and keep a running size.

**Test.** None, since it would compare times.
