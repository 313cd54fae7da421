---
area: testing
summary: The real server in storms of faults and traitors, from a seed, and the bugs that they found
---

# Simulation: storms from a seed

Tests with real processes try a few faults at a few moments. The bugs that matter need two faults within one round. So the
real `Server` runs in the engine's deterministic runtime, where 20 s of faults cost half a second of one core.

```sh
TROTH_SEEDS=2000 cargo test -p troth-lab --test simulation storms::of_4_servers -- --nocapture
```

A failure prints its faults and the command that replays it. CI runs 40 seeds with 4 servers and 4 with 12.

## A storm

Writes go on while faults are drawn: kills and power losses of one, some or all servers; partitions, one-way cuts, delay and
loss; clocks that jump by up to 2 s; full disks; and disks that are wiped, rolled back, or lose their log or their state. Up to
f servers equivocate, run as twins, censor, stall, or propose false roots or times. Traitors and servers that have lost data
are never more than f together. Then the faults heal, and the traitors carry on.

Every storm checks that:

- no two servers show different headers at one height, and every honest server ends with all of them;
- every honest server ends with every receipt that was ever proven;
- no honest server sends two conflicting votes, votes to finalise a false block, or is banned by an honest one;
- no honest server sends any vote after a start until it has executed all that was final for the peers it heard, or for more
  peers than it may leave unheard. What they held is read from the wires, not from their testimony;
- no server answers from a state more than 5 s older than its start, which allows for two bad clocks;
- within 60 s of the healing, every honest server votes, and gets a write committed.

## Choices

| Part | Chosen | Why |
|---|---|---|
| Scheduler, clock, network | the engine's | |
| Files | our own | the engine's are shared by all servers, sync in no time, and tear writes only when the whole simulation crashes |
| Traitors | honest code, with its messages changed on the way out | the server has no switch that makes it lie, and the engine's mocks know nothing of our blocks |
| Votes | watched as they are sent | a vote that is lost on the way still counts |

## What it found

| Fault | Effect | Seen | Mend |
|---|---|---|---|
| The gate refused a vote, and the engine sent its retry without journalling it | **restarts alone** made a server vote twice, or stopped the chain for good | 29 of 300 seeds failed until this was mended | settle the gate before the engine starts |
| A disk from between a round's two votes | voted twice | review, then a test | compare votes, not views |
| A restart during the silence, after the peers had forgotten its ground | voted twice | 1 of 100, with 12 servers | save the decision |
| A log lost before the first save looked like a new server | voted twice | 1 of 2,000 | a missing log calls for a snapshot |
| A silent server still proposed | a second block for one round | 7 of 2,000 | it does not |
| A server that had never voted was silenced | with f dead, the chain stopped | review | a journal with no vote proves no loss |
| Every peer restarted, and forgot a lost vote that was in no certificate | voted twice | 1 of 4,000; now the story `gate::peers_remember` | peers save such votes |
| `blocks_kept` of 0 | the log was never trimmed | review, then a test | keep at least the unsaved blocks |

Two failures were the simulation's own. It let a restarted server see unsynced bytes and lose them later, whereas the real
runtime syncs the disk as it starts. And a rate limiter on the true clock made a server with a fast clock spin.

## Results (measured, after those mends)

| Servers | Seeds | Broken promises | Blocks | Confirmed writes | Crashes (of all at once) | Losses of data | Slowest recovery |
|---|---|---|---|---|---|---|---|
| 4 | 2,000 | 0 | 68,045 | 87,534 | 11,470 (3,896) | 2,384 | under 10 s |
| 12 | 200 | 0 | 6,771 | 9,795 | 946 (330) | 468 | under 10 s |

Another 4,000 seeds with 4 servers passed. No server needed the excuse below, in 1,945 rollbacks.

The checks can fail. Each of these bugs was planted once, with 4 servers:

| Planted | Seeds that failed |
|---|---|
| a sync does nothing | 37 of 40 |
| a server answers before it has caught up | 9 of 40 |
| the state root is not checked | 3 of 40 |
| a block from the future is not waited out | 3 of 40 |
| a server votes as soon as enough peers have answered | the 40 seeds of CI fail, and so does `gate::a_server_catches_up` |
| a server does not wait for the chain to pass | not tried in storms; the story of `gate::a_lost_vote_needs_no_witness` shows it |
| the gate is always open | 11 of 300; the test `with_its_gate_held_open_it_would` shows it every time |

## Not covered

- One second vote is excused, since [the gate cannot prevent it](rejoining.md): one that contradicts a vote lost in a rollback,
  when too few peers held a lost vote for one of them to be surely heard, and none that was heard held one. A peer holds a vote
  if it passed on a certificate with it, or stayed up for 1 s after it came, having voted in that round itself. The excuse does
  not ask whether the chain stood still; the stories in `gate` try both sides of that edge.
- Except [where validators change](2027-01-09-the-simulator-runs-whole-processes.md), the host is imitated, not run: HTTP, the store on disk, the download of a snapshot, and the decision to fetch one.
- Execution takes no simulated time, and blocks hold a few rows.
- Traitors do not collude beyond sharing their two sides, and send no malformed bytes.
- Trimming is tried in one story, with files of 64 blocks, and not in storms.
