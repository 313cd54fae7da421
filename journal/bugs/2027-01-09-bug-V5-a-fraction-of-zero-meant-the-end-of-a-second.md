---
state: fixed
---

# V5: `AS OF '...:10.000Z'` meant the end of that second

**Found by** an independent comparison of answers with PostgreSQL.

**How it showed.** It showed a row that was written 458 ms later.

**Cause.** A fraction of zero counted as none.

**The fix.** In the dialect of planner 4 a written fraction always counts. Older files are read as before.

**Tests.** `answers: history::a_query_may_be_as_of_any_height_or_time`, which had pinned the old reading.

**Cost.** A program that spells a receipt's time with `.000` must drop the fraction.

**What is left.** A typed parameter, such as a JavaScript `Date`, cannot tell a warrant's round millisecond from a receipt's whole second. Drivers also write `.000` unasked. Both still mean the end of the second, since the other reading would miss the write of every receipt.

A second look found no way round that: the two arrive as the same value, and each reading is wrong for one of them. Marking a warrant's time would help only in JavaScript, and not through a driver. A warrant's height names its state exactly.
`answers: known_issues::as_of_a_typed_time_without_a_fraction` is expected to fail.

**The second fix.** The SDKs give a warrant on a whole second as one microsecond later, which `AS OF` reads as just that millisecond. [The decision](../2027-01-10-a-warrants-time-is-never-a-whole-second.md) has the options. The expected failure asked that every typed whole second be exact, which would break `AS OF` a receipt's time. `answers: history::as_of_the_typed_time_of_a_warrant` and `warrant.test.ts` replace it.
