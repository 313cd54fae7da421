---
area: recovery
summary: Replay is bound by the processor, so a server that is far behind takes a snapshot while the chain moves
---

# Far behind: replay, or take a snapshot?

**Decision.** A server that is over 256 blocks behind takes a snapshot if that is expected to save 6 s, and if the chain is proven to
move without it. If the rows stop coming, it goes back to replaying.

## The problem

In [the check on 12 machines](chaos.md), three servers that were 2,200 blocks behind took 121 to 144 s to replay them: 16 blocks a second.
A wiped server was back in 22 s. Meanwhile they counted as faulty.

## The cause is the processor

Those blocks held 550,000 transactions. Executing and saving them is the same work as it was for the others, on two cores.

| Measured | Blocks a second |
|---|--:|
| Simulated, where executing takes no time: 12 servers 80 ms apart, or in three sites, with one or three away | 200 to 400 |
| The same, 4 servers | 180 |
| Real processes, 250 transactions a block, the server held to 2 cores, no delay | 75 |
| The same, 80 ms from its peers | 75 |

The real replay took 29 s with or without the delay, and 47 s of CPU: 28 in the hashing threads, 9 in executing and saving, 6 in the engine and
3 in compacting. It wrote 3.2 GB. The 12 machines were not profiled. But their busiest server went from 0.6 to 1.4 cores during the replay,
beside its tunnel, which makes about 300 µs a transaction against 85 here.

**Wrong guesses.**

- **That gaps are mended backwards, a round trip for each block.** The engine does that, but also asks for the lowest 32 missing heights at once.
- **That 16 a second was 32 requests for each timeout of 2 s.** It is a coincidence. Fetching did pause, for 3.5 s in one simulated
  run of 12, and for about a second as real replays began. That was not traced; the quota of 64 messages a second is suspected.

## Options

| Option | Outcome |
|---|---|
| Fetch more heights at once, or raise the quota | nothing to gain, since the delay made no difference; and the quota is what bounds a liar's demands |
| Save less often while replaying (reasoned) | a quarter of the CPU at most, for more memory |
| A snapshot at some fixed distance (reasoned) | slower than replay for a large state, and it strands a server that the quorum needs |
| Choose by the pace of the replay (reasoned) | liars can slow the fetching, and so would choose |
| Replay and fetch side by side (reasoned) | both want the same two cores |
| **Compare counts of rows, and keep the way back** | chosen |

Four real servers on one machine; 500,000 rows at the founding; 2,200 blocks of 250 transactions missed, and 2,600 empty ones.
The returning server had 2 cores, 80 ms from its peers, which were idle. Seconds from its start until it answered:

| Replay | Snapshot |
|--:|--:|
| 32.2 (and 29.0 and 29.1, with few empty blocks) | 9.6, 9.7, 9.8 |

**On the 12 machines,** under load, three such servers at once [answered after 30 to 35 s](chaos.md), and three wiped ones after 28 to 34.

## The rule

While it replays, the server asks its peers, as a phone would, for a header dated after the question, and how many versions of rows it
covers. It reckons 3 ms for each missed block and 120 µs for each missed version, against 9 µs for each version of a snapshot.
The last two are from the 12 machines. `shortcut_gain_ms` is the least saving.

- **Liars cannot bring it about.** The distance and the count are proven. A count that is cut short only speaks against a snapshot.
- **A chain that needs this server proves no new header,** so the replay is never interrupted.
- **The old state stays until the new one is built.** If no row comes for 10 s, or the download outlasts the whole replay by 10 s, or anything fails,
  the server replays after all. So does one that crashes meanwhile.
- **It tries once,** until it has caught up. Otherwise a slow snapshot could leave it far behind for ever.
- **Its journal must hold a recent vote.** With a snapshot and no vote, [the gate](rejoining.md) takes the log for lost, and would silence it.
- **Serving is unchanged:** the pieces are ordinary queries, under the limits for phones.

## Not covered

- A short absence is still replayed at the processor's pace: 300 such blocks take 4 s here, and about 18 s on those machines (*computed*).
- A state of over about 13 times the missed versions is replayed too, however long that takes.
- If the chain stops during the download, the way back costs up to 20 s.
- A snapshot drops the blocks before it. If every peer within reach has taken one since a server left, that server needs a snapshot too,
  and so a quorum without it. A server with the greatest `shortcut_gain_ms` keeps its blocks.
- Mirrors still replay whatever they can get.
