---
area: overload
summary: Lanes for cold and costly queries, priorities, and what a refusal costs
---

# Serving queries: threads, lanes and refusals

## The problem

Every query was proven on the thread that read it. One that waited for the disk, or took many milliseconds, held up all behind it.
And on 12 machines at the peak the p99 was 1,555 ms, because stalls of 50 to 200 ms were taken for an overload: the server
refused, and the phone then waited a whole turn of 1.5 s.

## The rules

- **A query is tried where it arrives, within a ration** of pages: 256, or 32 if it asks for rows without a small limit. If it runs
  short it starts again in the *costly* lane, which has as many threads as serve phones, at nice 5.
- **A read of the store is made in place while reads seldom sleep,** and otherwise in the *cold* lane of 32 threads. The kernel's count
  of blocks read tells a read that waited for the disk from one that lost its core. A submission's look-ups go the same way.
- A lane has 32 places for each thread, and refuses at once when they are taken.
- A connection stays with one thread, and accepting has threads of its own, so no request delays it.
- A server [refuses for lateness](overload.md) only once a crowd has stood for 500 ms.
- Two changes to the phone were tried in `7042c7b`, and taken out after an independent review: growing pauses after a refusal
  (25, 75, 225 ms), and ending a read at its second refusal while every server's last word was a failure. The first made four
  calls where there had been one. With the second, two liars could end reads for a minute after an overload had passed. The
  figures below were taken with both. [Signed notes](overload.md) have since done that job.
- A block wakes only the submissions that it settles. Before, each looked for its receipt at every block.

## Figures

One server with 2M rows on 2 cores, and a client over loopback that replays recorded requests and times each from when it is sent. The
machine was four times oversubscribed, so both ran at a raised priority, and times are still noisy. Runs alternate (*measured*).
"Mix" is all classes but `whole`.

| | Before | After |
|---|---|---|
| Mix at 2,000/s, while 128 connections ask for 155 KB each: p50, ms (1) | 42; 24; 33 | 6; 8; 5 |
| The same: p99, ms | 53; 50; 54 | 17; 29; 24 |
| The same: cheap queries refused | 30; 238; 11 | 0; 0; 0 |
| Warm rows, beside 2,000 `mine` a second from the disk: p50, ms (2) | 5.2; 0.7; 7.5 | 0.3; 1.2; 0.5 |
| The same: p99, ms | 50; 17; 52 | 20; 21; 18 |
| The same: CPU of the serving threads for each `mine`, µs | 320; 318; 288 | 387; 529; 348 |
| `mine` from the kernel's cache: all CPU, µs | 223; 232; 240 | 286; 371; 245 |
| One row, at full speed: all CPU, µs | 37; 36; 37 | 39; 37; 38 |
| Mix at 4,000/s: all CPU, µs | 125; 118; 123 | 125; 120; 122 |
| One row on a new connection: all CPU, µs | 148; 142; 148 | 136; 130; 147 |
| Share of its capacity that one core serves when offered 1.2 to 1.6 times that | 54%; 57%; 65% | 62%; 56%; 67% |

(1) In these three rows, "after" also has a faster prover. (2) A cache of 4 MiB, and the state's files dropped from the kernel's cache ten times a second.

`troth bench` with 1,000 queries and 2,500 rows a second against that server, for 6 s, while 128 connections flood it. No request failed.
A lone server has no votes to wait for, so this shows what a flood does to execution, and not to voting.

| Flood | Block gap: p50, worst | Write p99 | Query p99, with `whole` |
|---|---|---|---|
| None | 251, 371; 251, 259 | 718; 567 | 35; 75 |
| Cheap | 252, 266; 251, 259 | 734; 700 | 971; 352 |
| Costly | 253, 485; 251, 312 | 1,187; 956 | 415; 515 |

Pages entered: `row` 5, `mine` 18 to 20, the mix 16 at the median, 104 at p99 and 244 at most, and a `whole` of 208 KB 177.

## Wrong guesses

- **That all serving threads should give way to consensus.** At nice 5 on crowded cores, the p99 of one row went from 15-21 ms to 73-92.
  Blocks keep their pace without it, since a flood gets only one thread a core.
- **That one ration would do.** With 256 pages for all, the flood of 155 KB replies stayed in place, and cheap queries gained nothing.
- **That keeping a connection on one thread would save CPU.** On 2 cores it saved none. In a profile of one-row queries the kernel has 44%,
  proving about 30%, and no function of hyper or axum 1%. So the router stayed.

## What remains

- A refusal costs 40 to 60 µs over loopback (*computed* from the last row), and the kernel has 39% of an overloaded server's time. So a crowd that does not
  back off takes 33 to 46% of the capacity.
- A costly query with a small limit uses its 256 pages, about 0.4 ms, before it is moved or refused.
- The lanes alone let a flood of costly queries starve cheap ones. [Equal shares](shares.md) prevent that.
- Costly queries share one queue, so a flood of them delays an honest `whole`, and a snapshot.
- When a quick disk stalls, one read on each serving thread waits for it before the rest are moved.
- Not measured: a real cap on memory, and what waking only the settled submissions saves.
