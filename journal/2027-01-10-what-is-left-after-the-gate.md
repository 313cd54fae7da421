---
area: project
summary: Format 4 is frozen, the worst known bugs are fixed and short faults no longer collapse the model of the peak; a lasting shortage still does, and nothing has run on separate machines
---
# What is left after the gate

No issue is resolved, since none has yet shown all that it asks for.

## Load

- The model in `crates/troth/tests/collapse/model.py` passed 3 of 3 runs with three faults, 3 of 4 with a laggard, and a surge of twice the peak. The fourth run with a laggard collapsed while the host took six cores away, and many writes fail in the others.
- It still collapses under a lasting shortage (`machines`, and `--short 0.7`) and under three times the peak. The model does not tell the prototype from [the gate](2027-01-10-one-gate.md).
- Nothing has run on separate machines, no speed has been measured on a quiet machine, and the work on the cost of a query has not begun. The code for admission and retries has not become smaller.
- KN27, C4, C13, MA8, MA17, SK5, SK6 and a part of SK4 are open. Silent servers that no hint names cost a request 0.9, 2.4 and 4.8 s (SC1), which three expected failures record. Without an attestation, a dead address costs a new client 1.75 s.
- No test in `./check` sees the gate refuse a remote caller, and `hints.test.ts` no longer covers ordinary slowness.

## The freeze

`golden/v4` has 19 chains, 4 stores and 9 archives. A rolling upgrade of four servers from 0.3.0 passed in all four ways, on a build from before the last changes.
The seeded test of features still starts from the folders of format 3, and nobody has yet changed a price to see that the golden chains notice.

## Bugs

- Of the worst known bugs, these parts remain. WR11 still holds for constraints. CH7 and CH9 are fixed only under rules 5, and CH3 is not fixed under rules 1 to 3. Text that KN16 left behind is not cleared. Under rules 3 and 4 only the mempool guards against RF1.
- KN4 and KN5 are open, and the importer has grown from 10,780 lines to over 12,200.
- Three independent tests found 12 bugs, of which 7 are fixed. Reviews of the fixes found 34 more, and most of those are fixed. The README lists 149 known issues, and 44 of them have no test.
- The fixes that answered those reviews had no second review, nor had the first two fixes below.

## What the whole suite showed

- A query stayed for half of its time with a liar whose stamps showed the chain a week late, so the one honest server was asked last. `clocks.rs` caught it. A request now stays only where the lateness is under a minute, since an honest server would prove a longer stall.
- A publisher's first check asked every server for an attestation, which the publisher itself then refused for lack of a lease. Each server took it for silent for a second, in which visitors cross-checked. `bench.rs` caught it as 122 connections for 89 visits. A prompt 503 no longer counts as silence, and six runs each had 89.
- Four tests reached the limit of five minutes for a hang while every other step ran beside them. One asks the wasm twin for each verdict, and three start psql for each letter of a script. They have longer limits now, and their assertions are unchanged.
- The code of `SELECT DISTINCT` has moved to the second download, which keeps the first under its ceiling.
