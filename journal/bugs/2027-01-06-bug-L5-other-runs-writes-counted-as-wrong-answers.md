---
state: fixed
---

# L5: the benchmark called answers wrong when another run had written

**How it showed.** Two discarded runs reported 5 and 6 wrong answers. An independent review made 270 of 1,005, by starting a network again from the same genesis while the last run's load was still retrying. Every answer was true.

**The cause.** The plain database knows only this run's writes, and the benchmark looked for others only before its load began. A network that starts again from the same genesis and keys is the same network, so it takes the earlier load's transactions.

**The fix.** After a run against a remote network, each load machine counts `troth_receipts` with a strict read. Receipts beyond those of the run's own included and unknown writes are reported as `foreign_writes`.
Answers that differ are then undecided, the report says that others have written, and the exit code is still 1. [The documents](../../docs/restoring.md#a-copy-of-a-network-is-the-same-network) warn against copying a network.

**A wrong guess.** Counting rows, as the review suggested, would miss corrections, and would excuse a database that applied a write twice.

**Measured.** The review's script now gives 0 wrong and 278 undecided of 1,005, and at least 344 foreign transactions. With the runs kept apart it gives none of either.

**Cost and limits.** A remote run takes a second or two longer, or 20 s if the chain has stopped. Then, or if this run's unknown writes outnumber the foreign ones, or in a run with a flood or a hot fund, such answers are still called wrong.

**The test.** `bench: answers_that_differ_because_others_have_written_are_not_called_wrong`.

**Review.** An independent review found that a run with any differing answer still exits with 1, so a wrong answer can at worst be called undecided. That needs a receipt that the run cannot account for.
One of its own writes could give one, if it was proven to have expired and was included all the same. Expired writes now count as the run's own. That change has no test, since no server does this.
