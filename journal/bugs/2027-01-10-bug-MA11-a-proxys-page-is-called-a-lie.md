---
state: open
---

# MA11: a forward proxy's page is called a server's lie

**Found by** an independent review of the code against what it relies on.

**How it shows.** A sign-in page with status 200 gave "server 0 lied".

**Cause.** For an `http://` server, only a tunnel's errors name the proxy.

**A fix to try.** Name it in those faults too.

**Test.** The expected failure `ma11_...` in `crates/troth/tests/open-bugs`.
