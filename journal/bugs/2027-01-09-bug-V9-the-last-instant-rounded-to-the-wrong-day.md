---
state: partly fixed
---

# V9: the calendar's last instant rounded to the wrong day

**Found by** an independent test of answers beside PostgreSQL.

It was fixed together with [W6](2027-01-09-bug-W6-a-date-beyond-the-calendar-was-clamped.md), whose entry covers both.
