---
state: open
---

# MA2: `tune-tcp` keeps a dead IPv6 router

**Found by** an independent review of the code against what it relies on.

**How it shows.** After a router had withdrawn and another had taken over, packets still went to the first.

**Cause.** The script sets an advertised route again without its expiry.

**A fix to try.** Skip routes with `expires` or `proto ra`.

**Test.** The expected failure `ma2_...` in `crates/troth/tests/open-bugs`.
