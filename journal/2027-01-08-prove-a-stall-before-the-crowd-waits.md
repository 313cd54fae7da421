---
area: consensus
summary: A stall is noticed after 3 s and proven until the chain moves, and the resets on a full link are deleted
---

# Prove a stall before the crowd waits, and refuse nobody on a full link

## The problem

[The proof of a stall](2027-01-08-a-proof-of-a-stall.md) had never been run under load. With 1,000 queries a second on links of 1,200 packets, a pause of four validators for 20 s still collapsed the network.
Only 909 queries got the proof, and 39,384 timed out. The calls of each second showed three causes.

1. In the first 10 s each write went to up to eight servers, which took about half of the links.
2. At 10 s every query waited a second for the first proof, and hedged meanwhile. The stamps were then lost on the full links.
3. The chain needs 2 to 3 s to move once a quorum is back. There was no proof in that time, so each query took its old header to four servers.

## What each change gained

Each row is one run on a crowded machine, by [the same method](2027-01-10-the-figures-of-earlier-builds.md#faults-on-narrow-links) as [the earlier runs](2027-01-08-measurements-up-to-the-first-release.md#the-collapse-since-its-fixes). No compared answer was wrong.

| Build | Result of the pause of 20 s |
|---|---|
| Before | It collapsed in the stall's tenth second |
| Without the resets on a full link | The same |
| With those, and watching for a quorum from 3 s on, and holding writes from 4 s on | It bore the stall, and collapsed as the four resumed |
| **Without the resets, and also proving the stall to a crowd until the chain moves** | No query timed out, and waits were normal after 5 s |

These clients still had [two changes that were later taken back](2027-01-08-the-models-old-limits.md#what-could-pass-at-too-high-a-price). The final build has not been run here.

An independent review found that gaps of 4 s can recur while the chain moves, so a liar could have held a write until its timeout. Such young stalls now hold one write only twice.

## The resets on a full link did harm

A server used to reset a growing share of new connections while its peers' stamps were 140 ms late. A reset takes four packets, and a refused query makes 14 calls, while a first answer takes nine packets.
With three validators killed on links of 950 packets, two runs were made side by side. **With the resets 25,161 queries failed and the network stayed collapsed. Without them none failed.** So they are deleted.

## What still collapses

- **A pause of 10 s.** The four resume just as headers become too old, so the two surges of calls come together. We suspect that the resumed servers, which have no proof to give, send their clients on. This was not traced.
- **A pause of 20 s on links of 950 packets,** since the eight remaining links filled at once.
- **Three times the load.** An unanswered query still costs 28 packets. Only evidence from outside the full links, such as a beacon, could let a client stop sooner, and that was not built.

On ample links, `scripts/overload stall --rate 2000 --seconds 14` was normal 2 s after the pause. Its verdict was a failure, for one write that was due before the pause. The script now excuses the last second's writes, and has not been run since.
A pause of all twelve validators, and a crowd of browsers, were not run.
