---
area: testing
summary: Each donor connects, asks a few times and lingers; one budget of sockets; versions before height 0; where the load's CPU goes
---

# The benchmark's donors are visitors with connections of their own

**The problem.** An independent review of the peak found the load kinder than real phones: it had no TLS, and shared a few open connections. The old `--visits` kept 2,000 clients on each
load machine and replaced one at every fifth query, so a visit lasted under 2 s at the peak and nobody lingered. The load also ran out of sockets in each collapse, and could not say
how many it held. [docs/benchmark.md](../crates/lab/README.md) describes the result. All figures here were *measured* on loopback, on a machine with four to eight runnable threads for each core, unless marked.

## Who asks the next query
The schedule of queries is unchanged, so the loop stays open. Three ways of giving a query to a visitor were considered; only the last was built.

| Way | What happens when the load steps up (*computed*) |
|---|---|
| Visitors arrive at random, and each schedules its own queries | The rate of queries follows the stage only after a whole visit, and a query that waits for the last answer closes the loop |
| A query goes to a visitor whose think time is over, or else to a new one | For one think time every added query is a handshake, which is five times the real share |
| **A fifth of the queries bring a new visitor. The rest go to the visitor that has been idle longest, and a visit lasts for a drawn time** | The share of handshakes stays a fifth, and the think time is short for a few seconds |

With a think time of 2 s asked for, a run at 1,000 queries a second gave 4.9 queries a visit, a median think time of 2,015 ms, and 2,349 sockets against 2,200 by the formula.

**It is harsher than real phones in a stall.** A query that finds every visitor waiting brings a new one, where a person would wait. In a run whose load was starved of CPU, visits fell to 2.0 queries each.
Giving the query to a waiting visitor would not help, since HTTP/1.1 then opens a second connection.

## Sockets
Each server used to have a fixed share of the sockets, so three dead servers left a quarter of them unused while calls queued for the rest. Now the client's connector reports each socket that it opens and closes,
and the load has one budget. At 88% of it idle visitors leave early, and at 94% a request that needs a socket is not sent. With three of four servers unreachable and a budget of 400, a test answers every query.

A queue for sockets inside the connector was rejected without a trial: hyper goes on connecting after a request has found another connection, and idle connections would hold the permits.
The last 6% is not always enough. In the starved run, hedges of requests that were already under way took the rest, and 920 calls found no socket. The report said so.

## Versions before height 0
`troth measure` loads rows with the versions of 36,000 blocks, but a network starts at height 0. Starting at another height would have changed consensus for a benchmark's sake. So the versions are shifted below zero,
and a negative version counts as height 0. Median bytes of a reply at 2M rows with sequential ids:

| | `page` | `mine` | `total` | `row` |
|---|--:|--:|--:|--:|
| `troth bench`, version 0 | 7,815 | 7,217 | 1,603 | 1,502 |
| `troth bench`, shifted versions | 8,217 | 7,594 | 1,653 | 1,568 |
| `troth measure`, less 512 bytes for the eight signatures that a single server lacks | 8,360 | 7,664 | 1,665 | 1,572 |

So shifted versions still understate a reply by up to 2%, probably because the newest rows have the shortest numbers. Judge reply sizes with `troth measure`.

## The load's CPU
The load had grown 11% dearer since `a1a0b63`. **The first guess, the added summary columns, could not be shown:** two runs of one schema differed by a quarter. Profiles of the release builds of `a1a0b63` and `a431065`,
taken at the same moment on the same work, had 30,337 and 32,603 samples. Of the difference, 1,294 were in the parser's check for reserved words, which split a string of 100 words again for every name.
It now splits it once. The gain was not measured in a release build. The rest was spread over assembling rows and the allocator.

With TLS and visitors, in a development build, checking proofs took 17%, the kernel 20%, TLS handshakes and connecting 12%, assembling answers 11% and parsing SQL 8%. Drawing queries, making visitors and recording took about 4%.
So nearly all of it is a real phone's work, and nothing else was cut.

## Saved runs
A histogram is saved as the steps between its values, and the confirmed writes as columns. A minute of an eighth of the peak, with waits spread from 50 ms to 20 s, takes 266 KB. Each stage adds up to a few hundred KB (*computed*).
