# Previews: voters execute a block while its leader does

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
