---
state: fixed
---

# DR13: the proxy forgets a commit that its dead client never heard of

**Found by** an independent test with drivers.

**How it showed.** The row was stored, and `troth outcome` said that no transaction was outstanding.

**Cause.** The proxy forgets a write after a flush, but the first write to a socket whose peer has gone succeeds.

**Fix.** Before the flush, the proxy peeks at the socket. It forgets the write at once only if the client is still connected and has sent nothing more. Otherwise the next flush must succeed too.

**Test.** `a_write_stays_in_the_home_if_its_client_has_gone_before_its_outcome`, in `crates/troth/tests/troth/proxy/by_hand.rs`.

**Cost.** Three system calls for each commit.

**Other options.** Waiting for the client's next message would leave a write outstanding for each idle connection of a pool. It would also prove nothing of a client that pipelines.
