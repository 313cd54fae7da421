---
state: open
---

# DR13: the proxy forgets a commit that its dead client never heard of

**Found by** an independent test with drivers.

**How it shows.** The row was stored, and `troth outcome` said that no transaction was outstanding.

**Cause.** The proxy forgets a write after a flush, but the first write to a socket whose peer has gone succeeds.

**A fix to try.** Forget it when the client's next message comes.

**Test.** The expected failure `dr13_...` in `crates/troth/tests/open-bugs`.
