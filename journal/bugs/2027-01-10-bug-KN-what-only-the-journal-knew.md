---
state: open
---

# KN: the bugs that only the journal or a caveat knew

**Found by** an independent reading of the whole repository at 0.3.0, for which nothing was run. It found 57 that neither list had.
[The known issues](../../README.md#known-issues) say how each shows. KN1, KN6, KN10, KN15, KN16, KN23, KN39 and KN41 have entries of their own, and KN32 is ST1. KN7 is [a limit](../../docs/limits.md#what-troth-cannot-prevent), KN31 follows from the assumptions, and KN35 is [the missed target](../../docs/performance.md). KN20 ended when the publisher's port got a server's admission.

## The product

Only KN22 and KN37 have a test.

| Id | The cause | A fix to try |
|---|---|---|
| KN2 | An update checks the merged file only by its checksums. | Hash the changed segments as they are read back. |
| KN3 | A newcomer's incarnation has 16 random bits. | Widen it in new rules. |
| KN4, KN5 | Without a balance or a total, nothing tells a cut or corrected file from a sound one. | Ask whenever the last stored day gains a line, and demand `--total` or `--unchecked` for every file. |
| KN8 | A bare height names no history. | Make a cursor hold its header's hash. |
| KN9 | A stored constraint keeps the meaning of its rules. | List such constraints at the vote. |
| KN11 | One server's sign of a halt is enough. | Demand signs from f + 1. |
| KN12 | A block may be dated on a whole second. | Make that invalid in new rules. |
| KN13 | An `UPDATE` can set a parent's key from a value that is yet to be generated. | Refuse the query that follows it. |
| KN14 | Only the proposer's client checks what a view reads. | Repeat that check in `troth proposal show`. |
| KN17 | Old receipts are never erased, and imports ignore the marks of erasure. | Erase receipts by proposal, and have imports heed the marks. |
| KN18 | A thief can withdraw the old key's consent. | Let a member name a recovery key in advance. |
| KN19 | A reservation needs no right to insert, and is never returned. | Check that right, and take back unused ranges. |
| KN21 | A vote that comes after the quorum is not kept. | Keep late votes as evidence. |
| KN22 | Every root serves for every server. | Bind each root to its address. |
| KN24 | The capacity covers seven days, an upgraded network has none, and a faulty leader ignores the guard for the disk. | None has been designed. |
| KN25 | A restart needs a quorum of the backup's own validators. This was G6. | None has been designed. |
| KN26, KN37 | Erasures overtake a copy, so members may erase only in one minute of ten. | Have clients try again, and measure a pass at full size. |
| KN27 | After a gap, a publisher needs every address. | None has been designed. |
| KN28 | Nothing bounds the sum over the proxy's clients, or a workbook that is held in memory. | Give them one budget. |
| KN29 | The new epoch's catalogue can pass 1 MiB. | None has been designed. |
| KN30 | A block comes before the one that names the new history. | None has been designed. |
| KN33 | Writes have no bounded share of the processor. | Ration them. One attempt was dropped. |
| KN34 | In a small run, most of the growth was memory that the allocator had not given back. | Collect on each thread, and turn the allocator's huge pages off. |
| KN36, KN38 | The client checks or plans by a state that is no longer the newest. | Try again with a newer one. |
| KN40 | A client refuses a certificate that is older than its own. | Let clients hand theirs on. |
| KN55 | A transaction that has read a row conflicts with every write to it. 57,164 of 57,387 tries aborted on a starved machine. | None has been designed. |

## Former limits

These were listed as beyond any fix, and are open again. K12 could read a hypervisor's generation id, and K3c could have a lease that follows the view's timeout. G22 needs an optional password, and G25 debts in the state. E8's fix was dropped only for its extra calls, G53 needs a strict first read, G19 constant folding, and W6 new rules.

## Tests

| Id | What was loosened |
|---|---|
| KN42 | `byzantine-evolution-reboots` broke promise 64 with seed 205809, and was answered by other seeds. |
| KN43 | Seed 6987 now draws other faults, so its test passes and shows nothing. |
| KN44 | Most of the checker's clients pass `--defer-checks`, and so avoid the default path. |
| KN45 | The judge of `payees` allows the abort of GI1, and never searches the block log for erased bytes. |
| KN46 | The second download's ceiling, promise 36, a test of restarts and `scripts/overload` have raised limits. |
| KN47 | Waits were added around G4 and an outdated proposal, and five seeds became one story. |
| KN48 | The proxy's race with an alteration, its repeated `BATCH` and a publisher's inherited lease have no test. |
| KN49 | `import_pairs` fails on some new seeds, and `a_flood_from_one_address_waits_behind_hundreds` did on a starved core. |

## Leads

| Id | What was seen, or never run |
|---|---|
| KN50 | No scenario lasts until a server packs its data. The Swift SDK was never compiled. |
| KN51 | Storms 7300607 and 7007 missed their limits on progress, and three restarts from copies did not resume in 170 s. |
| KN52 | One run of the benchmark collapsed on one machine, and one of the hot fund had unbounded waits. |
| KN53 | Before 0.2.1, an opening balance passed for a gift, and a cell's format hid its `Dr`. |
| KN54 | Before 0.2.1, liars' empty gzip blocks held Chromium for 30 s, and `troth status` showed a dead validator as ready. |
| KN56 | A paused validator once refused connections after it went on. |
| KN57 | A crowd in a halt was never measured, nor any flood under cgroup v2. |
