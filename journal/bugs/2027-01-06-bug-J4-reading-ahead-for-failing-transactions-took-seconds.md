---
state: fixed
---

# J4: reading ahead for failing transactions took seconds

**How it showed.** The journal had admitted it from reading the code, and later limits seemed to have closed it: a transaction gets only four rows read ahead, and none in a comb.
But we reproduced it. A member wrote 32 chains of keys, each 1,750 levels deep. A block of 2,600 transactions, each of which failed at its first statement and then named four keys of one byte,
took 2.9 s of CPU time. It was charged 328,000 units, which should take under 0.3 s.

**The cause.** Nobody pays for reading ahead, and its depth had no limit. A descent takes the bits beyond a key's end for zeros, so a short key can lead down a whole chain.
The sums that are foreseen for a rule such as solvency had a like fault: 1,000 failing transactions could have 2,000,000 units of them done (*computed*).

**The fix.** Reading ahead gives up after 64 levels. The same block now takes 26 ms. Sums are foreseen only up to 200 units for each transaction of the block, which is about twice the least that one pays.
Neither limit can change a result or a charge.

**A wrong guess.** The first test named long keys and counted reads, and passed. Long keys pay for their bytes, and a descent that ends at no row reads nothing.

**What remains.** A like block that named 9,400 rows of 33 KB near the top took 0.3 s of CPU time, which is about what it was charged. Units still do not count waits for the disk.

**The tests.** `unpaid_reads: reading_ahead_gives_up_on_a_deep_path` and `claims: foresight_takes_little_more_work_than_its_transactions_must_pay` fail without the limits.
They count reads and units, since a limit on time could fail by chance.

**The cost.** A row that lies over 64 levels deep is read only in its transaction's turn, as are costly sums beyond the limit.

**Review.** An independent review read the fix, and found no fault. Reading ahead only fills the cache. A foreseen sum is charged what it took, and work that runs out counts as the whole limit either way,
so a charge does not depend on what was foreseen. Nor does the choice of sums depend on the threads. The review did not repeat the timings.
