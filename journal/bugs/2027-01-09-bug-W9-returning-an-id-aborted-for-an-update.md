---
state: fixed
---

# W9: a transaction that returned an id aborted for an update

**Found by** an independent test of transactions.

It was fixed together with [W4](2027-01-09-bug-W4-a-write-aborted-without-a-conflict.md), whose entry covers both.
