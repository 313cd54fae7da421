---
area: proofs
summary: The catalogue and each root are checked first; a server that hung a client is asked last; the search for costly replies
---

# Nothing in a reply is used before it is proven

## The problem

An independent review froze the phone app for 54 s with one reply, of 32 KB in gzip, from a server with no key. The reply brought a false
catalogue with 128 byte columns, and the client read the proof by it before the root showed that it was false. Every seal claimed the greatest
value, which takes 3 bytes on the wire and 64 KiB in memory, and each merge compared two of those to the last byte. The app then asked the same
server first at every reload. Our fuzzers looked only for panics, so none could have found it.

## What we chose

- **A catalogue comes with the hash of all tries,** which is the other half of the state root. One hash proves it before it is decoded. A reply without a
  catalogue is unchanged. We could have found that hash by climbing the first proof, but reading that proof needs the catalogue.
- **A trie's root is checked before the query is evaluated on its rows.** The review's patch of two lines cured its one reply, and we took it.
  But `LIKE` and grouping also ran on rows that a liar had made up. The verifier now keeps the leaves and judges them in a second pass. The rows that are
  returned were already decoded twice.
- **A seal may be no longer than its layout allows.** Counting long seals as several nodes limited the total work, but not the work for each byte.
- **The record of whom a client is asking is written when the call starts.** Writing it when the reply arrives would put a write before every check. A server
  that was being asked when a run ended comes after the others in the next run. It is not treated as a liar, because processes share a home, and one
  that starts would otherwise shun whichever honest server another is talking to. The app's head start now only suggests a server.

We did not move the verifier to a worker. That would keep the page alive, but the answer would still be late.

## The search

`crates/lab/examples/costliest_reply` mutates schemas, rows, queries and replies, and keeps the worst of each kind. All figures are *measured* CPU
time in a debug build. "Before" is the same program with these changes taken out, on 540 cases. "After" is three runs of 200 s, on 2,196 cases.

| Reply | Before | After |
|---|--:|--:|
| the review's, with a false catalogue (8.1 MB) | 1.5 s; the review measured 1.4 s, and 75 s in wasm | 5 µs |
| the slowest with a false catalogue | 1.8 s | 22 µs |
| the slowest with a forged trie | 628 ms, for `LIKE` on made-up rows | 99 ms, for 8.4 MB |
| a forged trie, for each byte | 142 ns; 6 bytes of memory | 135 ns; 33 bytes of memory |
| a true reply, for each byte | 252,000 ns: 25 s for 99 KB | 2,400 ns; 0.9 s at the most |
| a true reply, the most memory | 581 MB, for 435 KB | the same |

The search found one thing that we had not expected. A join tried every pair of rows with one key, and pairs that failed its `ON` condition counted
against no budget, so the time grew with the square of the reply. One piece now serves for a limited number of pairs, and the remaining rows ask
for it again. Such a query takes as long as before in all, but in many short steps.

Keeping the leaves raised the memory for a forged trie, to 21 MB at the most.

It also showed what is left. A NULL takes one bit in a reply and about 70 bytes on its way to the caller, so a table with 120 empty columns costs up to
3,200 bytes of memory for each byte. That is in proportion, the schema sets it, and an honest page costs as much for each byte. Curing it needs sparse rows.
