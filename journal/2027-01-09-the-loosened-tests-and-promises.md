---
area: testing
summary: Old limits and promises are back, with an expected failure for each that is missed
---

# The loosened tests and the weakened promises

Thirteen rows of tests and nine promises had become weaker since ca92e14. This entry covers the promises, and the tests that do not concern overload or memory.

## Old limits

| Id | The old limit | Now |
|---|---|---|
| [G78](bugs/2027-01-09-bug-G78-a-slow-server-votes-late-after-a-restart.md) | 5 s from the last executed block | Restored in the storms. The case that misses it is an expected failure |
| [G83](bugs/2027-01-09-bug-G83-a-new-client-can-miss-a-new-column.md) | Ordinary clients | Restored, once every server has the block. A server that lags is an expected failure |
| [G85](bugs/2027-01-09-bug-G85-one-key-uses-up-the-receipts-of-others.md) | A key uses up its rejections | `key-scopes-unbounded` is expected to fail |
| G85 | `damaged-imports` with default options | Each file is imported both ways. By default a damaged file must name its line and store nothing, as the manual promises. So the old demand for the lines before the damage is expected to fail there |
| G85 | Python's task that is cancelled before it runs | The expected failure is back, under G18 |
| G86 | A download of 285 KB, evidence of 1,072 KiB, and 25 bytes of memory for a hostile row | Each is expected to fail. No work was done on the sizes |

## A review of G84

Its author wrote none of these five changes, and read each with its test. Four are as strict.

| Change | Verdict |
|---|---|
| f4f8ab74 reads 250 ms later | As strict. The limit of 48 s is taken before, and nothing promises that two servers get a certificate in one instant |
| 08d9ef6c waits 1 s after the crash | Stricter, since a certificate in flight could prevent the fork. Two expected failures show that the staging still forks |
| fe5dfbcf starts the peers first | **Looser.** The assertions are the same, but no test then finished a released state sync while all start together. `v1_state_sync_that_was_interrupted_ends_although_all_start_together` now does, and allows any height |
| 2a7d92b0 rations by height | As strict. The pace, the 120 s and the verdict are the same, the old seed is among the five, and the ration is now asserted |
| 9b1a702a passes three paths | As strict. The two further paths carry no segment, and the test still demands `repaired the state` |

## The promises

[The guarantees](../docs/guarantees.md#further-promises) state eight of them again, and [the list](../promise-check/PROMISES.md) has its verdicts back, which was the ninth.
A verdict names every known issue that breaks the promise, however rarely. Promises 57, 58 and 68 have their earlier wording again.

| Promise | Known issues |
|---|---|
| Only the present committee's keys count | G21 |
| No server can make a client give up | G38 |
| Every server is asked once before any is asked twice | PR4 |
| An overloaded server refuses no query | PR1 |
| A server that lacks memory stops and says so | G28 |
| 1,100 writes a second beside a liar | G44, G45 |
| 256 MiB of proof everywhere | PR2 |
| 5,000 inserts or 1,000 updates in a transaction | PR3 |

No fix was tried for PR2 or PR3. The first bounds what a liar can cost a phone, and the second is the price of six indexes.
