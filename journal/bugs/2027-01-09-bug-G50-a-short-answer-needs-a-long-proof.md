---
state: open
---

# G50: a short answer can need more proof than a phone accepts

**Found by** measurements of audit questions.

**How it showed.** A count with `LIKE '%text%'` over 19 MB of rows is refused under the 8 MiB that browsers and phones allow. The first release allowed 256 MiB everywhere, and PR2 names that change.

**Cause.** A proof that no other row matches must show each row that no index or summary rules out.

**Fix.** None was tried.

**Test.** `a_phone_gets_a_short_answer_that_no_index_serves` is expected to fail.

**Cost.** None.
