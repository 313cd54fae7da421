---
state: fixed
---

# J8: a validator that lags kept 128 blocks that its reserve did not count

**How it showed.** An independent review of J5 read the consensus library, and then counted the live blocks in a simulation in which one executor stood still.
The count grew until that server was about 192 blocks behind, and then stayed level. It held the 64 blocks that the log had delivered, which were small, and 128 more.
Full blocks of the default size would take 268 MB, and the largest about a gigabyte (*computed*). No run showed a kill.

**Cause.** The library keeps each new final block in memory until it can deliver it. Its only limit is twice the number of blocks that may be unacknowledged, whatever their size.

**Fix.** The library may now have only four blocks unacknowledged, and so keeps eight. The reserve counts those at their largest, which is 66 MB.
`consensus/deliveries.rs` acknowledges four at a time as they are delivered, until 64 wait for the saver. So the executor, the saver and the mempool see the same window as before.

**Why it is safe.** A block may now be acknowledged before it is executed. The log delivers only blocks that are on its disk, it is trimmed only below the saved state, and since K1
a start reads back every block between the saved state and the last acknowledged one.

**Cost.** The least memory rose by 66 MB. The log syncs once more for every four blocks, and not for every twelve, so a replay gets at most four blocks for each sync.

**Wrong guess.** We had thought that a small window must delay the mempool's news of final blocks. That is so only if a block is acknowledged after its execution.

**Test.** `host::memory: the_worst_case_fits_in_the_least_server_while_it_lags` was an expected failure. It adds up limits, and runs no server, and we did not count the live blocks again.

**Not counted.** A replay asks for up to 32 old blocks at once. Each peer's queue for them is bounded, but the reserve counts only the faulty peers' queues (*read*).

**Review.** An independent tester read the early acknowledgements, the trimming and the changed figures in the tests of memory, and found no fault. It did not count the live blocks either.
