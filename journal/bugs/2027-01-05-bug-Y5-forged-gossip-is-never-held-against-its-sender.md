---
state: fixed
---

# Y5: gossip in a stranger's name was never held against its sender

**How it showed.** A faulty validator sent each peer 39 MB a second of small transactions whose key was no member's. That cost each about 13 s of CPU a minute, where the documents say 1 s.
No log named the sender. Memory stayed low, and writes still committed.

**The cause.** Such a transaction was decoded, hashed, looked up and then dropped without a word. Only a bad signature or a malformed batch got a peer ignored.
Expired and replayed transactions were as free. A copy of one in the same batch, or in a final block that was not yet executed, even had its signature checked again.

**The fix.** Each peer has a budget for transactions that are of no use here, whatever the reason: 32 MiB, and then 1 MiB a second. Both follow `member_bytes_per_s`.
Beyond it the peer's gossip is ignored for a minute, and the log names it. Copies have no signature checked. A server that is catching up charges nobody.

**A wrong guess.** The review suggested counting refused bytes. But a hostile member can have an honest validator pass on 8 MiB a second that a peer cannot use.
It sends the same transactions to every server, or lets them expire at once, or grants and revokes a key in every block. So bytes that a member really signed have a budget of their own.
One transaction stands for its message. It is drawn by size, and is checked only when the budget has run out, oldest first. By then this server has executed the grant of its key.
A key that was revoked still counts as a member's.

**Measured.** The review's flood took each of three servers 14 s of CPU in 40 s before, and 5 s after, against 2 s with no flood (test builds, one run each, on a busy machine).
What remains is presumably the receiving and decrypting, which any junk on any channel costs. The documents now say so.

**Cost and limits.** Replays of genuine transactions are heard at up to 17 MiB a second. Servers must have about the same `member_bytes_per_s`, or one could gossip faster than another allows.

**The tests.** `simulation/gossip` has the flood, a replay, and an honest peer that is ahead or behind. `gossip/waste.rs` has the budget's own tests.

**Review.** An independent review found that a server which lags needed no hostile member to ignore an honest peer: a key that was granted meanwhile counted as a stranger's, so an import with a new staff key was enough.
A server that a quorum has left behind now gives the discount to any good signature. A stranger's flood is then ignored only above 17 MiB a second, until the server has caught up.
The test is `a_server_that_lags_still_hears_a_peer_that_passes_on_a_new_keys_transactions`. Revoked keys and members over their quota get the discount, and each peer's account holds at most 1,024 samples.

**The second fix.** At first a member's bytes counted for a tenth, which covered one member's two lanes. Two hostile members could get an honest peer ignored, and any other discount would have given way to more of them.
So a server now gossips at most what four lanes take in, 16 MiB a second, however many members write to it. Its peers allow just that rate for what members have signed, and 64 MiB at once.
One member that kept changing keys could do the same to a peer whose execution was ahead of a quorum's, since no certificate then showed the others that they lagged.
A server now also counts as lagging if its execution is over 1 s behind the final blocks.

`gossip::waste: two_members_cannot_get_an_honest_peers_gossip_ignored` was the expected failure. `gossip: however_many_members_flood_a_server_it_gossips_no_faster_than_its_peers_allow` and
`simulation: gossip::a_quorum_that_lags_still_hears_a_peer_that_passes_on_a_new_keys_transactions` are new, and fail without their parts of the fix.

**Review of the second fix.** An independent tester compared the sender's cap with its peers' budgets by reading, also for a peer that resumes after a pause, and found no way to get an honest server ignored.
None was ignored during imports on 4, 7 and 12 real servers, of which f at a time were paused, killed or restarted. No flood was sent to real servers.
