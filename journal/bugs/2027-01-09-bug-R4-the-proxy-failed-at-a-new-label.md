---
state: fixed
---

# R4: the proxy failed at a new label

**Found by** an independent test of twelve validators under faults.

It was fixed together with [D4](2027-01-09-bug-D4-the-proxy-answered-by-an-old-schema.md), whose entry covers both.
