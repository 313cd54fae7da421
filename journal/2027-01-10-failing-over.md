---
area: clients
summary: A publisher's hint lets new clients avoid dead servers and call a fourth one early, and an idle writer first checks that its server is up
---
# Failing over

## The problem
Beside three silent servers a write's p99 was 3.7 s, and a new visitor's worst wait was 2 s. When a whole site stopped answering packets, an installed client waited up to 5 s, since it takes a handshake that gets no answer for a full link.

All these waits are deliberate. A client cannot tell three silent servers from an overload, or a dead machine from a full link, and haste in those cases has collapsed the network before.

## The options for queries
| Option | Verdict |
|---|---|
| Always call a fourth server at 0.6 s | It would break the limit of three calls for a late reply, which the tests of overload hold. No schedule can keep both that limit and 1 s, since the client sees the same in both cases |
| Hedge after an ignored handshake | That undoes the tuning for full links, which we could not run again |
| **Evidence from outside: a publisher's hint** | Built. The list of unresponsive servers orders the calls, and its presence says that a quorum is prompt. In an overload it is absent, and clients behave as before |
| Installed clients fetch the hint at every visit | A second connection for each visit, and it would come too late for the first call |
| **They fetch it once their first reply is late** | Built. It costs nothing while all is well |

We first gave the hint only to browsers. A lost site then left the p99 of new connections at 4.5 s in a trial, all of it from the fifth of visitors that are installed.
The list has at most f entries, so a wrong hint cannot crowd clients onto fewer servers than are meant to carry the peak.

## The options for writes
| Option | Verdict |
|---|---|
| Hedge after 0.6 s | A healthy write takes 0.4 to 0.8 s, so many would be copied, and more under load |
| A query first | An overloaded server refuses queries but not writes, so it would close the writer's connections |
| An early first byte of the reply | It needs no call, but later refusals would have no status, and a proxy buffers it |
| **`/livez` first, after 5 s without an answer** | Built. It waits in the writes' class, and costs a round trip |

## Figures
`scripts/sites --seconds 12 --rows 300000` on a quiet machine of 32 cores, three runs of each build in turn, with several scenarios side by side. No request failed, and no compared answer was wrong. Waits are in ms, from 5 s after the fault.
Only the check changes the writes' figures, and only the hint those of new connections, apart from the 10 ms that [split replies](2027-01-10-the-wait-at-the-floor.md) save.

| | Before | After |
|---|---|---|
| Three paused in three sites: new connection, p99 | 561, 561, 560 | 497, 498, 497 |
| The same: the worst of about 960 | 2,059, 2,058, 2,056 | 502, 796, 797 |
| The same: write, p99 | 3,680, 3,713, 3,666 | 782, 796, 809 |
| One of four sites lost: new connection, p99 | 2,103, 2,103, 2,105 | 614, 615, 614 |
| The same: the worst | 5,362, 5,005, 5,001 | 618, 618, 619 |
| The same: write, p99 | 3,582, 3,607, 3,672 | 789, 786, 798 |
| Healthy: write, p50 | 411, 398, 406 | 458, 455, 464 |

The scenario with liars did not run there, for want of nftables. On a crowded machine, beside three that were silent only to visitors, the worst new connection took 905 ms and a write's p99 was 861, in one run.
The benchmark's hint comes over plain HTTP, so a real installed client would wait a round trip more for it.

## What is left
- The target of 275 ms beside bad servers is missed. An installed client draws a dead server one time in four, which is 5% of all visits, and learns of it only after 300 ms.
- In the seconds of the fault, a native client whose open connection leads into a lost site waited up to 7.9 s, and a write that was under way up to 6.6 s. Neither fetches a hint.
- A server that answers `/livez` and holds writes still costs each 2 s.
- Without a publisher, or without a `file_url`, an installed client's queries wait as before.

## An independent review
The promise check's `quick` scenario held every promise. None of the tests of narrow links gives its client a hint, so we ran the 71 in `spoilers` once with a calm hint for every scripted phone, and all passed.
Clients of Troth 0.2.1 and of this version read and wrote on the servers of both. Three writes after a pause made one call of `/livez`.

- **A hint overrules a slow handshake.** The publisher speaks for the servers, and not for the client's own link. A new native client on a slow link therefore makes four calls where it made one. The scripted phones have no handshakes, so that cost is unmeasured.
- **The 7.9 s, by reading the schedule.** A client counts as connected for 60 s after a reply, and so neither fetches a hint nor acts on one. If its hedge also goes into the lost site, the ignored handshake looks like a full link, and the turns become 5 s.
  Letting connected clients act on hints would cure that. But a hint can be 300 s old, so at the start of an overload they would all hedge without a budget. That needs a run of `scripts/overload` first.
