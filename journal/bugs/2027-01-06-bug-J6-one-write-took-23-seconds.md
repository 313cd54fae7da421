---
state: open
---

# J6: one write through Node took 23 s (not traced)

**How it showed.** In [one run](../chaos.md) at `6b87b21`, one of 25,281 commits took 23 s while at most three of twelve servers were faulty. That run's harness and record were not kept.

**What was tried.** Six writers used the TypeScript package in Node against 12 real servers, with a timeout of 60 s, and opened a new client for every third write.
Three servers at a time were paused, killed or emptied for 3, 8 or 25 s, and every second time they were consecutive leaders. The next fault began once all twelve were ready.
In two runs with 42 such faults, **all 8,207 writes committed, and the slowest took 4.0 s.** These were test builds on a busy machine. No server lied or was rolled back, no client was killed, and `6b87b21` itself was not run.

**Paths that can take so long.** We then read the client for them, as it is now and as it was at `6b87b21`. Without the record, we cannot say which it was.

- *Faults that move.* A write's turns at its servers double during the first half of its life, so that a stalled chain does not draw twelve copies of every write. With a timeout of 60 s,
  the sixth server is called after 25.6 s. That run moved its faults, so five servers in a row could drop one write while only three were faulty at a time.
  The schedule has changed since, but it doubled then too. The write still finishes before it expires. Shorter turns would bring back the amplification of L1, so we left them.
- *An abort.* A transaction that aborts is tried again after a random wait, whose window doubles up to 32 s and is kept from one transaction to the next. That needs no faulty server at all (*read*).
- *The client's own faults.* That harness killed clients 504 times, and paused them too. Node has no file locks, so a process that died while it held its home's lock then cost the next one 5 s (*read*).

A server with a new disk also said then that it was ready before it voted (T1), so the harness may have had more than three servers out while it counted three.

**Three fixed faulty servers are not enough.** The fourth server hears of a write within 6.4 s, however long the timeout. A new client first needs a time reading, which three silent servers delay by 10 s,
but it then avoids those for the write. Three faulty leaders in a row add about 3 s. That is about 20 s at the very most (*computed*).
Since `8871726` the reading and the submission also share one deadline, so with the default timeout no single write can take 23 s.

**The tests.** `troth-client: late_writes` has the three fixed servers, and the five that follow one another. Nothing was changed, so both pass.

**Why no test is expected to fail.** Promise 10 says that a request finishes, and `guarantees.md` makes that "within the client's timeout". Nothing promises a shorter time, and this write committed. Even the check's 30 s would have allowed it.
A wait of this kind could break the promise only if some server heard of the write too late. `every_server_hears_of_a_write_well_before_it_expires` shows that the twelfth has it over 1.5 s before it expires, with timeouts from 20 to 600 s.
A test that demanded less would test a promise that nobody made. So the README lists the wait among the limits, and no longer as a bug. The run itself remains untraced.
