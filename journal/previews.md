---
area: consensus
summary: A leader says what it is executing, so that voters execute it at the same time; blocks are sized by measured pace
---

# Previews: voters execute a block while its leader does

**Superseded** by [ordering first](2027-01-05-order-first.md). Previews, early previews and block sizing are deleted.

## The problem

A header holds the root of the state after its block. So the leader executed a block, sent it, and only then did the voters
execute it. A round took `network + 2 x rows x e`, where e is the wall time of one transaction, and it collects the rows of its own
length. At 5,000 rows a second that has no solution above e = 100 µs. On the machines of [peak.md](peak.md), e was 60 to 70 µs with
few queries and 110 to 250 beside the full load.

## The options

| Option | Outcome |
|---|---|
| A header carries its parent's root | Not built. Blocks could no longer be held to a budget of work before they are agreed, and every receipt would come a block later |
| One leader for several rounds | Not built. The argument for [the gate](rejoining.md) assumes that leaders rotate, and three liars in a row could censor for longer |
| A preview that names transactions by id (`c83e54e`) | **Failed** under load. In the five blocks traced on one voter none was used, and rounds took 810 to 835 ms for 300 ms of execution. One missing transaction spoils it, and gossip lags most when it matters. That cause was inferred, not confirmed |
| **A preview with the transactions whole** | Chosen at first. Voters used it for 48 to 57 of about 57 blocks that they did not lead |

With 5,000 rows and 2,000 queries a second, blocks then came every 251 ms (p99 314), and a write's p99 was 733 ms (one run).
The same load was not run without previews: by the formula it would just have kept pace.

**What it cost.** A transaction then reached each server three times: by gossip, in the preview and in the block.
[The relay](relay.md) has since made that once.

## Why it is safe

A preview is a hint. Its outcome is used only for a block with the same parent, time and body, whose signatures and root are
checked as ever. Only the leader of the open round is heeded, once. An independent review found that a lying leader could have
padded one to cost far more than a block, and that previews of ended rounds could pile up. Reading ahead is now bounded by a block's
budget, and late previews are dropped. Both mends have tests.

## The size of a block

Halving the size after a slow block and raising it after any other made blocks swing between empty and 7,000 rows, since empty
blocks are quick. Full ones then missed the leader's timeout. A server now times every block, and proposes the work that it could
execute in 300 ms. It does not allow for being late already, so a slow leader that is still executing the parent can lose its round.

## Early previews

A leader used to begin when its parent had its votes, so every executor idled for a round trip and more in each round. That
[lost the peak on slower machines](peak.md#slower-machines). **Now the next leader begins as soon as it has judged the parent,** if the
block interval has passed by then. There is no timer, so a chain that keeps pace runs as before.

- **A voter heeds the next round's preview once the block before is in its executor's queue.** So it cannot hold that block up, and a liar
  still wastes one execution, in its own turn.
- **If the engine names another parent, or asks over 1.5 s later, the leader plans again** and sends a second list, which voters execute unforeseen.
  At first it kept to the early list. An independent review showed that a liar could then empty the next leader's block, by showing it alone a
  parent that held all the pending transactions.
- **A leader that has seen the parent's votes waits to be asked,** since it may be late and must then propose less.

Four servers of 3 cores held 1M rows, behind a proxy that delayed their links. To stand for slow machines, a scratch build slept 100 µs for each
transaction, which then took 140 to 225. It could also turn early previews off. Runs of 10 to 15 s took turns, with builds and tests beside them.
"Never" means that over 1% of the writes failed.

| Round trip; rows offered | | Rows a second | Block gap p50, ms | A write's p99, ms |
|---|---|---|---|---|
| 80 ms; 5,000 | before | 4,246; 3,027; 4,238 | 411; 438; 420 | never; never; 6,767 |
| | **early** | 4,682; 4,672; 4,772 | 383; 377; 280 | never; 3,760; 1,361 |
| The same, with blocks of up to 450 ms | before | 4,252; 4,965; 4,573 | 589; 320; 537 | 4,596; 1,273; 3,344 |
| | early | 4,962; 4,617; 5,018 | 281; 289; 278 | 984; 2,658; 953 |
| 200 ms; 4,000 | before | 3,427; 3,139; 2,702 | 527; 547; 556 | 5,157; 7,307; never |
| | **early** | 3,998; 4,064; 4,041 | 321; 294; 311 | 1,180; 1,117; 1,212 |
| 80 ms; 4,000 | before | all | 252; 254; 257 | 839; 857; 886 |
| | **early** | all | 252; 252; 256 | 797; 794; 819 |
| 80 ms; 5,000; no sleep, on a quiet machine | `000cda8` | all | 251 | 643; 583; 553 |
| | **early** | all | 251 | 585; 674; 596 |

In the last pair a header's age had a p99 of 577 to 621 ms before, and 587 to 666 after. On the busy machine a write's p99 was 716, 1,373 and 726 before, and
1,182, 1,594 and 562 after. At 80 ms and 5,000 rows, an executor's wait between blocks fell from 112-149 ms to 76-93. What remains is mostly the preview's own journey.

**Where cores are short it showed no clear gain.** With no sleep, a cache of 1 MB and 9,000 rows offered, servers carried 8,038, 7,295 and 8,564 before,
and 7,788, 8,613 and 9,001 after. The load was at its own limit of waiting requests.

Blocks of 450 ms were not kept: they leave a leader 300 ms to spare, and were not tried with a dead or a starved one. On separate machines there is [one run of each](memory.md#how-the-pace-is-lost), with memory capped.
