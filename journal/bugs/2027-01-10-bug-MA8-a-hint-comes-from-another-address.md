---
state: open
---

# MA8: a hint comes from another address, and is dropped

**Found by** an independent review of the code against what it relies on.

**How it shows.** With a publisher named by its machine's second address, 0 of 10 clients got a hint.

**Cause.** The publisher listens on `0.0.0.0`, so the kernel chooses the source, which the client's connected socket refuses.

**A fix to try.** Reply from the request's destination, by `IP_PKTINFO`.

**Test.** The expected failure `ma8_...` in `crates/troth/tests/open-bugs`.
