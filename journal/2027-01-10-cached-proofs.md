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

**The collapse is not explained by a measurement.** It began within seconds of the first visitors. The load then took 23 cores and ran 4 s late, while nginx took under one and the mirror about one.
nginx logged that the mirror had reset its TLS handshakes. The likely course is that a late or failed cache sent visitors to the validators, each with a handshake, and that those saturated the load, so that every later reply looked late too.

The first script went from idle to its peak at once, had TLS between nginx and the mirror, listed that mirror among the servers, and gave the load few threads. Today's rises for 10 s, and has none of the other three. **It has not run on a quiet machine.**
If it still collapses, the next steps are a cheaper load, and a mirror that admits a cache's burst of connections from one address. Real visitors that all pass a late cache by would overload the validators too, and with them the time readings that the cache depends on.
