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
A view goes by the dialect in [its binding](2027-01-10-permanent-ids-and-bound-views.md). Saved answers go by their planner, which is now 5. An index on `lower(name)` was always in the order of `name`, so no query could trust it wrongly.

**Prices.** Those of the new functions are estimates from the number of look-ups, at 16 steps for a byte. They were not timed.

**Not done.** Text still sorts by bytes, as it does in `C.utf8`. `COLLATE` is not parsed, and `[[:punct:]]`, `[[:print:]]`, `[[:graph:]]` and `[[:cntrl:]]` are refused.

## An independent review

**The frozen rules.** The new matcher also runs under rules 1 to 3, so I read it beside `regex-lite` 0.1.9, and then ran it against the released `regex.rs` itself.
Of 5.4 million random patterns, 3.1 million were taken. They agreed in being taken and in size, in 49 million matches and in 114 million searches for a match's place.
The patterns had surrogates' neighbours, the kelvin sign, empty loops, and the limits on depth, length and repetition. Nothing had held the sizes, which set prices, so a test now pins their digest to the released code's.
The matcher stays. No library gives PostgreSQL's case under a fixed Unicode, and with one matcher no update of a dependency can change a frozen rule.

**Prices.** On a crowded machine, the best of seven runs of seven patterns took 0.4% to 51% of what Unicode is charged. In ASCII the pattern `x` took 97 ns a byte, against 72 charged and 22 in the library,
because each letter was looked up in four tables. ASCII letters now skip the tables. The prices of the unique index are still estimates.

**What broke.** A query with many conditions such as `lower(name) = 'kiki…'` had become too long to send, since the kelvin sign takes three bytes. The spellings now have a limit in bytes too.
The seeded test in which features meet now draws text outside ASCII, `ILIKE`, and constraints that ignore case.
