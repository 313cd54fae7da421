# J5: the worst block and faulty validators' queues do not fit a small server

This is only partly fixed. All the figures here are computed.

**The fault.** Each faulty validator could make a peer hold 187 MB, whatever its memory. The worst block took gigabytes. The division of memory counted neither.

**What changed.** The queues now come from the division, and shrink to 75 MB for each peer. Each must still have room for a block. The fix of S1 brought the worst block down to about 210 MB.
[docs/storage.md](../docs/storage.md#memory) has both sums.

**What is left.** With three faulty validators that is 437 MB, and it has no share of its own. It fits in the sixth that is kept spare only from 2,700 MB upwards, and then leaves nothing for the allocator.
If it had a share, and the others were as small as they are at 512 MB, the least server would have about 1,600 MB among twelve validators, and 1,050 MB alone.

We did not make servers refuse to start below that. It would rule out the benchmark's 65 bytes a row below 25M rows, and leave a server of 2,925 MB half of its cache and connections.
Smaller transactions, or a charge for new nodes of the crown, would lower the figure.

**The tests.** `host::memory: the_worst_block_and_three_faulty_validators_fit_in_the_least_server` is expected to fail. The same sum passes for 2,700 MB and more.

**The cost.** A smaller queue drops a burst of large blocks sooner, and the peer then asks again.
