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

## The options

Only the last was built. The figures of the others are *computed*.

| Option | Why not |
|---|---|
| Allow only cursors in the order of an index | The liar picks the wrong index, or the primary key's. Even the right order, cut inside a month, opens that month's rows. |
| An honest server refuses cursors that it would not have made | It costs honest answers nothing. But a server with no memory cannot tell whether it would have made a cursor, since the tries have changed since. And a liar can refuse too. |
| Stay with the server that made a cursor, and nothing more | The liar then sends the 256 MiB itself. |
| One attempt for each server, with equal or doubling budgets | Every honest answer of several pages costs up to 12 times as much. |
| The leader may have 8 times the depth of the shallowest server | Honest answers cost up to 2.4 times as much. |
| **The same, but the server ranked j + 1 needs only a j-th of that depth** | Chosen. It needs no change to the protocol. [docs/guarantees.md](../docs/guarantees.md#what-one-liar-can-cost-a-client) has the argument. |

We wanted honest answers to gain no round trip at any size. That cannot be had together with the bound. A long honest total and a liar's
needless full scan look alike, so the client must ask others at some point, and since any number of mirrors may lie, in the end it must ask all.
With pages of 1 MiB and 12 servers, the rule adds nothing up to 5 MiB, 1 MiB to 10, 16 MiB to 40, and 112 MiB to 200 (*measured* on the rule alone).
Exports are not affected, because their cursors are harmless and every server's page counts.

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
