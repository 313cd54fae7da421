---
area: consensus
summary: 9 of 12 servers sign, because 7 is unsafe
---

# The quorum: 9 of 12, not 7

**Decision.** A header counts when n - f servers have signed it, where f = (n - 1) / 3, rounded down. With 12 servers,
f is 3 and the quorum is 9.

## The problem

The promise was put as "signed by at least 2f + 1 of 3f + 1 servers". Openhand has 12 servers, and 12 is not 3f + 1 for
any f. Read literally, f = 3 gives a quorum of 7, and the engine's own documents say "2f + 1" just as loosely.

Seven is unsafe. Two quorums of q among n servers may share as few as 2q - n. If all of those can be liars, two
headers can be certified at one height: the 3 liars sign both, 4 honest servers sign one, and 4 others sign the other.

## The options (computed)

| Quorum | Two quorums share at least | Liars needed for a fork | Servers that may be down | Honest signers, given 3 liars |
|--:|--:|--:|--:|--:|
| 7 | 2 | **2** | 5 | 4 |
| 8 | 4 | 4 | 4 | 5 |
| **9** | 6 | 6 | 3 | 6 |
| 10 | 8 | 8 | **2** | 7 |

Seven forks with fewer than f liars. Ten halts when f servers fall silent. Eight and nine both work.

## Why 9

- It is what the engine uses: its quorum is n - (n - 1) / 3 (read in its source). Malachite's "more than two thirds" also
  gives 9. Honest servers never make a certificate of 8, so a phone that took one would only be easier to fool.
- It equals 2f + 1 whenever n is 3f + 1, and is never less, so the promise holds as written.
- A server syncs a block to disk before its final vote (read). A confirmed write is thus on at least 6 honest disks.

The price, against 8, is that a fourth dead server stops all writes.

## What we saw

In the trial of the engine ([engine.md](engine.md)), 9 live servers kept up 4 blocks a second. Eight made no block, and
three new blocks had come 3.5 s after the others returned (measured, two runs). Those servers crashed and did not lie:
safety against liars rests on the arithmetic above and on the engine.

A server that has forgotten its votes may sign twice, and so counts as a liar until it is kept silent; while silent, it
counts as down.
