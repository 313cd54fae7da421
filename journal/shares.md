---
area: overload
summary: Equal shares of an overloaded thread, so that a flood mostly delays itself
---

# A flood and the other phones: equal shares of a thread

The rules that this entry describes have been replaced by [one queue](2027-01-05-one-queue-for-overload.md).

## The problem

A thousand connections to each server, each asking a costly query without pause, left 14 of 200 other queries a second answered.
Finding out that a query is costly takes 0.5 to 2 ms of the serving thread, and the flood had a place in its queue for each connection.
So an honest query waited behind hundreds, was [refused as late](overload.md), and its phone then had to make a new connection.

## The rules

They apply only once a crowd has stood for 500 ms, so the peak pays nothing for them.

- The thread counts the processor time that each connection uses. One that has used over 2 ms more than the others
  waits behind all that have not. Those who wait so do not stop the server from accepting.
- A connection that is refused by a full lane loses that allowance.
- An address at which that befalls over 20 connections a second gets no allowance for its new ones. It is never shut out.

## What was tried

Four servers on 4 cores each of one machine, with two serving threads each, 4M rows, and 5,000 rows a second. The flood counts by a column
with no index. Of about 200 other queries a second, these were answered once the flood had settled. One run each (*measured*):

| Design | The flood keeps its connections | A new one for each query |
|---|---|---|
| One queue | 13; 15; 14 | not run |
| Shares, and the level rises whenever one is recalled | 24; 21 | not run |
| It rises only when the thread is free | all, after 2 s | not run |
| A refusal takes the allowance | all, after under 1 s | about half |
| One such refusal marks the address | all but 0.1% | all, in one run |
| The level also rises with work, and work that has begun waits too | all, with a p99 of about 1 s | 91 to 94% |
| **Only many refusals mark it** | **all, with a p99 of 41 ms** | **96%** |

The flood had an address of its own from the fifth row on, but for that row's first figure. In the last row write p99 was 609 and 548 ms, against
390 with no flood and 3 to 10 s before. The block gap was 252 ms at the median, and at most 315 at p99. A flood of cheap queries of 100 rows used to
cost the others 11%; under the sixth row's rules it cost them none, after 2 s.

At `2e36715` the same two runs answered all, with a p99 of 29 ms, and 99%.

The sixth row answers an independent review. It found that a crowd of new connections froze the level, and so starved old ones, and that a
stranger could escape its share by always having a request begun.

## Wrong guesses

- **That any turn for the flood could raise the level.** It then follows whoever has used most, and nobody is ever above it.
- **That one refusal says something about an address.** An honest `whole` is refused in a flood too, and cost all its neighbours a second.

## What remains

- About half a second's queries fail as a flood begins, and 2 s of them if its queries are cheap.
- A phone that uses more than 2 ms in a burst waits for a round of the flood. That is the likely cause of the 4% above (*not traced*).
- A flood of cheap queries on new connections, or one from very many addresses, is treated as [a crowd of phones](overload.md#a-crowd-of-new-phones).
- Costly queries share one lane, so an honest `whole` is slow or refused in a costly flood.
- A stranger can still take all of a server's 16,384 connections. There is no limit for each client.
