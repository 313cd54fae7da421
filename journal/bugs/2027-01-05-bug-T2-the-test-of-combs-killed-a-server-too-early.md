---
state: fixed
---

# T2: the test of combs killed a server too early

**How it showed.** `segment_repair::combs_are_repaired_and_state_synced` failed in 16 of 142 runs, with a write whose outcome was `unknown` after 55 s.

**Cause.** It killed server 1 of 4 as soon as the emptied server 0 answered. Server 0 did not vote yet, so two servers were faulty, and nothing showed that: see
[T1](2027-01-05-bug-T1-ready-did-not-mean-voting.md). The function `assert_server_0_is_whole_and_votes` had the same gap, since a header's signature no longer proves a vote.

**Fix.** Both wait for `ready`, which now means that the server votes. Their assertions, limits and workloads are unchanged, and it costs nothing.
