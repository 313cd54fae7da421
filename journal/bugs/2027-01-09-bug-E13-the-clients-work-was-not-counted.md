---
state: fixed
---

# E13: the client's own work counted towards no age or timeout

**Found by** an independent test of what lies between a phone and the validators.

**How it showed.** A join of 12,000 rows with themselves took 14 to 18 s under a timeout and a limit on age of 2 s, and had a proven age of 0.2 s.

**Cause.** The age was fixed when the reply came, and the evaluation then ran in one call.

**The fix.** `PagedQuery::age_until` dates each page as it is handed over, and checks the limit. A join pauses after about half a million pairs. The client then sleeps for a millisecond, so that it can be cancelled and other requests go on, and checks its deadline. A flag would not have done, since a browser delivers no message to a busy worker.

**Tests.** `spoilers: ages`, in simulated time.

**Cost.** A join that takes longer than the timeout now fails. Each pause repeats the sort of that join. Other work does not pause, but it is bounded by memory, and counts towards the age.

**Review.** An independent review found a wrong answer in the first version. A pause was taken for a request for rows, so the next table was read as empty. Our test had only a later `LEFT JOIN`, whose count hid that.
It now has other reads after a pause, and the comparison with PostgreSQL was run once with a pause after every row.
