---
area: clients
summary: Each server has its own attempt and a share of the bytes; deadlines for whole answers and writes
---

# A costly cursor stays with its server

## The problem

An independent review had one keyless server send one true, empty page, cut along a column that the best index does not summarise.
The client passed that cursor to honest servers, which then had to send every row. Starting over began only after 256 MiB, and only
f + 1 times, which lying mirrors could use up. The timeout was for each page, so empty pages held an answer for as long as the liar liked.

| | The review | Now (*measured*, in bytes and simulated time) |
|---|---|---|
| Totals of 20 funds at 1M rows, with one empty page | 4.6 KB became 26 MB | 4.5 KB becomes 5.6 KB, in 2 replies |
| The same, if the liar pads its pages and never stops | not tried | 4.6 MB from the liar, and 4 KB from honest servers |
| 3 faulty servers, 5 lying mirrors, 1 honest server | 11 of 20 answers refused | 0 of 10; also answered among 500 mirrors that send empty pages |
| Only a liar that sends empty pages | 431,989 pages, or 70 days | a timeout within 23.1 s, with a timeout of 20 s |
| A write that is held at each step, with a timeout of 20 s | up to 49.8 s | 20 s |

The review's own attacks were then repeated with the real clients, against servers on one busy machine. Times here are by the wall clock.

| | The review | Now (*measured*) |
|---|---|---|
| `troth sql`, totals of 20 funds at 10M rows, with one empty page | 4.6 KB became 269 MB, in 349 replies | 4.5 KB becomes 5.3 KB, in 2 replies |
| The largest fund's page at 10M rows (in `spoilers`, since the review's script cannot forge a join) | 3 KB became 80.5 MB, in 99 replies | 3.3 KB becomes 5.0 KB, in 2 replies |
| The totals of 20 funds, if the liar pads its pages and never stops | not tried | 4.7 MB, of which the liar's 7 pages are all but one small reply |
| The app in Chromium, given 32 KB that hide a false catalogue and 15,300 seals | dead for 54 s, at every visit | answered within 0.6 s, with no task over 0.1 s; the liar is not asked at the next two visits |
| `troth sql --timeout 20`, 11 writes through liars that delay, trickle or swallow | up to 49.8 s | at most 20.1 s, with the start of the process |
| The same, 15 writes while 4 of 12 servers are paused for 30 s | up to 28.5 s | at most 20.1 s |

With `--timeout 5`, 25 such writes took at most 5.3 s.

## The options

Only the last was built. The figures of the others are *computed*.

