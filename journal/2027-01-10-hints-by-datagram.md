---
area: clients
summary: Installed clients get a publisher's hint by UDP while they connect, and connected clients and held writes act on hints; where the wait goes, beside its floor
---
# Hints by datagram

## The problem
Beside three paused servers a new connection's p99 was 498 ms, and 620 with a site lost, against 275. In a fault's first seconds a query waited up to 7.9 s, and a write's p99 was up to 3.4 s.

## Installed clients
One in four draws a dead server, which is 5% of all visits. It connects and has its answer in about 185 ms, so it must learn of that within 90. The waits here are *computed*.

| Option | Wait, ms | Verdict |
|---|--:|---|
| Fetch the file beside the first call | 335 | TLS takes three round trips |
| Call another server when the TLS handshake is late | 295 | A lost site answers no handshake, so nothing says what is late |
| Connect to two servers at once | 185 | It takes 0.24 connections for a query, and 0.9% of visits still draw two dead ones |
| Ping some servers by UDP | 250 | A far or firewalled server looks dead, and every validator would have a new open port |
| **Ask the publishers by UDP** | 235 | Built. It costs the servers nothing, and the hint and its rules were there already |

## A fault's first seconds
- **The 7.9 s.** A connected client ignored hints, and a hedge into the lost site looked like a full link. It may now *search* as a new one does. A search overdraws the budget, so an old hint costs an overload four calls for each client once, where three were usual.
- **Held writes** go to two more servers after 0.7 s. The first draft always did so. On an overloaded machine, where writes took about that long, it made 2.4 to 2.6 calls for a write where 2.0 are usual. Now there are no more copies than the hint leaves faults open, so three dead servers cause none.
- **Time readings were a wrong guess.** A round asks a spare peer, and all others after about 30 ms. The slowest 1% waited no longer for their readings during the fault than after it.
- **A mirror** skipped the health check. With `suggest` alone it would check before every write, since each has a new client. So it checks unless a receipt has come in the last second. That has no test of its own.
- A test found that a publisher did not report a hint that it wrote after a failed check, so a local cluster's file kept the old one.

## Figures
`scripts/sites --seconds 10 --rows 200000` on a quiet machine of 32 cores, three runs of each build in turn, with four scenarios side by side. No request failed, and no compared answer was wrong. Waits are in ms.
Only the datagram changes the rows of new connections, only the search those of the worst query, and only the copies those of writes. An earlier set of runs was void, since its host was overloaded.

| | Before | After |
|---|---|---|
| **From 5 s after the fault** | | |
| Three paused in three sites: new connection, p99 | 498, 499, 496 | 256, 255, 256 |
| One of four sites lost: the same | 621, 622, 620 | 255, 256, 255 |
| Connections for a query in those six runs | 0.22 to 0.24 | 0.20 to 0.21 |
| Three silent to visitors alone: new connection, p99 | 482, 490, 479 | 482, 481, 479 |
| Three that trickle: write, p99, in one run | 3,424 | 923 |
| **From 2 s before the fault until then** | | |
| Three paused: the worst query | 2,355, 2,355, 2,351 | 858, 856, 854 |
| A site lost: the worst query | 857, 7,905, 5,497 | 859, 856, 857 |
| Three silent: the worst query | 2,271, 776, 2,277 | 783, 777, 778 |
| Three paused or a site lost: open connection, p99 | 549 to 552 | 550 to 553 |
| Three paused: write, p99 | 1,086, 2,234, 2,195 | 1,253, 1,186, 1,187 |
| A site lost: write, p99 | 2,200, 3,394, 3,396 | 810, 2,022, 810 |
| The same: the longest gap between blocks | 985, 987, 2,486 | 252, 1,698, 252 |

The last two rows are not like for like, since the gap depends on whose turn it is to lead. No client can shorten it.

## Where the wait goes
A temporary build noted each visitor's calls, handshakes and reads. Each cell has the mean of the middle tenth, and then of the slowest 1%, in the first run. The links add about 3 ms to each round trip of 50.

| | Until the last call | TCP and TLS | To the first byte | To the last | Checking | In all | Floor |
|---|--:|--:|--:|--:|--:|--:|--:|
| Three sites, open | 1; 1 | | 57; 57 | 2; 19 | 1; 1 | 61; 78 | 50; 75 |
| The same, new | 1; 1 | 108; 107 | 58; 58 | 3; 20 | 1; 1 | 171; 187 | 150; 175 |
| Three paused, open | 1; 2 | | 123; 140 | 17; 5 | 1; 1 | 142; 148 | 130 |
| The same, new | 3; 0 | 107; 109 | 109; 142 | 29; 5 | 1; 1 | 249; 257 | 230 |
| Just paused, open | 1; 454 | 0; 108 | 105; 121 | 33; 18 | 1; 1 | 140; 702 | 130; 360 |
| Three silent to visitors, new | 1; 529 | 107; 109 | 57; 57 | 6; 6 | 1; 1 | 172; 702 | 150; 300 |

Four sites of three are within 2 ms of the rows for three paused, healthy or with a site lost. The floor is the round trips, with 80 ms for a reading that crosses sites, or else 25 for the largest replies.
Its second figure in the last two rows is one honest answer's time to notice the silence, and then a new connection.

## What is left
- **The p99 of a fault's first seconds is 552 ms.** About 2% of those queries are on a connection to a server that has just stopped. A browser cannot tell that from a far reading before 147 ms, and then needs 250 for another server, so even 400 would leave no margin. We kept the patience of 300 ms, since readings slow down in just those seconds. For 165 each visitor would need two connections.
- **Servers that fail only visitors** escape the hints. A new connection's p99 was 480 ms beside silent or trickling ones, 521 beside ones that alter rows, and 347 beside ones that swallow writes.
- **A liar that leaves out the attestation causes a whole cross-check.** Three took the connections for a query to 0.75 and 0.84, with either build, which fits eleven more for a quarter of the visits. Asking one other server for an attestation first should cure that.
- **Stamps from a second site** are still not built. They could take the 80 ms only from installed clients, and browsers set the p99.
- The datagram gives no hint to a client whose list of servers differs from the publisher's. `scripts/overload` was not run with these changes.
