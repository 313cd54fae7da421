---
area: project
summary: Which known issues are limits or assumptions, and which of the proposed ones stay bugs
---

# Bugs that are limits

The list of known issues mixed bugs that have a fix left to try with things that no system could prevent, so a reader could not tell how much was broken.
A review proposed about 25 ids as limits. An id moved to the limits if the input cannot be told from sound input, if PostgreSQL does the same, or if it takes over f faults. Each keeps its test as an expected failure.
Each argument was checked by reading the bug's row and the review's runs. None was run again for this.

These did not move:

- **J1** (a cache and two stopped clocks). The review says that a frozen device sends the same bytes as a sound one. That holds only while the client sends no nonce, and a time reading beside the cached request would end it.
- **G21** (retired keys) **and G6** (a backup whose validators have left) stay with the designs that narrow them.
- **K3, K33, G51 and G1** (rollbacks of a quorum) are beyond the stated bound, but witnesses can catch more of them than they do yet.

W6 and D2 are right on any network that is founded today. They are limits because a stored rule or view must keep its meaning.
