---
state: fixed
---

# Q35: an import cut its batches through a group

**How it showed.** An independent tester imported 800 balanced entries of three adjacent lines each, under `FOR EACH (entry) CHECK (sum(amount) = 0)`.
After 100 s the import had stored nothing, and had called 346 sound lines bad.

**The cause.** The rule is checked as each transaction ends. The import cuts its rows in three places: when a batch is full, when it exceeds what the link carries, and when it was rejected.
All three ignored the groups. One cut inside an entry got a batch rejected, its parts were cut inside entries too, and a single line never balances.
The fix of [Q26](2027-01-06-bug-Q26-an-import-called-sound-payments-bad.md) had kept the order of the lines, but assumed that none needs a later one.

**The fix.** All three now cut between groups where there is such a place. A group is split only if it was rejected alone, or does not fit in a batch.
Where the groups of several rules overlap, the rules that are equations are respected first, and then those that were declared first. The record's format is unchanged.

**The tests.** `import::the_adjacent_lines_of_a_double_entry_are_sent_together`, and `only_the_lines_of_an_unbalanced_entry_are_bad_wherever_batches_end` for other sizes of groups, rows and windows.

**The cost.** Batches of a table with such a rule can be smaller than before. Other tables are cut as they were.

**What is unchanged.** When a group is rejected alone, those of its lines that satisfy the rule without the others may be stored. The rest are named as bad.

**What is left.** Lines that need each other are still called bad if a cut falls between them. That can happen if they are not adjacent, or exceed 2,000 lines or the smallest window, which holds about 60 KB of rows.
It can also happen if the groups of two rules never end at the same line within a batch.
Gathering distant lines would change the order of the file, which Q26 needs, and a group of any size cannot fit in one transaction. We did not try it.
`the_lines_of_an_entry_may_lie_far_apart` shows the first case, and is expected to fail.

**Review.** An independent tester reran the first case, and imported four files with 66,000 lines in all, under two overlapping rules. Their entries had 2 to 900 lines, and in each file one entry was NULL.
Exactly the lines of the six unbalanced entries were called bad, and one import was killed 15 times without harm. A file with nine overdrafts among 6,566 lines took as long as before.
Groups of just over half a batch double the time: 60,000 lines in groups of 1,001 took 59 transactions and 15 s, where they had taken 30 and 7.5 s.
