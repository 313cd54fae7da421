# J5: the worst block and faulty validators' queues do not fit a small server

This is only partly fixed. The figures for the worst case are computed.

**The fault.** Each faulty validator could make a peer hold 187 MB, whatever its memory. The worst block took gigabytes. The division of memory counted neither.

**What changed.** The queues now come from the division, and shrink to 75 MB for each peer. Each must still have room for a block. The fix of S1 brought the worst block down to about 210 MB.
[docs/storage.md](../docs/storage.md#memory) has both sums.

**What a long run showed.** With S1 and S2 fixed, a server of 512 MB with 12M rows was offered 5,000 rows a second, beside four costly queries a minute. It was killed after 11 minutes.
We first blamed waste on tails, but most of it was memory that the allocator kept for reuse. When that was given back at once, a like run stayed under 310 MB for ten minutes.
A server under 1,200 MB now always does so. Any server that really runs short does so too, and parks tails at each save. These runs were on an overloaded machine, and took fewer rows than they were offered.

**What is left.** With three faulty validators that is 437 MB, and it has no share of its own. It fits in the sixth that is kept spare only from 2,700 MB upwards, and then leaves nothing for the allocator.
If it had a share, and the others were as small as they are at 512 MB, the least server would have about 1,600 MB among twelve validators, and 1,050 MB alone.

We did not make servers refuse to start below that. It would rule out the benchmark's 65 bytes a row below 25M rows, and leave a server of 2,925 MB half of its cache and connections.
Smaller transactions, or a charge for new nodes of the crown, would lower the figure.

**The tests.** `host::memory: the_worst_block_and_three_faulty_validators_fit_in_the_least_server` is expected to fail. The same sum passes for 2,700 MB and more.
`saves_park_tails_only_while_the_process_really_holds_too_much` covers the parking. No test covers the allocator's setting.

**The cost.** A smaller queue drops a burst of large blocks sooner, and the peer then asks again. Giving memory back at once costs CPU time; [an earlier run](2027-01-05-memory-is-divided-in-one-place.md) fell behind with it.
