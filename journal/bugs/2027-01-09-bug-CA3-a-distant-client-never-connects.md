---
state: fixed
---

# CA3: a distant client never connected

**Found by** an independent test of links with delay.

**How it showed.** At a round trip of 2 s, every server "did not reply in time", whatever the timeout.

**Cause.** TCP's handshake had a fixed 1.9 s, so that a crowd does not repeat attempts that an overloaded server drops.

**Fix.** After four such timeouts in a row, one attempt at a time may take 7 s. Later attempts get one and a half times as long as the last that succeeded, if that is over 1.9 s. The same query is now answered after 8 s.

**Test.** `after_four_timeouts_one_attempt_waits_longer_and_its_time_sets_the_limit`, in the client. A real handshake can be delayed only with the rights of root, so that was run by hand.

**Cost.** While no server can be reached, each client's kernel repeats one attempt for 7 s in place of 1.9 s. That was not measured under an overload.

**Rejected.** Doubling the limit for all attempts would about double a crowd's packets on a full link.
