---
area: clients
summary: A cacheable GET and a call for a time reading go out together, so a cache's answer has a proven age
---

# Cached proofs with proven ages

## The problem

An appeal is ten times the peak, and nine in ten of its queries ask one of ten questions. No reply about the present could be cached, because it held a reading of its client's nonce.
`--cached` left the nonce out and trusted the device's clocks, which was [J1](bugs/2027-01-05-bug-J1-an-old-state-passed-when-both-clocks-stopped.md). Its URL also held the client's floor, so a returning device always missed.

A stamp signs the nonce and not the reply. So the reading can come by a second call, at the same moment, and be put into the cached reply before that is judged. `Client::accept` needed no new rule for the age, and lost the old one for held readings.

## The descent from the floor

The cached header C must descend from the client's floor F. The server that answers the second call does not know C, since both calls leave together, and it keeps no old root under which to prove anything.

| Option | Verdict |
|---|---|
| Prove only that the mirror's newest header descends from F | Unsound. Nothing links C to it, so a fork would go unnoticed. |
| Ask for the lineage once C has come | A second round trip, and it needs the state of C. |
| Answer all GETs of one second under one agreed header | Servers would keep old states, and every answer would be older. |
| The second call asks for the 12 newest headers, with the usual lineage | **Chosen for an old floor.** It is an ordinary query, so nothing is new on the wire, and epochs and histories need no further code. C is linked if its parent is among them. |
| The GET names the floor, and the second call is `/v1/time` | **Chosen for a floor of the last 10 s.** |

The plan was a GET that never holds a floor. Two things spoke against that, both computed and not measured.
A visitor's floor is often newer than the kept copy: nginx keeps one for up to 2 s, and with think times of 0 to 4 s a later query meets a copy below its floor about one time in twelve. With 90% of the queries hot, that alone would miss the target of 90% hits.
And the call for the descent is several kilobytes and a whole query, where a reading is a few hundred bytes. Only a visit's first query now needs it, and only on a returning device.
A recent floor costs few misses, since only some 30 heights are recent. It does cost some hits at a low rate.

The second reply's header does not raise the floor. If it did, the next copy would always be below it.

## Which queries

The client knows nothing of donors, so it cannot tell a donor's gifts from a fund's page. An option for each query alone would be either unsafe or unused by default, and a list of private columns fails open when a column is added.
So each cache in `network.json` lists the columns that a condition may mention, and a caller can overrule that in either direction. The app does so for a donor's gifts.

Caches are not among the servers. As such they would have had every write, strict read, cross-check and private query, unless each of those learnt to pass them by.
A reply that is cut short is thrown away, since the rules for pages assume a sender that can be asked to go on.

## What went wrong

- nginx 1.22 does not offer TLS 1.3 to an upstream unless it is told to. Every call failed, and the run still had no failed query and looked healthy. Only the share of hits showed it.
- A request that waits for nginx's cache lock looks again only every 500 ms, which is after a client has turned to the servers. The lock's timeout is therefore 200 ms, at which it finds the reply. An origin that takes longer gets all who wait for a *new* URL. An expired one is renewed by one request however long that takes.
- The app opened a connection to a server while it loaded. In an appeal that would have been a handshake at the origin for each visitor, so it now opens one to the cache.

## Measurements

Each row is one run of `scripts/appeal`. The quiet machine had 32 cores, 2M rows and 5,000 writes a second. No compared answer was wrong in any run that ended, and every age was proven.

| Machine | Run | Answered a second | Hits | Our CPU for a query | Failed |
|---|---|--:|--:|--:|--:|
| Quiet | Two mirrors alone, 20,000 | 20,028 | | 219 µs | 0 |
| Quiet | The first script, 102,000 | collapsed, and was stopped | | | |
| Quiet | The first script, 60,000, twice | 7,409; 6,649 | 2% | | over a million each |
| Saturated | nginx fails every call, 8,000 | 8,096 | 0 | | 0 |
| Saturated | Today's script, 1,000 | 1,090 | 85% | | 0 |
| Saturated | 3,000, with nginx paused and then stopped | 823 | 4% | | 107. The load had fallen behind before the pause. |
| Saturated | The same faults at 500, which the machine could carry | 496 | 19% | | 0 |

The first script went from idle to its peak at once, had TLS between nginx and the mirror, listed that mirror among the servers, and gave the load few threads. Mending those four did not end the collapse. The review below measured it.

## An independent review

**The verifier held.** A copy is linked only through a parent that the second reply proves to descend from the floor, and the reading signs the client's own nonce, whichever URL was asked.
New tests with real servers bring a client through a change of epoch and stop it at a named restart, behind an honest cache and behind one that replays its first reply for ever.
The lab's liars passed every GET on unchanged. They now lie to it, and four of their lies are caught in a cache.

**J1's new test was weaker than the old one.** It had three of the six false readings, and none with stamps by the liars' own keys. It also never had every address lie. It now has both, and passed with no change to the client.

