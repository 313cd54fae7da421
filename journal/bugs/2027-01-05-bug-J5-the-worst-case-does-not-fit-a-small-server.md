---
state: fixed
---

# J5: the worst block and faulty validators' queues did not fit a small server

**The fault.** Each faulty validator could make a peer hold 187 MB, whatever its memory. The worst block took gigabytes. The division of memory counted neither, and a server started with 512 MB.
The figures for the worst case are computed.

**The limits that came first.** The queues shrink to 75 MB for each peer. The fix of S1 brought the worst block down to about 210 MB. That was still 437 MB among twelve validators.

**What that sum had missed.** An independent review found four more things. The nodes that two uncertified blocks have replaced stay in memory. So do each validator's last two proposals, and the old block that is being read for a peer.
And a server that replays was handed 64 blocks at once, of up to 4 MiB each. It now keeps 8 MiB of those, and reads the others from the block log again in their turn.

**The fix.** A server [reserves](../../docs/storage.md#the-reserve) all of this first, and divides only the rest. It refuses to start unless 512 MB are left to divide.
So it needs 992 MB among four validators, and 1,232 MB among twelve.

**What we tried for a smaller figure.** If the tries kept their third of the whole memory, the least would be about 2,300 MB. Taking the reserve off first halves that.
The queues for gossip need no room for a block, but shortening them would save only 38 MB. Smaller transactions, or a charge for new nodes of the crown, would save more, but would change which transactions are legal.

**What is not in the reserve.** A replay also keeps the ids of the transactions in those 64 blocks, which can take about 60 MB. They must fit in the sixth that is kept spare.
The servers of one local cluster each take the least memory for their own, even if the machine has less than their sum, so that twelve can be tried on a laptop.

**What an early long run showed.** With S1 and S2 fixed, a server of 512 MB with 12M rows was offered 5,000 rows a second, beside four costly queries a minute. It was killed after 11 minutes.
We first blamed waste on tails, but most of it was memory that the allocator kept for reuse. A server with under 1,200 MB to divide now gives that back at once. Any server that really runs short does so too, and parks tails at each save.

**Runs under a real cap.** Each server had the least memory that it accepts, in a control group that also counts the cache of its files. No server was killed. The machine was overloaded, and each disk was a file system in memory outside the cap.

| Servers | Load | Most resident memory |
|---|---|--:|
| 1 of 977 MB, with 4M rows | Honest writes alone, for 45 minutes: 8.5M rows, nearly all in batches of 250 | 402 MB |
| 3 honest of 992 MB, 1 faulty | For 3 minutes: five deletes of S1, 24 clients with the queries of S2, a burst of Y1 every 15 s, and 400,000 honest rows | 295 MB |
| 7 honest of 1,222 MB, 3 faulty | The same for 150 s, with two deletes, eight clients and 220,000 rows. Two of the faulty validators got their large block in, and sent bursts | 273 MB |
| 9 honest of 1,232 MB, 3 faulty | The same with three deletes and twelve clients, but without Y1, since no faulty validator's block became final | 291 MB |

The long run was offered 5,000 rows a second. After about 15 minutes its anonymous memory stayed near 352 MB, where saves park tails, and at the end it took only 1,700 rows a second. We cannot tell how much of that was due to the overloaded machine.
None of these runs comes near the computed worst case. They had no storage quota, and did not include the attack of H2.

**The tests.** `host::memory: the_worst_block_and_three_faulty_validators_fit_in_the_least_server` was expected to fail, and now passes with a larger sum that leaves the spare sixth alone. Another test checks that sum for networks of 1 to 100 validators.
`ordering: a_replay_does_not_hold_all_the_blocks_that_the_log_delivers_at_once` held 64 blocks without its limit, and `relay: a_server_that_missed_many_large_blocks_executes_them_all` has the others read again.
`saves_park_tails_only_while_the_process_really_holds_too_much` covers the parking. No test covers the allocator's setting.

**The cost.** The least memory is more than twice what it was, which rules out the benchmark's 65 bytes a row below 19M rows. Every share of a server of 2,925 MB is smaller:
the tries have 735 MB where they had 975, the cache 191 where it had 283, and it holds 13,800 idle connections where it held 20,000. It parks tails sooner, and the next write to each costs a read. We did not measure what that does to the reference run.
A smaller queue drops a burst of large blocks sooner, and the peer then asks again. Giving memory back at once costs CPU time; [an earlier run](../2027-01-05-memory-is-divided-in-one-place.md) fell behind with it.

**Review.** An independent review read the executor and the library's log. A block is durable before it is delivered, trimming stays below the saved state, and the log never waits for the executor. So a block that is read again
cannot be missing, or cause a deadlock, and the executor checks each block's height and parent. The reserve does miss a term: the library keeps up to 128 blocks that it has yet to deliver.
That is [J8](2027-01-06-bug-J8-a-server-that-lags-keeps-128-blocks.md), which is open. The other terms were added up again, but not measured.
With the machine's memory shown to them as 4 GB, but no real cap, `cluster up`, `demo` and a short `bench` each ran twelve servers. The idle twelve held 575 MB together.
