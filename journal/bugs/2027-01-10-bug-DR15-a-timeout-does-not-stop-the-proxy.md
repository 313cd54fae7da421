---
state: open
---

# DR15: a timeout does not stop the proxy's own computing

**Found by** an independent test with drivers.

**How it shows.** A query with costly text functions succeeded after 19.5 s, with a `statement_timeout` of 500 ms.

**Cause.** A page is evaluated with no await at which it could be interrupted. This was only read.

**A fix to try.** Poll the deadline while evaluating rows.

**Test.** None, since on a busy machine the timeout can come before the page.