**Three kinds of private value reached a cache** under default settings. Each has a test that failed before its fix.

| Query | How it leaked |
|---|---|
| `count(*) FILTER (WHERE party = 5)` | The planner makes the 5 an edge of a band, and only conditions were looked at. |
| `WHERE _since = 7` | Hidden columns were skipped. |
| `WHERE fund = (SELECT max(fund) ... WHERE id = 1)` | The second query compares only `fund`, but with a value that the private one has found. A later query now goes to a cache only if the one before it came from one. |

### Why the appeal collapses

Each row is on a quiet machine of 32 cores, with 5,000 writes a second. The first four are of the `daily` build, with 500,000 rows and think times of 1 s, and have a `perf` record of the whole machine. The manual has the release build's runs.

| Offered | Answered | The load's cores | The search for a free port, as a share of the machine |
|---|--:|--:|--:|
| 40,000 | 6,494 | 24.6 | 6%. Clearing fresh pages took 14%. |
| 70,000 | 3,056 | 27.6 | 50% |
| 102,000 | it was stopped | | 83% |
| 30,000, with nginx paused for 5 s | 28,716 before, and 8,645 in the pause | | 8% |

The machine is simply too small. At 36,000 a second a query costs the load 360 µs, nginx 136 µs and Troth 115 µs, so 100,000 would take about 60 cores, if the costs stayed the same. They fall a little with the rate: Troth's was 162, 115 and 92 µs at 12,000, 36,000 and 46,000.
Once the cores are full, the cache is late or the mirror resets nginx's connections. Which limit of the mirror does that was not found out. Every visitor then connects to the validators, all from one address, whose 28,000 ports for each server run out.
The kernel's search for a port (`__inet_hash_connect` and `__inet_check_established`) then keeps the cores full. That last step is the load's alone, since real visitors have their own addresses and cores. The charities' writes share those processes and sockets, and fail with them.
So these runs do not show what the validators would do under such a crowd. This is AP1 among the known issues.

With nginx paused at 12,000 a second, the validators took the whole crowd, nothing failed, and the writes' p99 went from 441 to 445 ms. At 30,000, 28,135 requests failed, and the first for want of a socket in the load. The writes were back to normal within 15 s.
The load stayed 4 s late after that, probably because visitors that needed no socket queued for one. They now pass that queue. nginx now also keeps its connections to the mirror when clients give up, and repeats a call that was dropped. What each of these three gains by itself was not measured.
nginx sometimes logs that a cache file "has too long header". No query failed by it.

The script's defaults are now those of the runs that held: 36,000 a second, a million rows and 10 s.

### What 500,000 a second would need

This is scaled from the runs at 36,000 and from that of mirrors alone, and is not measured.

| | Troth's cores | nginx's cores, without TLS | Sent to clients |
|---|--:|--:|--:|
| Behind caches | 58 | 68 | 45 Gbit/s |
| From mirrors alone | 110 | | 43 Gbit/s |

The mirror takes about 72 µs for each query, although it proves only one hot query in many. Every query still costs it one HTTP request for the reading, and one in ten a whole query for the descent. To reach 35 µs, something at the cache would have to batch the nonces, as a mirror does.

## Where the time goes

This is one `perf record` of `scripts/appeal` at 5,000 queries and 500 rows a second, with the `daily` build on a crowded Xeon. Each figure is in µs for a query. The floors are *computed* from the parts that no design here avoids.

| Part | Measured | Floor |
|---|--:|--:|
| The mirror's sockets: one request and its reply for each query | 18 | 18 |
| Its HTTP, admission and readings | 17 | 3 |
| Its proofs, for misses and descents | 7 | 7 |
| The validators' proofs and TLS, for the 3% of queries that are private | 18 | 18 |
| Batches of readings and attestations, which cost the same at any rate, and the rest | about 100 | 4 at 100,000 a second |
| **Ours, beyond the writes alone** | **163** | **50** |
| The writes and the idle chain | 210 | |
| nginx, of which 14 open and read its files | 156 | |
| The load, of which 79 are in its HTTP connections and 26 check cached replies | 357 | |

**So on this machine 35 µs is below the floor,** unless something at the cache batches nonces. And no part is large: 100,000 a second do not fit beside the load on 32 cores.
A call for a reading now passes the router's types by, and nginx neither passes a visitor's headers on nor opens a file for each hit. What these gain was **not measured,** since the quiet machine lacked nginx.

Reading the code showed a loop behind AP1. A crowd makes validators answer late and refuse connections. The mirror then needs more connections for its batches and gets none, so its readings fail, and more of the crowd goes to the validators.
The nonces of a failed batch now join the next. The script now prints the mirror's counts of connections.
**The resets are evictions.** After nginx was paused for 3 s at 4,000 a second, the mirror had evicted 578 connections and refused none, with only 1,593 open. nginx repeated those calls, and no query failed.
The likely pool is that of connections which wait for their first turn, since those that were accepted while silent can all speak at once. That is neither confirmed nor fixed.
