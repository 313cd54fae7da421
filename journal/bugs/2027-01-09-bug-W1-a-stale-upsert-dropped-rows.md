---
state: fixed
---

# W1: an upsert by an old schema dropped rows

**Found by** an independent test of transactions.

It was fixed together with [D1](2027-01-09-bug-D1-an-upsert-went-by-a-dropped-unique.md), whose entry covers both.
