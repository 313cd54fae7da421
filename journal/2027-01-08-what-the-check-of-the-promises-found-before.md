---
area: runs
summary: The bugs that each scenario showed before the first release, and the verdicts of that time
---

# What the check of the promises found up to the first release

The checker's [manual](../promise-check/README.md) and [list](../promise-check/PROMISES.md) held these results until they were rewritten to describe only the present.
[The index of bugs](bugs/README.md) explains the ids. The groups `known` and `further` still hold these scenarios.

## What each scenario showed

| Known | [Bug](bugs/README.md) | Breaks | Failed at 663fb55 because |
|---|---|---|---|
| `empty-disks`, `old-disks` | P1 | 12, 15 | four disks are lost, and after a restart no server answers. `empty-folders` came later, and loses their records of their last votes too |
| `near-capacity` | P2 | 10 | visitors' retries fill links that nine servers could serve, and go on doing so with all twelve back |
| `slowest-server` | P3 | 10 | one member's writes leave three slow servers behind, and their clients time out |
| `fast-clocks` | P4 | 12 | the chain waits a day for the date of its newest block |
| `restored-voter` | P5 | 13 | a restored leader signs two blocks for one view. `restored-folder` came later, and restores its record of its last vote too |
| `two-histories` | P6 | 40 | a client that is in use accepts a history that lacks its own confirmed write |
| `files` | P7 | 16 | a power cut after `cluster init --tls` empties every `network.json`. Its cuts of a client's power hold |
| `slow-disks` | P8 | 10, 42 | with syncs of 300 ms on four servers, or 200 ms on all, no block is made |

| Further | Harm | At 663fb55 |
|---|---|---|
| `damaged-imports` | 21 files with three kinds of line end and nine kinds of damage | broke 34 (Q1, Q2, Q7) |
| `interrupted-imports` | imports are killed and repeated, among liars and under faults of the servers | held |
| `slow-import` | an import over a link of 256 kbit/s | broke 34 (L3) |
| `proxy-statements` | eleven statements at the edges of what the proxy reads | broke 8, 43, 47 (Q3 to Q6, Q9 to Q15) |
| `proxy-faults` | transfers through two proxies, among liars, while servers and proxies are harmed | held |
| `strict-after-clocks` | a liar replays an answer that fast clocks had dated | broke 38 (K2) |
| `hidden-writes` | a member sends each server the same large writes under other signatures | broke 10, 12, 15, 35, 42 (H1) |
| `greedy-member` | a member writes large rows to small disks | broke 10, 12, 15, 35, 42, 50 (H2) |
| `capped-memory` | costly queries and deletes, on machines with the least memory that a server accepts | broke 57 (S1, S2) |
| `sync-liars` | quick peers answer a state sync with true, empty pieces | broke 12, 15, 54 (Y2) |
| `doled-blocks` | an upstream gives a mirror one block a second | broke 12, 42 (Y3) |
| `bare-quorum` | three servers stay dead, while the other nine are killed, lose power, and lose or spoil their states | not run |
| `grey` | links that drop only large packets or reset connections, syncs of up to 16 s, and a pause of 70 s | not run |
| `lost-route` | two of three sites cannot reach each other, in three orders of the seats | not run |
| `grown-timeouts` | two servers are dead while all clocks are set back for two minutes | not run |
| `one-slow-disk` | one server's syncs take 500 ms for five minutes, and then three others are killed | not run |
| `entry-point` | `chmod` and `chown` run before each start, and all machines lose power | not run |
| `evolution` | a charity joins, indexes are built across a power cut and a lost disk, three servers are replaced, one moves, and the rules are set twice while the liars are silent. A phone sleeps through it all | not run |
| `trimmed-logs` | a server is needed after a power cut, and its peers lack the blocks that it missed | broke 12 (K5, R4) |

## How the twins lie

