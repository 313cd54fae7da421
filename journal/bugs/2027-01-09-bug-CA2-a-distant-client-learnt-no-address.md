---
state: fixed
---

# CA2: a client on a slow link never learnt the validators' addresses

**Found by** an independent test with delayed links.

**How it showed.** At a round trip of 1.1 s, a client was answered after each of four replacements, stored no address, and was cut off when the leavers stopped.

**Cause.** The query for addresses had a fixed 2 s.

**Fix.** It has the request's own deadline. Once the answer is there, it is awaited for 2 s plus twice the time that the answer took, which is also the most that it can cost.

**Test.** `a_client_on_a_slow_link_learns_the_addresses`, in `testkit/tests/following.rs`.
