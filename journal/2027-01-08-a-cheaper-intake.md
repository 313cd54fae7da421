---
area: consensus
summary: Heavy gossip is checked in larger batches and sent in fewer messages; what else a write costs outside the database
---

# A cheaper intake: larger batches of signatures, and fewer messages

**Decision.** Under a heavy load, a validator that is not about to lead checks gossip every 100 ms and not every 20, in
batches of up to 512 signatures. A steady stream of writes is gossiped every 40 ms and not every 20.

That saves about 7 µs of the 180 that a row costs one of twelve validators at the peak. **The aim was to halve what a
row costs outside the database, which is about 70 µs, and it was missed.** No larger gain was found.

## The problem

Twelve validators took 5,000 rows a second with random ids, on top of 200,000 rows, on a quiet virtual machine with 32
cores of an AMD EPYC without AVX-512. Each could run on four cores. The load was `troth bench --ids random --stages
13:0/5000`. These are the threads' CPU times at commit 7f1ad09, in three runs (*measured*).

| Threads | µs a row | What they do |
|---|--:|---|
| HTTP | 18.6 to 19.6 | They take a twelfth of the writes, at 230 µs each. About a third of that is the signature, and a twelfth the receipt's proof. |
| The consensus engine's | 27.9 to 29.2 | They carry votes and gossip, and write the block log. A third of their time goes to waking threads. An idle validator spends a third as much here (on another machine). |
| The node's own | 35.8 to 37.4 | They check gossip, which is mostly its signatures, and save the state, which takes about a third. |
| The pools of execution | 95.4 to 106.6 | They execute blocks. |

**Wrong guesses.** We expected the receipts' proofs, spinning thread pools and repeated decoding to matter. Among twelve
validators, profiles put the proofs at 1.5 µs a row, the spinning at about 1, and decoding submissions at under 1. All the
mempool's operations take about 4 µs, in six places, and screening takes 2.5. None of these was changed.

## What a signature costs

These are µs a signature on the same machine, from two runs, with 40 keys signing at random (*measured*).

| | Alone | In a batch of 9 | Of 100 | Of 400 |
|---|--:|--:|--:|--:|
| **`ed25519-zebra`** | 44 to 47 | 24 to 25 | 15 | 10 to 11 |
| Our own equation, with cached keys | 32 to 36 | 19 to 22 | 13 to 14 | 10 to 11 |
| The same, when 20,000 keys sign | 51 to 54 | 23 to 33 | 23 to 28 | 19 to 20 |
| `commonware-cryptography-curve25519` | 50 to 53 | 52 to 57 | 23 to 32 | 14 to 15 |

About half of those 10 µs go to decompressing the signature's point, which no batch shares. So signatures alone cost at least
10 µs a row with these libraries. The peak brings 92 transactions by gossip in 20 ms, and 460 in 100 ms.

## What each change gained

The variants ran in one network, on two validators each, so that all had the same blocks. The figures are µs a row for the
whole process, in three runs (*measured*). The rows from the third on each add to the one before.

| Variant | Runs | Gain | |
|---|---|--:|---|
| Batches of up to 512, with gossip checked every 20 ms | 178.9, 170.0, 175.4 | | kept |
| Gossip waits up to 100 ms unless the server is about to lead | 173.7, 165.5, 168.5 | **4.5 to 6.9** | kept |
| It waits up to 500 ms, so that most is final before it is screened | 173.7, 165.1, 167.7 | 0 to 0.8 | dropped |
| Our own equation, with cached keys | 171.3, 162.1, 167.9 | 0 to 3.0 | dropped |
| Fat LTO and one codegen unit | 172.3, 167.1, 167.6 | none | dropped |

All these variants also remembered which keys a state admits. That was dropped, because execution has since got its own
such memory. With it and the wait of 500 ms on all twelve validators, a row took 168 to 179 µs, against 178 to 193 before. A write's
median latency was 259 to 264 ms, against 257 to 289. The kept combination was not run by itself on the quiet machine.

- **The long wait** saves screening and the mempool, but no gain showed in the total. It also leaves a voter a whole block
  of signatures to check.
- **Our own equation** cached each key's point and 2^128 times it, which halves the doublings of a single check. It agreed
  with the library on ZIP 215's 196 cases of small order. A gain of 1% does not justify cryptography of our own in the verifier. It is
  in the history as the commit "Try a cache of decompressed keys for signatures".
- **Fat LTO** took 430 s to build, even without debug information, while thin LTO beside it took 337.

Three more changes were measured only on a crowded Xeon, so their figures are rough.

| Change | Result | |
|---|---|---|
| Gossip every 40 ms | Two networks of twelve ran side by side at 1,200 rows a second. The engine's threads took 91 ms a second against 103, which would be 2.4 µs a row at the peak. Two more pairs of runs agreed within a few per cent on that ratio, but did not carry the load. | kept for steady streams |
| One worker thread for the engine, and not two | It saved 6 to 10 ms a second, and a quarter of the engine's context switches. | dropped: one slow task would hold up every vote |
| `--cfg curve25519_dalek_backend="avx512"` | A batch took 0 to 20% less, and a single signature about the same. That is about 1 µs a row. | dropped |

The longer pause adds 10 ms to the average write. A leader wins back 5 ms by looking at a stream twice as often, which costs
about 0.7 µs a row (both *computed*). A server that takes under about 200 writes a second gossips as before.

## What the wait needed

A voter puts a block together from its mempool and from unchecked gossip. Of the unchecked transactions whose ids begin
alike it tried only four, so one faulty peer could hide the others' gossip for as long as that was unchecked. It now tries
four of each peer's, with a bound on all tries together.

## What is left

- **The engine's threads** are now the largest part. An idle validator among twelve makes 1,800 context switches and about 70 syncs a
  second, and the engine creates and deletes a file in each round. Each message passes through several of its tasks.
- **`commonware-cryptography-curve25519`** handles eight signatures at once on AVX-512, which we did not time. It is marked as
  alpha, is slower without AVX-512, and takes only messages that begin with the length of a namespace. A transaction's message does not, so
  clients would have to sign other bytes.
- **A transaction of several rows** pays all of these costs once, apart from its bytes.
