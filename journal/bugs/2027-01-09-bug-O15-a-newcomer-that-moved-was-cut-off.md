---
state: fixed
---

# O15: a newcomer that moved was cut off

**Found by** an independent test of the operator's tools.

It was fixed together with [N2](2027-01-09-bug-N2-a-newcomer-that-moved-was-cut-off.md), whose entry covers both.
