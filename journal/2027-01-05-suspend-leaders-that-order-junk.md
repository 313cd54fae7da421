---
area: consensus
summary: The executor counts what a leader should never have ordered, and its peers then vote only for its empty blocks
---

# Suspend leaders that order junk

## The problem

Since [blocks are ordered first](2027-01-05-order-first.md), a vote reads no state, so it cannot tell whether a transaction will get a receipt. A faulty
leader could sign 4 MiB with keys of its own in each turn, and every block log kept that: 1.4 MB a second for each faulty validator (*computed*).
An independent review added that executors read ahead for such transactions before they had admitted them.

## Options

These were weighed by argument. Only the last was built.

| Option | Verdict |
|---|---|
| Refuse expired and repeated transactions in the vote | It needs no state, but bounds nothing, since a leader can sign new ones |
| Vote only for transactions that the voter holds, or would admit | It reads state in a vote, and a slow server would hold up honest blocks. A member that revokes a key at the right moment could make every leader lose its rounds |
| Drop junk from the log after execution | The block's digest covers it, and the engine's log cannot be edited |
| Charge a leader for every transaction that gets no receipt | Our first idea. But one member can get such transactions into every honest block: ones that cost more than they seemed to, that are about to expire, or whose key it then revokes. It could suspend all twelve leaders |
| **Charge a leader only for what an honest one never orders** | Chosen |

## The design

[Junk](../crates/database/src/execute/junk.rs) is a transaction that has expired or expires too late, has a receipt already, comes twice in a block, is signed by a key
that has not been a member's within the hour, or would be beyond the block's allowance even if all before it cost their least. A leader owes 1 ms for each byte. While it owes over 64 s it is [suspended](../crates/node/src/ordering/suspensions.rs):
its blocks get a first vote only if they are empty. This is each server's own policy, and no rule of validity, so a restart or a lag cannot make servers disagree about a block.

Two changes keep honest leaders from ordering junk. A leader leaves out what expires before its block's date. A mempool remembers every final block that it has yet to
execute, and not only the last eight, so that nobody can replay those to a server that lags. That was not enough: an independent check paused a real server, replayed eight old transactions to it,
and had it suspended for 156 s. It screened them against its newest certified state, which stood still while it executed. It now uses the newest executed one. Executors now read ahead only for transactions that are admitted and can start within the allowance.

| For each faulty validator | Before | Now |
|---|---|---|
| Junk in every log (*computed*) | 1.4 MB a second | 12.1 MiB, and then 1,000 bytes a second |
| Final blocks of junk in 30 simulated seconds, at 100 KB each (*measured*) | 30 | 1 |

No honest leader was suspended in 300 storms, nor under twice the load that the simulated machines carry, nor beside costly leaders. Leaders that allow no work were.

## What is left

A transaction that did not fit because others cost more than their least is not junk. So a faulty leader can still copy waiting transactions in behind costly ones, and a member that helps it can
supply 4 MiB for each turn. That member could as well fill the state, and a quota for each member must close both. Debts are kept in memory, so a restart forgets them.
An honest server could also take a replay if it executed seven blocks with transactions while it checked that one signature. [That has been fixed](bugs/2027-01-05-bug-H9-the-same-transactions-are-logged-again.md).
