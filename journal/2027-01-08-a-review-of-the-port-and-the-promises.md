---
area: runs
summary: Two regressions in HTTP and TLS were fixed, old and new validators agree, and every promise that was checked held
---

# A review of the servers' port, and a check of the promises

An independent review tried to break the day's changes on real processes. It found two regressions in d124e1f, which replaced hyper by a small loop. No promise broke.

## The port

It sent 55 kinds of request to the release (ca92e14) and to the new server, with and without TLS. They were split, pipelined, chunked, oversized, slow, half-closed or malformed,
or used conflicting lengths, `Expect`, `HEAD`, `OPTIONS` or HTTP/1.0. It also used curl, OpenSSL and the example nginx cache. 3,800 garbled requests and TLS records crashed nothing.

- **A bare line feed was accepted in a chunk's extension and in trailers,** and the bytes after the body were served as a request. The release closed such a connection. A proxy that passes chunks on unchanged could have disagreed on where the body ends. Since 2e762e8 it gets the status 400.
- **A TLS alert was lost if it followed the server's hello,** so a client that offered no known protocol was cut off without a reason. cb7eeae sends it.

Some differences remain, and do no harm. A length beside `chunked`, a coding other than `chunked` and the preface of HTTP/2 now get 400. A body that has arrived whole gets no `100 Continue`. A length of 2^64 - 1 is now treated like any other that is too long.
As in the release, a client that half-closes at once gets no reply, and an oversized upload can be reset before its client has read the 413.

## Old and new validators together

The release founded a network of four with 63,000 rows, which held extreme integers, NULLs, long keys and rows of up to 6 KB. Two validators ran the new build, a third was upgraded later, and one stayed old.
The release's client inserted, updated and deleted at random, while the new servers were killed with SIGKILL. At the end all four were killed and started again, and each gave the same rows and totals as SQLite.

| New build | Seed | Transactions | Rows changed | Kills under load |
|---|--:|--:|--:|--:|
| fce0be9 | 80811 | 365 | 141,562 | 20 |
| 00cb746 with both fixes | 80821 | 576 | 189,596 | 23 |

## The promises

Every promise held in these 16 runs, with 618,565 verified answers and 115,121 confirmed writes. The load average was between 18 and 994, on 32 cores.
Four more runs were stopped within their first minute, unjudged, because their build had the quick failover, which was then left out of the product.

| Build | Scenario | Seed | Faults | Answers | Writes |
|---|---|--:|--:|--:|--:|
| fce0be9 | `crashes` | 306277 | 11 | 46,845 | 11,741 |
| fce0be9 | `damaged-imports` | 658939 | 0 | 4,850 | 990 |
| fce0be9 | `interrupted-imports` | 603279 | 6 | 16,990 | 3,295 |
| fce0be9 | `near-capacity` | 406381 | 4 | 35,112 | 0 |
| fce0be9 | `power` | 311320 | 9 | 39,942 | 9,334 |
| fce0be9 | `quick` | 178729 | 8 | 46,321 | 10,499 |
| 00cb746 with both fixes | `disks` | 554115 | 9 | 65,154 | 15,558 |
| 00cb746 with both fixes | `partitions` | 829987 | 9 | 53,835 | 11,199 |
| 00cb746 with both fixes | `quick` | 259360 | 8 | 43,650 | 9,116 |
| 00cb746 with both fixes | `restored-voter` | 171916 | 1 | 16,605 | 3,752 |
| 00cb746 with both fixes | `storm` | 118174 | 4 | 35,039 | 7,290 |
| 00cb746 with both fixes | `twins` | 927530 | 7 | 51,546 | 5,278 |
| 333642e | `quick` | 117985 | 8 | 41,848 | 8,721 |
| 333642e | `restored-voter` | 560329 | 1 | 16,649 | 3,546 |
| 333642e | `storm` | 204337 | 4 | 40,258 | 7,790 |
| 333642e | `twins` | 699142 | 7 | 63,921 | 7,012 |

The other scenarios were not run. Nothing here saturated a serving thread on purpose, filled the connection table or enacted a proposal.

## What the last checks found

A further independent review read the tests that the quick refusals replaced. Three things are no longer tested: that `Listener::regulate` steps the throttle, that the throttle
refuses a real connection, and that open connections work while the link is full. Nor does a test show that idle connections are evicted before a waiting write.

`the_snapshot_is_given_up_if_the_chain_stops_for_want_of_this_server` failed in one of four whole checks: the server did not run again after its pause, and its log was not kept.
That did not recur in 20 further runs. Twelve more were void, because the shell that had started them woke the paused server early.
Reading the code showed one way for it to happen. An abandoned download's tasks can still create files while its folder is removed, and a failed removal ended the server.
It no longer does. That this was the cause is *not confirmed*, and no test provokes the race.