| Option | Why not |
|---|---|
| Allow only cursors in the order of an index | The liar picks the wrong index, or the primary key's. Even the right order, cut inside a month, opens that month's rows. |
| An honest server refuses cursors that it would not have made | It costs honest answers nothing. But a server with no memory cannot tell whether it would have made a cursor, since the tries have changed since. And a liar can refuse too. |
| Stay with the server that made a cursor, and nothing more | The liar then sends the 256 MiB itself. |
| One attempt for each server, with equal or doubling budgets | Every honest answer of several pages costs up to 12 times as much. |
| The leader may have 8 times the depth of the shallowest server | Honest answers cost up to 2.4 times as much. |
| **The same, but the server ranked j + 1 needs only a j-th of that depth** | Chosen. It needs no change to the protocol. [docs/guarantees.md](../docs/threat-model.md#what-a-byzantine-server-can-cost-a-client) has the argument. |

## Second opinions run alongside the leading server

A long honest total and a liar's needless full scan look alike, so the client must ask others at some point, and since any number of mirrors may lie,
in the end it must ask all. That costs bytes, but it need not cost round trips. At first we asked for second opinions between the leading server's pages,
and took the two costs for one. Now they are asked for a few pages before they are needed, and the leading server goes on meanwhile.

| *Measured*, among 12 honest servers | Between the pages | Alongside them |
|---|---|---|
| Round trips for 200 pages of 1 MiB, on the rule alone | 312 | 200 |
| Bytes added to 2, 5, 10, 40 and 200 MiB, on the rule alone | 0, 0, 1, 16 and 112 MiB | 0, 1, 3, 26 and 128 MiB |
| `troth sql`, a total of 48 pages over a link of 400 ms, which takes 21.1 s and 33 MB from a lone server | 26.8 s and 46 MB | 21.3 s and 50 MB |

Exports are not affected, because their cursors are harmless and every server's page counts. The bound on a liar's cost is unchanged, since room is
reserved for every reply that is on its way.

- We rejected sending second opinions in lockstep with each page, without building it. Either the slowest server would set the pace, or its replies would be thrown away.
- Asking a fixed few pages early was not enough. With 30 servers and small pages many second opinions fall due together, and they held up the leading server
  for up to 57 of 1,024 round trips. We blamed the reserved room, and tuned it in vain. Asking earlier by a 24th of the bytes so far cured it.
- Asking early for a liar that padded its pages made honest servers send 2.2 times the honest bytes, where a test allows 2. A server that pads now waits for each second opinion.
- A second opinion under a newer header would raise the floor, and so have the leading server's page refused. Such pages are now held to the floor of their request.
  An answer of one reply about the present is held to the newest floor, as before.

## A second opinion always adds depth

That left three cases in which an honest answer waited. They had one cause: a second opinion that added less depth than the schedule counted on.
A strict one waited a second for a new block. One for a join was thrown away whenever rows were handed over, so its server had to repeat its earlier depth.
And a page over 4 MiB was cut off, its server was passed over, and another started again. Now every second opinion is an ordinary page that continues its server's attempt,
and no attempt is dropped because rows were handed over or because one page was large.

| Extra wait over a lone server, with round trips of 50 ms (*measured*, in simulated time) | Before | Now |
|---|---|---|
| A strict total of 39 pages, from 12 servers | 3.45 s | none |
| A join of 72 pages that hands over rows 8 times, from 4 servers | 2 round trips | none |
| A total of 12 pages over the deepest tries that keys allow, from 12 servers | 4 round trips | none |
| An export in pages of 6 MiB, from 30 servers | 16 round trips | none |
| A total of 39 pages of 6 MiB, from 12 servers | 16 round trips | 2 |
| The same, if only the pages after the 20th are that large | 98 round trips | 7 |
| Random shapes with equally fast servers: how many waited | 17 of 40 | 0 of 1,000 |
| Random shapes with pages of up to 1 MiB and servers up to twice as slow | 16 of 40 | 0 of 1,000 |

Pages over 4 MiB cannot be free under this bound, because a liar's first two look like an honest server's, and together they exceed one largest reply.
Keeping all honest pages under 4 MiB would need a lower limit on the length of primary keys, which is too much to pay for a few round trips under attack.

| Option | Why not |
|---|---|
| Pin second opinions to the height of the first reply | It also avoids the strict wait. But a past height costs more to prove, so a liar's empty page would make a small answer larger. The floor does the job without that. |
| Credit a dropped attempt to its server's depth | The next attempt may repeat the same work, so an honest depth could pass the honest bytes, and the bound would fail. |
| Reserve all the room for the leading server's page, so that a large one is never cut off | It left second opinions no room, and usual answers waited. |
| Scale the room that is kept for overlapping replies with the size of the pages | With large pages it asked all 30 servers at once, and the leading server then waited longer. |

- Keeping outdated attempts opened an attack, which the test of the bound found. Liars handed over rows again and again, so that honest servers finished one outdated attempt
  after another, and each liar cost 31 times the honest bytes. A server now starts again only once, unless 32 MiB of rows are waiting, and the worst case in that test is under 12 times.
- A liar could break off every other second opinion after 4 MiB, since the small page in between cleared its record. Beside one honest server with pages of 256 KiB,
  it cost 19 times an answer of 10 MiB, on the rule alone. A server is now passed over once it has lost 4 MiB more than its depth, and that liar costs 8 MiB.
- The random shapes showed that asking two pages early was too late for uneven pages and slower servers. It is now six of the largest so far, and nothing is asked before 2 MiB.
  The bytes added to 2, 5, 10, 40 and 200 MiB are 0, 3, 4, 26 and 129 MiB.
- Honest pages over hostile keys are mostly seals, and were taken for padding. A page with 256 KiB between its cursors no longer is.
- A client that uses caches could ask for a second opinion with a GET, which names no floor, and then accept a page older than one that it had seen. Second opinions are now always posted.

## Starting over

An answer is no longer started over, since rows leave only the shared state. That removed the restart from five callers, and the error
"a server spoilt this answer partway" from the SDKs.

## What we got wrong

- We expected second opinions to add a third. The sum left out its first term, and the true figure is nearly two thirds.
- At first, one attempt that spent its whole budget left the others a twelfth each. At 1M rows one liar then had a total of 50 MB refused.
  Now f + 1 attempts get a whole budget. The price is that a query that is truly too costly is refused after 1.2 GiB, and not 0.5.
- Every cursor of a join looked harmless. But a liar could cut the first table after each row, and leave a scan of the second to others each time.
- The size of a page looked like a measure of progress, but a liar can pad a page with true rows. Only what lies between the cursors counts now.
- A harmless cursor can still come on a padded page, and the padding spent a budget that all servers shared. Sharing now stops at a quarter of it.
- At first only each server's first page was free of the deadline. A test with 500 mirrors then timed out in some runs, and one slow liar could have spent
  the whole timeout within its share of bytes. Wasted time is now counted for each server.
- Dropping the restart also dropped a retry that a test relied on, for a lone server that refuses one page. That page is now asked for once more.

## Deadlines and nonces

A fixed deadline would end long exports, and one that any row renews would let a liar send a row every 14 s. So progress earns time at the
rate of a very slow link. The steps of a write share a deadline through a view of the client, `for_one_write`, so that no method needed another argument.

Nonces came from one seed and a counter, and salts from a generator in memory. Both now come from the operating system at each use.
Mixing in the process id would have covered a fork, but not a restored snapshot.

The browser's download is now 267 KB in Brotli (*measured*), so its budget went from 265 KB to 270.
