---
area: clients
summary: In a halt, a client that asks gets the highest certified state in its reach, with its date and no warrant; it surveys all servers only after a sign of a halt.
---

# The last known state

With one site of four validators down, the app said "Nothing could be checked" while eight servers held all the data. Rebooted validators that waited for an absent one refused every client.
A query about the past waited for its whole timeout. The proof of a stall did not help, since it needs 2f + 1 running validators, carries only rows that fit one reply, and cannot exist among 3f + 1.

## The design

A reply for the last known state goes through `Client::accept`, and only its age is not judged. [The module's essay](../crates/client/src/light_client/last_known.rs) has the rest.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does the client skip the age? | A flag on the requests of one private handle | `Limits::undated` sets no floor and skips the cross-check. A second client beside the first would merge two floors with no lineage between them. |
| Does the answer raise the floor? | Yes | Otherwise a donor could see an entry and then not see it. The price is that a liar who alone holds the last certificate can answer once, and then leave that client with nothing until the chain resumes. |
| How is the highest state found? | A survey of all addresses, which only ranks them | Accepting the survey's replies would have been a second path into the client's memory, and a liar could have raised the floor without serving any query. |
| When does the client look? | After 0.5 s and a sign of a halt | A timer alone, as first proposed, has every donor on a slow link or in a crowd call twelve servers and download 500 KB. |
| What is a sign? | A header that is too old, or a 503 from over f servers or twice from one | The first version took any 503. But one server that lags behind a busy chain sends that, just when a survey does most harm. |
| What if the chain runs after all? | The client waits while the header is under 3 s old and rising | The first version gave up on the current answer after one wait, so a lagging server could have downgraded every slow query. |
| How does a server know the request? | `?last-known` | `Cache-Control: max-stale` exists, but costs a browser a preflight, and does not wait until the server has caught up. |

A mirror that started in a halt used to wait for a dated header before it pulled any block. It now checks its own header against its upstreams' last known state, follows them, and learns the time of its start later.
With no upstream in reach, it serves its saved state under the certificate that it has witnessed.

## Figures

These are seconds until the labelled answer, for new clients without a publisher. Each range is of six runs, three before and three after the last changes. Twelve validators of a development build ran on one machine with 32 cores at a load of 100 to 155, so they are no benchmark.
The app's times count from the navigation to the fund's balance, which took 0.8 to 1.2 s while the chain ran.

| Fault | Command | Command, about the past | App |
|---|---|---|---|
| Four validators killed | 0.1 to 1.2 | 0.5 to 1.3 | 1.8 to 2.2 |
| Four validators silent | 2.3 to 2.4, and once **3.3** | 2.3 to 2.4 | 2.8 to **3.4**, and over 3 in three runs |
| Eleven rebooted, and waiting | 0.5 to 0.6 | 0.5 to 0.6 | 1.1 to 1.4 |

Beside silent addresses, 2 s of that is a new client's cross-check for retired keys, which was kept whole, and 0.3 s is the survey. So the target of 3 s is missed in some of those runs.

Sixty clients of the SDK counted rows once a second beside three writers, while a site died, all rebooted, eleven waited, and the last returned. In two runs they got 2,138 current answers, 1,441 last known ones and no error.
Each count equalled that of its height afterwards, and no client's height fell. The slowest last known answers took 8 s and 15 s, in runs that include the time when no server was up. The second figure is at a load of 480.

The first part of the WebAssembly grew by about 600 bytes in Brotli, for the flag and the count of signs, and the rest by 5,900. The SDK's script holds the wait for a sign, since that decides when the rest is loaded.

## A race that the seeded test showed

A mirror logged an honest validator as a liar, in the millisecond in which that validator caught up. `States::certified` preferred the stale state, which is cleared only after the first current one is published. So a new block went out under the header before it. It now takes the higher of the two.

## Storms with listed witnesses

On the consensus code from before this change, 120 storms ran on new seeds from 100000, 100100 and 100200 on: 72 among five validators, 36 among seven and 12 among twelve. None forked or lost a write. They took 42 minutes on two cores of an overloaded machine, so the goal of 2,000 is far off.

## What was left

- **An appeal's crowd in a halt was not measured.** Each visitor calls every address once in 30 s, where a proven stall cost one call.
- **Without a quorum, a restarted validator knows only the certificate that it saved,** which can be a few seconds older than a client's floor. Such a client gets nothing. It could hand its own certificate to the servers.
- **The rows in the error of a proven stall** are now redundant. They stay because programs that follow the documents read them.
- **Without the option, a query about the past still waits** for the chain until its timeout.
- **Among 3f + 1 a stall still cannot be proven,** and [idle traffic among forty](2027-01-10-forty-validators.md) is unchanged. Clients of such a network now get this answer, which needs no stamp.

## An independent review

| What broke | How it showed | The fix |
|---|---|---|
| Under rules 3, a new client took the state of a history that was given up, and then stopped at the fork for good. Until this change, the header's age had ruled that out. | One quick server with the first history was enough, whether that was the longer or the shorter. | The survey ranks by date, no header is accepted before it ends, and none that is dated before the best. Both cross-checks run first, with their whole time. |
| An honest mirror served such a state beside a shorter second history. | On real processes, it answered from height 424 of the lost history. | It offers nothing if an upstream has a later date. |
| The survey took the first proof of an epoch and dropped its rivals, so retired keys had only to answer first. | A client that made no cross-check followed the forged committee. | The survey shows the fork. |
| Beside rebooted validators, a client that had lived through the halt took 6 to 8 s for each query. | Once over f servers have refused, it calls only every 2 s, and each query counted its refusals anew. The proxy failed at a `statement_timeout` of 6 s. | Refusals of earlier queries count. |
| A mirror's saved state could stay pinned, if it was offered just after the first current one. | By reading. | Every current state frees it. |
| In a proven stall, JavaScript reported the stall in place of the last known query's own error. | By reading. | The graver error wins, as in Rust. |

LK1 is left: a faulty validator can keep its own signature of the last header from its peers, and so have the only certificate. The fix is for clients to hand that certificate to honest servers, which have the state.
The ranking by date [had gaps](bugs/2027-01-10-bug-LK2-a-last-known-state-of-an-abandoned-history.md), and is gone. Rules 3 now give no last known state.

What held: three writers and 36 readers of the command, the proxy and the SDK ran while four of twelve validators died, returned and fell silent, and then while all lost power and eleven waited.
Two runs, the second after the last fix, gave 5,062 answers whose rows were compared with their heights afterwards. None was wrong, no client's height fell, and no last known answer lacked a write that had been confirmed a second before it was asked for.
No strict client, plain query or transaction got one. Beside the waiting validators, the 95th percentile fell from 6.2 s to 0.8 s. In each kind of halt the slowest answers still took 5 to 8 s in the second run, at a load of 150 on 32 cores.
