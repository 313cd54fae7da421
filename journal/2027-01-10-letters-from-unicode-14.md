---
area: sql
summary: Case and classes of letters come from fixed tables of Unicode 14.0, and what was declared earlier keeps ASCII
---

# Letters from Unicode 14.0

**The problem.** `name ILIKE 'колод%'` proved that the fund `Колодцы` does not exist. Troth had PostgreSQL's locale `C`, which few databases use.

**Which tables.** PostgreSQL 15 in `C.utf8` asks glibc, and Debian 12's has Unicode 14.0. It gives 1,433 letters a lower case and 1,450 an upper case, one letter for one.

| Option | Result |
|---|---|
| Rust's `char::to_lowercase` | It changes with the compiler, which would fork a chain. It also turns `ß` into `SS`, which PostgreSQL does not. |
| ICU4X or `regex` | Their tables follow each release, so the rules would pin an old dependency for ever. |
| Tables printed from glibc, as runs with a step | Chosen. A test pins their hash, and another compares every code point with PostgreSQL. |

**Regular expressions.** `regex-lite` knows only ASCII. I first meant to keep it, and to write `\w` out as its 761 ranges. But it tries ranges one by one, so a `CHECK` would have to pay for hundreds of comparisons at each byte.
Renumbering the letters so that each class is one range still left ignoring case, which can add hundreds of ranges. Neither was built. The parser that decided which patterns are taken now also writes a Thompson program, and 50 lines run it.
One engine serves both alphabets. `regex-lite` stays in the tests, which hold the ASCII alphabet to it on every pattern of up to five of 14 characters, and on random ones.

I had guessed that `~*` folds both sides. In PostgreSQL a letter stands for its lower and its upper case, so `'ς' ~* 'σ'` is false, and so is `'ǅ' ~* 'ǅ'`, although `'ǅ' ~* '[ǅ-ǅ]'` is true.

**Old networks.** No scan ever held a text function: the client applies them. So queries are right against any server and under any rules, and no verifier changed. To prune, a scan lists the spellings of the first five letters as plain comparisons, which now also serves `ILIKE 'abc%'`.
A letter can have up to four spellings, of different lengths: `k` has the kelvin sign. The list is capped at 72.

**What keeps its meaning.** The old tags of functions and of the unique index stay ASCII, and new tags need rules 4. `lower` and `upper` were one rule in ASCII, but not in Unicode, so the new index records which it is.
A view founded under rules 4 begins with a comment that says so. Saved answers go by their planner, which is now 5. An index on `lower(name)` was always in the order of `name`, so no query could trust it wrongly.

**Prices.** Those of the new functions are estimates from the number of look-ups, at 16 steps for a byte. They were not timed.

**Not done.** Text still sorts by bytes, as it does in `C.utf8`. `COLLATE` is not parsed, and `[[:punct:]]`, `[[:print:]]`, `[[:graph:]]` and `[[:cntrl:]]` are refused.
