---
area: testing
summary: Each recipe of the guides on recovery is run on real processes
---

# Testing recovery as operators do it

Most recipes in the guides were older than epochs, and the simulator does not run the code that chooses a role or finds peers. So three groups of tests run real processes.

| Tests | What they do | What they showed |
|---|---|---|
| `recipes.rs` | Six recipes, each after no, one and two replacements of a validator | All 18 pass. On 0bbf725c, the rebuild and the restart from copies fail after one replacement, by O4 and O16 |
| `failing_calls.rs` | A kill, a full disk or an I/O error at about five of the calls that change files, in `backup take`, `backup restore` and `disk rebuild` | Nothing was lost. A second run may first need its own partial result moved away, as the guide says |
| `committee_storms.rs` | Joins, drops, moves and crashes at boundaries, all of which one validator misses. A bare quorum with that validator must then commit within 90 s | Seeds 101 to 120 passed with six steps each, on a crowded machine. The slowest write took 58 s |

`./check` runs one storm of four steps. The storms have four or five validators, and a seed fixes their events but not their timing.

An interrupted rebuild could delete its own partial result. That was rejected, since an operator may have moved the real data back in between.
