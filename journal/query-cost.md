---
area: proofs
summary: Where a server's time for a query goes; bare pages, shared proofs; the size of the cache
---

# What a query costs a server

## The problem

On 12 machines a query took about 260 µs of a server's CPU, though [a warm proof](proving.md) takes 35. The aim was to remove a third.
**About a fifth was removed.** One server with 16M rows and 1 GB of cache, at 4,200 queries and 1,000 rows a second, spent as much.
A profile of its serving threads, in µs a query (*measured*, one run of each, side by side; "after" is without rounds):

| | Before | After |
|---|--:|--:|
| Judging nodes and writing the proof | 64 | 57 |
| Finding pages in the cache, and fetching them from memory | 20 | 17 |
| Working out the seals of cold pages | 19 | 11 |
| Reading the store | 17 | 17 |
| HTTP, the runtime, and the long tail of small functions | 48 | 48 |
| The kernel: sockets, waking, page faults | 45 | 43 |
| Allocating and copying | 21 | 22 |
| The signatures of writes | 15 | 16 |

No function has over 7%. All of it is slow alike, as if each request found the processor's caches empty.

## What was chosen

1. **Bare pages.** A leaf page whose rows are all shown is read and cached as the store has it, in a third of the room, and is sealed only
   if somebody needs a seal. Each stored page ends in a checksum (XXH3, 8 bytes) over its bytes *and its own seal*. So one that is damaged,
   out of date or misplaced does not match its link, and the server stops and mends itself as before. Execution still hashes each page that
   it uses. Whoever can write the files on purpose could forge a checksum: then phones, not the server, would notice. The checksum also
   covers the bits that branches test, which no seal does.
2. **Shared proofs.** Under one header, a query that was seen lately is proven once (`shared_proof_bytes`, 4 MiB). Others are not kept.
   `troth compare` turns this off. With 60 months in place of 2, it would help about half as often (*computed*).
3. **Rounds, since taken out** (`db1de18`). A busy thread looked for requests only every 5 ms. On 12 separate machines at the peak, its
   CPU was 0.50 to 0.63 of a core against 0.53 to 0.62 without, and the median wait rose by 4 to 6 ms. The figures below include them.
4. **The cold lane goes by the kernel's count of blocks read,** which is asked only after a slow read. The count of voluntary switches
   also rose when a thread waited for a lock. On crowded cores that lane's CPU was 0.6-4.1 µs a query before, and is 0-2.9. A real slow disk was not tried.
5. **`cache_bytes = "auto"`** is a quarter of the server's memory beyond 1 GiB, and at least 64 MiB. A control group's limit counts, and servers on
   one machine divide it. The quarter is a judgement. While a cache fills, page faults take about 2% of the serving threads' time.

## Figures

CPU of the serving threads, in µs a query, over 10 s after 5 s of warm-up. Before and after ran at the same time, each with 4 threads, without
link-time optimisation. The machine's load was 50 to 100 on 32 cores, so only the two of a pair compare. "After" also has
pages that lie in one allocation.

| | Before | After | |
|---|--:|--:|---|
| The mix, in the two pairs where no request failed | 281; 229 | 222; 183 | -21%; -20% |
| The mix, in five pairs where the machine stalled and some did | 263; 335; 209; 197; 215 | 216; 249; 160; 174; 178 | -12 to -26% |
| Of the first pair: without rounds | 281 | 249 | -12%; a few failed |
| No rounds; rounds of 3 ms; of 6 ms | 221 | 206; 195 | |
| `mine` alone, 840 a second, without rounds | 398; 402; 304 | 325; 344; 293 | some failed in the third |
| The same: the server's memory, MiB | 695; 708; 704 | 432; 432; 445 | |

Runs with five servers at once were overloaded in five of six tries. Those five showed little difference, and are left out; the sixth is the first pair.

```sh
troth bench --found net --seed 1 --rows 16000000 --server 127.0.0.1:7400    # then set cache_bytes, and `troth serve`
troth bench --network net/network.json --keys net/keys --seed 1 --rows 16000000 --queries-per-s 4200 --rows-per-s 1000 --seconds 13
```

## Tried and dropped

| Idea | Result |
|---|---|
| Stopping a large answer as soon as a subtree's weight shows that it will run short, and a ration of 64 pages | `whole` took 898, 846, 791 µs against 902, 908, 720. Q1 and Q2 at 5M rows: 1.14 and 1.66 times PostgreSQL, against 1.16 and 1.67, on a busy machine |
| Answering `POST /v1/query` without the router | 215 against 222, in one run: within the noise |
| Fetching pages of the next level up into the processor's cache too | 219 against 222 |

## Wrong guesses

- **That sealing cold pages was the largest cost.** It was 8%. A first profile said more, because it mixed in the hashing threads.
- **That a request made needless system calls.** It makes one wait, one read and one write. Timers make none.
  A nonce adds the waking of another thread.

## What is left

Half of a query is the cost of any request at all. Fewer threads, each with more requests in a round, should cut it further; the one try
of that was overloaded.
