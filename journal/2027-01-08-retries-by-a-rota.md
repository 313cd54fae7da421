---
area: overload
summary: Clients that a full link ignores all retry one server at a time; pacing prolonged overloads, and is deleted
---

# Retries by a rota, and no pacing

## The problem

Overload outlasted its cause in two ways. On narrow links, nothing was answered after a stall of 10 s or after three times the load. Under a quota of CPU, answers fell to a fraction of the capacity.

All figures in the tables of options are single runs of optimised builds without LTO, on a machine with a load of 150 to 700 on 32 cores. No compared answer was wrong.
In a collapse the load generator was up to 7 s late, and mostly 0.3 to 2 s. [Performance](2027-01-10-the-figures-of-earlier-builds.md#faults-on-narrow-links) has the method, and the runs of the final build. The commits whose subjects begin with "Try" hold each design.

## Where the packets go

We counted the packets on one server's link by their kind. In a collapse about half of those offered were attempts to connect, and three quarters of all were dropped, peers' packets among them.
An unanswered query must call all twelve servers, with two packets for each. So 1,000 queries a second offer each link over 2,000 packets, and it carries 1,200. No backoff changes that sum, and no refusal lowers it.

What a client can choose is *where* its retries are at each moment. A link that is offered twenty times its capacity is no worse off than one that is offered twice.
So all clients now retry the same server in the same second. That disables two or three links at a time, and the network tolerates three faulty servers.

| Server on a full link | Client | 4 paused for 10 s | Three times the load: answers a second meanwhile; 30 to 40 s after it | 4 paused for 20 s at 950 packets: answers 30 s after it |
|---|---|---|---|--:|
| Admits all | A lap of 8 s in the second half of its timeout | Collapsed | | |
| Pauses its port | As before | | 192; 0 | 0 |
| Pauses its port | That lap | Normal after 4 s | 413; 0 | 0 |
| Pauses it by the promptest peer | That lap, for second calls and writes too | | 494; 0 | 0, in three runs |
| Ignores a share of the attempts | The same | | 1,188; 846 | 262 |
| The same | The same, with one packet for each attempt | | | 516 |
| The same | Slots of 1 s after one ignored attempt | | 1,706; 955 | 197 |
| **The same** | **Slots of 1 s after two** | | 1,129; 845 | |
| The same | Slots of 1 s after three | | 987; 396 | |

- **Pausing the port failed,** because a pause resets the handshakes that are under way. On a full link those take 450 ms, which is longer than the port could stay open. A socket filter lets them finish.
- **One packet for each attempt** helped, but would shut out clients that are a second away, and one lost packet could hide the only honest server.
- **Joining the rota after one attempt** did best in the overload, but with three servers dead it floods one that the chain needs. At 950 packets it then failed 1,657 queries. Joining after two failed none, and the old code collapsed beside them.
- **A later threshold** of 120 ms, with a share that grows by a half in each second, collapsed in that scenario, with the rota after one attempt.
- **The stride of five** between slots made no difference that we could measure: 995 and 855 without it. It is kept so that one site's servers are not flooded together.
- Ignoring attempts was not run without the rota here. The first release did that, and collapsed.

## Where the processor time goes

In a profile of one of twelve overloaded servers with 0.32 cores, the serving thread had 29% of the time, and the threads of consensus, links and time readings had 59%. A server makes up to 100 batches of readings a second at any load.

[Pacing](2027-01-08-stay-within-the-quota.md) caused the fall in answers that we could not explain. Its floor of 30% for the serving threads counted refusals and members' writes too, which need no turn.
We infer that once those had used it up, queries got 2 ms in every 22, and each further refusal took more. These runs are of `double --cores 0.9 --validators 4 --rows-per-s 4000`, and the last two of twelve servers with `--cores 0.32`.

| `--rate` | Pacing | Readings spaced out after a pause | Answers a second in the overload | Last second after it with a p99 over 1 s |
|--:|---|---|--:|--:|
| 5,500 | Yes | No | 5,037 to 8,943 | 24, the end. Writes failed (\*) |
| 5,500 | Yes | For 10 s | 6,766 to 7,388 | 24. Writes failed, and the load ran 15 s late |
| 5,500 | No | For 10 s | 10,019 to 10,278 | 12 |
| 5,000 | Yes | For 2 s | 6,444 to 8,994 | 16 |
| 5,000 | No | No | 9,038 to 9,201 | 5 |
| 5,000 | **No** | **For 2 s** | 9,244 to 9,805 | 2 |
| 5,500, twelve servers | Yes | No | 6,989 to 9,471 | 20 |
| 5,500, twelve servers | Yes | For 10 s | 8,725 to 9,710 | 3 |

(\*) Other runs shared its cores. No write failed without pacing, so it is deleted. Letting a newcomer wait 2 s in place of 80 ms made far fewer connections, but that run shared its cores too, and collapsed.

## Two smaller causes

- **A returning validator** stops holding the crowd back at its first header, when it can still be a minute behind. It then makes each handshake only to send the client away. This was found by reading, and **is not fixed.**
  We tried holding back until it is within a second. An independent review rejected that, since a server that never draws level would reset most connections for good. It needs a bound on the time.
- **The table of connections** left 2,285 of 17,824 sockets unused, and now leaves 1,088. At 7,000 queries a second that took the connections for each query from 0.24 to 0.20, which is the share of new visitors.

## What is left

- The published runs lack the last change, by which a write leaves the rota about 2 s sooner. The reference run and `near-capacity` were not repeated for this entry.
- The recovery from a deep collapse is slow. While any link is flooded, some first calls are lost, and each of those feeds the next flood.
- In a stall, a write is still copied to every server over connections that are open already. At 950 packets those copies seemed to take over half of each link that was not flooded.
- All clients in these runs shared one clock. Clocks that are seconds apart spread the floods over more links, as the late load generator did.
- A browser cannot tell that its attempt was ignored, and repeats it by itself. The rota cannot help a crowd of browsers.
