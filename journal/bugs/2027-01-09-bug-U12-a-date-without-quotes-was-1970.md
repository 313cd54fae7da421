---
state: fixed
---

# U12: a date without quotes meant 1 January 1970

**Found by** an independent test of a treasurer's work.

**How it showed.** `day >= 2026-12-14` counted every row, and the same in an `INSERT` stored 1970-01-01.

**Cause.** A constant number is unix seconds wherever a time is wanted, and this one is 2000.

**The fix.** A number is refused there if it is written like a date with `-` or `/`, or its digits spell one. For a `DATE`, so is any number before 1973 that is not a midnight, such as a year. Refusing all arithmetic would have broken `1767225600 + 86400`, which is documented.

**Tests.** `troth: meaning::a_date_without_quotes_is_not_taken_for_unix_seconds`.

**Cost.** A few unix times of August 1970 must be quoted as times. A saved answer with such a date is refused, with the reason.

**A wrong guess.** We thought that nobody writes such unix times, but the test of the limit on work inserts thousands of small ones. So an `INSERT` goes by the first row of each column.

**The second fix.** Beside a timestamp, a bare year or `14122026` was still a time in 1970. Now the digits of a year from 1900 to 2099, of a month such as `202612`, and of a day with its year last are refused too.
Other small numbers stay unix seconds, as documented.

**Review.** An independent review found that both fixes refused what earlier releases had stored: saved answers, views, and the schema file that a joining party reads. Views and the schema files of rules 1 and 2 now keep their meaning.
An old saved answer is refused only for a date with separators, such as `2026-12-14`. The test is `answers: calendar::text_that_earlier_releases_have_stored`.
The same review covered the second fixes of V3, W2, W4, W6 and D6, and those of W8, CB4, CB6 and G20, and asked for no other change.
