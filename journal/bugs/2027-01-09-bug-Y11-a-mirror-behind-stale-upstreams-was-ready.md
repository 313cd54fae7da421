---
state: fixed
---

# Y11: a mirror whose upstreams were all behind said that it was ready

**Found by** a review of [the first fix](2027-01-06-bug-Y11-a-mirror-did-not-know-that-it-was-behind.md), which took this for impossible to notice.

**How it showed.** `/readyz` passed for as long as old blocks kept coming, while every client refused the mirror's answers as too old.

**Cause.** A mirror measured its lag only against its upstreams' certificates.

**Fix.** Every 5 s it has the validators stamp a nonce, as its clients do, and compares the earliest stamp with its newest header. After three failures in a row, or three ages over 10 s, it is not ready until one passes.
That needs no clock of its own, and no liar can make the earliest of f + 1 stamps too late.

**Test.** `mirrors::a_mirror_whose_upstreams_are_all_behind_is_not_ready`.

**Cost.** One time reading in 5 s for each mirror. After a halt, a mirror is ready a second or so later. `lag_ms` still counts only certificates.
