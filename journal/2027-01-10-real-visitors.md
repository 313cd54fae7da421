---
area: testing
summary: The benchmark's visitors are now new or long-asleep devices, mostly browsers, that ask in turn; the clients of one process share one cross-check
replaces: 2027-01-05-benchmark-donors-are-visitors.md
---
# Real visitors

## The problem
The visitors of `troth bench --visits` differed from donors in four ways, and the errors did not cancel.

| The old visitor | A real one | Effect on the figures |
|---|---|---|
| Shared the process's record of having cross-checked | Is new or has slept, and so calls every address | 0.2 connections for a query, where the truth was 2.6. The capacity was 4,961 queries a second, and with cross-checks 1,595 |
| Was a native client | Is a browser four times in five | Retries were marked and nonces announced, which a page cannot do |
| Was replaced by a new one whenever it waited | Waits | A delay multiplied the handshakes, so recovery looked slower than it is |
| Met a `silent` liar that answered `/v1/epochs` | Meets a machine that answers nothing | A first answer's p99 was 323 ms, and beside paused servers 2,005 |

## What we built
Visits, and not queries, are now the open loop. The price is that the rate of queries takes about six think times to become steady, so the default warm-up lasts that long.
We considered starting with visits already half over, but each of those would have had to connect, which inflates the count that matters most.

A browser is the native client with what a page lacks taken away (`native/browser.rs`). A second `Platform` in the lab would have needed its own pool, sockets and counters.
It does not model Chromium's larger TLS hello, which offers a post-quantum key share that the servers decline.

A device that has slept begins with the first header that the run saw, so that its first reply carries a lineage. No header of a new network is a day old, so the client is told to presume that it slept.

The old crowd stays as `--impatient`. The tests of overload were tuned against it, and it is the harsher one.

## TH1
The clients of a process shared *when* a cross-check had ended, but each kept for itself *whether one was under way*, as a time on its own monotonic clock. So in a run's first moments every query called all twelve addresses.
If that made the load late, the first cross-check ended later, and still more began. Sharing the time would not work, since each client's clock has its own zero.
The request that cross-checks now holds a claim, which lapses when it is dropped or when its wait is over.
