---
area: imports
summary: Which numbers are times; an import reads everything before it sends; which lines must share a transaction
---

# An import checks and gathers its whole file first

## The problem

Independent reviews found three ways in which a file stored what its author did not mean.

- A spreadsheet's date `46085`, and `2026`, `202603` and `4032026`, became times in 1970.
- Of gifts of 50, 12.5 and 2000 pounds, the first and last were published as cents, and only the second was refused.
- Only 20 of a sound journal entry's 22 lines were stored, because its last line lay at the end of the file.

## Times

[The earlier rule](bugs/2027-01-05-bug-Q7-a-date-without-dashes-became-a-day-in-1970.md) listed the numbers that look like dates, and such a list is never complete.
The new rule lists those that cannot be dates. `--unix-seconds` reads every number that 0.1.0 accepted as the same time, so its foundings can still be checked.
Quoted numbers in SQL and text parameters were already refused. Integers there remain unix seconds, as documented.

## Checking first

Reading the file twice cannot work for a pipe, and needs a guard for each chunk. The import now parses once, into a nameless file, and sends from that.
It hashes a regular file again before sending, since one that is still being written can end in a torn number.
The scratch files are in the home, because `/tmp` is often memory.

## Gathering

Only the chosen design was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Bind the whole group of every `FOR EACH` rule | A fund under a solvency rule could never import more than one transaction of lines. |
| Bind only equations | Loses adjacent lines that need each other under `count(*) >= 2`, which used to work. |
| Ask the network for each group's totals | The groups would differ between a run and its resumption. |
| Bind equations whole, and otherwise a shortfall with the lines that mend it | Chosen. A rejected shortfall is tried line by line, since stored rows may cover it. |

A map of groups in memory grows with the file, and the shipped binary may not link SQLite. So the import uses an external sort and a union-find in a file.
The client cannot know a transaction's work, which depends on the state. The limit of 5,000 lines is what Openhand's large table is known to take.

A position in the file no longer describes progress, so the record has a version 2. A record of version 1 has its signed transactions settled first, and its other lines are then gathered as a file of their own.
Two imports by the released binary were killed and then finished by the new one, with exactly 200,000 and 60,000 rows.

## Measurements

Both sides are optimised development builds, run alternately against one local server. The load average was 70 to 770 on 32 cores, so the wall times are rough.

| File | Before: wall; client CPU | After: wall; client CPU | Memory before; after |
|---|---|---|---|
| 1M lines, no rule: the cost of checking | 24.3, 17.7, 20.3 s; 2.3, 2.3, 2.6 s | 24.3, 19.0, 17.4 s; 2.7, 2.6, 2.5 s | 43; 45 MB |
| 60,000 adjacent legs: that of gathering too | 7.7, 9.3, 7.8 s; 0.25, 0.24, 0.18 s | 8.0, 8.0, 7.8 s; 0.42, 0.39, 0.30 s | 39; 39 MB |
| 60,000 legs, debits first | not timed: it calls sound lines bad | 7.8 s; 0.36 s | 38 MB after |

Checking and gathering alone took 2.9 s for 1M scattered legs and 23 s for 5M, in 45 MB each. That is worse than linear, and the cause was not looked for.
Of 76 variants of a sound file, `import` and `--load` misread none and refuse 41. Nine of those are ordinary forms, such as semicolons.

## An independent review

**The migration held.** The released binary began 18 imports, into tables with no rule, an equation and an inequality, and was killed after 0.15 to 6 s, by when some had ended.
The new binary was killed once more in each, and then finished it with exactly the expected number of rows. Of 78 ways to write a time, none was read against the documented rule.

**A group could pass the limits on size and still take too much work,** so it was rejected after other groups had been stored.
A formula in the client would have repeated the servers' prices. The import instead rehearses each group of an equation in empty tables in memory, with the servers' own code.
In an empty table with a unique constraint and four further indexes, the rehearsal and a real server both put the limit between 2,800 and 3,000 lines.
Checking, gathering and rehearsing 205,000 lines for that table took 3.4 s of CPU and 50 MB.
The rehearsal cannot see stored rows, so the servers may still reject a group that is close to the limit.

**Gathering is linear in CPU time.** One run each took 4.9 s for 1M scattered legs and 22.1 s for 5M, on a busy machine, while the wall times were 5.6 and 33 s.
So the excess is time spent waiting. A third of the CPU time is in the kernel, probably for the union-find's reads of 8 bytes. It was left as it is, since sending takes over ten times as long.
