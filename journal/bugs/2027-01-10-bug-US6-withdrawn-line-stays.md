---
state: fixed
---

# US6: A withdrawn line stayed, or came back

**Found by** an independent test that imported a charity's books as a treasurer would.

**How it showed.** A fund was too high after the row's memo was erased, after a colleague imported the older export, and after an export's first line changed to `Returned`.

**Cause.** An erased row's id cannot be made again. A line that equalled a withdrawn row raised no doubt. A line that `[only]` left out did not extend the period.

**Fix.** An erased row is the account's if it was written with the account's rows, and is asked about if nothing tells. A returning line is asked about. A left-out line outside the period makes its own row missing.

**Test.** `a_withdrawn_line_neither_stays_nor_comes_back` in `crates/troth/tests/troth/import_accounts.rs`.

**Cost, and what is left.** Extending the period to left-out lines was considered and dropped: a pending line with an old date would make whole days missing.