Since c830a4e a server sees a round only once 7 peers have granted it a lease. Nine honest servers cannot give that to both copies of a key, so unchanged copies stopped voting twice, and `twins` could not run.
A real liar would remove the lease from its code. [grants.py](../promise-check/grants.py) has the same effect: it calls each twin with the keys of seven honest servers, and grants it every round.
It sends no vote and calls no honest server. **If the links between peers change, change that file.**

The partitions, their lengths and the limits on honest servers are as before. A twin now has 120 s to catch up instead of 60 s, since its peers ban it for 60 s once they catch it.
The scenario now refuses to pass unless a twin has voted for two blocks in one round; before, any conflict would do. [The journal](2027-01-06-the-lease-kept-the-twins-from-lying.md) has the counts.

## Results after the fixes

At 22e797d, every scenario ran once, and so did `crashes --load 5`. Every promise held in those 39 runs. All 1,039,067 answers were right, and all 225,391 confirmed writes were kept.
Three bugs that are still open broke promises in earlier runs, and can do so again. At five times the load, a few calls outlasted their timeout at 21a762c and at dd70ae1 (promise 11, [C13](bugs/2027-01-06-bug-C13-a-long-answer-outlasts-its-timeout.md)).
At af15947, `slow-disks` broke promises 10 and 42 once ([P15](bugs/2027-01-06-bug-P15-requests-time-out-when-four-disks-turn-slow.md)), and `near-capacity` broke promise 10 once ([L1](bugs/2027-01-05-bug-L1-a-crash-near-capacity-starts-a-collapse.md#fewer-packets), also called P2).
The journal lists [the last runs](2027-01-07-the-last-check-of-the-promises.md), and those of [the fifth](2027-01-07-the-fifth-check-of-the-promises.md), [the fourth](2027-01-06-the-fourth-check-of-the-promises.md), [the third](2027-01-06-the-third-check-of-the-promises.md) and [the earliest checks](2027-01-06-check-of-the-promises.md).

## Results at 663fb55

Every general scenario held, in 23 runs with 196 faults, three of them at `--load 5`. All 1,588,907 answers were right, and all 249,823 confirmed writes were kept.
The runs had 517 power cuts of single machines, 90 replaced disks and 39,655 lies. Every known scenario broke the promises that its line names.

## The verdicts at 7a1f0be

These promises had open bugs then, which the checker or other reviews had found.

| # | Verdict |
|--:|---|
| 2 | Held here. **Broken:** K3, after rollbacks that no server can notice, or with two copies of one server |
| 4 | Held here. **Broken:** K3, as in 2 |
| 10 | Held here. **Broken:** L1 (P2), after a stall of 10 s or a load that the links cannot bear; L2 (P3), below the least machine; P15, when more than f disks turn slow; K24 and K28, between distant servers; C9, H1 |
| 11 | **Broken:** C13, by long answers that are still arriving at their timeout |
| 12 | Held here. **Broken:** K3, K8 and K11, in the cases that [need the operators](../docs/halts.md); K22, K30, and the fix of K33. K4 is fixed, but fewer than 2f + 1 whole disks need the operators too |
| 13 | Held here. **Broken:** K3, as in 2 |
| 15 | Held here. **Broken:** K3, as in 2; K11 |
| 22 | Not checked here. **Broken:** L1 |
| 28 | Held here. **Broken:** Q20, Q27 |
| 35 | Held here. **Broken:** H1. H3 and H5 are fixed, but only for a schema that has the safeguards |
| 37 | Held here. **Broken:** C4, among liars only |
| 42 | Held here. **Broken:** P15, as in 10 |
| 44 | Not checked here. **Broken:** K9, which refuses a sound answer under `--max-age` after most servers were down at once |
| 45 | Not checked here. **Broken:** C4, among liars only |
| 58 | Held in `near-capacity`, and in `scripts/overload` unless the load stays at the servers' capacity. It is **broken** by L1 (P2) under a load that the links cannot bear |
