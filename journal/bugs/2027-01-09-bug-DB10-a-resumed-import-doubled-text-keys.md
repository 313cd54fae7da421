---
state: fixed
---

# DB10: A resumed import stored lines twice

**Found by** an independent test of the earlier fixes to imports.

**How it showed.** An import with padded text keys was killed, and an overlapping export without the padding was imported whole. The first was then run again, and left 12,000 rows for 8,000 gifts, with exit code 0.

**Cause.** A run that resumes followed a plan that was made before the other rows came. Only made ids got a new plan. Even then, transactions that had been signed and never sent were sent again first.

**Fix.** Every run that resumes pairs its planned lines with the rows that were written since the plan, and leaves out those that have come under other keys. If there are any, it does not send its old transactions again, but waits to learn how they ended. Made ids and text keys now share one `Matcher`.

**Test.** The three tests of overtaken lines in `import_spellings`, which lose transactions at a relay, and `import_statements`. `golden::v2::imports_are_resumed_and_repeated_with_no_row_doubled` does the same with the records of both earlier releases.

**Cost, and what is left.** Such a run may wait for the life of a transaction. Planning again for every key was the suggested fix. It would have restored deleted rows, and cannot work for `--split-day new` or for lines with no key. The new test also showed that a plan for a split day could not be made again once the home remembered a later import. It now heeds only earlier ones. The random ledgers showed that lines which had come under the same keys were called bad. Those are now passed over too.
