# J6: one write through Node took 23 s (not reproduced)

**How it showed.** In [one run](chaos.md) at `6b87b21`, one of 25,281 commits took 23 s while at most three of twelve servers were faulty. That run's harness and record were not kept.

**What was tried.** Six writers used the TypeScript package in Node against 12 real servers, with a timeout of 60 s, and opened a new client for every third write.
Three servers at a time were paused, killed or emptied for 3, 8 or 25 s, and every second time they were consecutive leaders. The next fault began once all twelve were ready.
In two runs with 42 such faults, **all 8,207 writes committed, and the slowest took 4.0 s.** These were test builds on a busy machine. No server lied or was rolled back, no client was killed, and `6b87b21` itself was not run.

**Possible causes, none of them shown.**

- A server with a new disk then said that it was ready before it voted (T1). A harness that went by that could have had more than three servers out while it counted three, and the chain would have waited.
- A write's turns at its servers double during the first half of its life. With a long timeout, a write that meets about six useless servers in a row, as faults move, waits that long (*computed*).
- The reading of the time and the submission then had a timeout each. Since `8871726` a write has one deadline, so at the default of 20 s it would end as `unknown` instead.

**The test.** There is none, since nothing shows the fault.
