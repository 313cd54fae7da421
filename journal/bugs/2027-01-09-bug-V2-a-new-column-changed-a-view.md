---
state: partly fixed
---

# V2: a new column changed a view

**Found by** an independent test of answers beside PostgreSQL.

It was fixed together with [D2](2027-01-09-bug-D2-a-new-column-changed-a-view.md), whose entry covers both.
