---
area: consensus
summary: A review of ordering first; a halt, a starved state sync, and the servers that are left behind
---

# A stalled chain repeats its finalization, and other results of a review of ordering first

An independent review read [the design](2027-01-05-order-first.md) against the five promises. It found no way to break the first four, and these faults in the fifth.

| Fault | Before | Fix | Test |
|---|---|---|---|
| The only server with a certificate and the newest finalization restarts, after it has voted for a block that needs that certificate | With 1 of 4 dead, no block in 60 s | Each server repeats its newest finalization once a second while no new one comes | `certification: the_chain_resumes_when` |
| A peer answers a state sync's look-ups under true headers that are 5 s old, so that no anchor's height seems reached | No state in 55 s | The peer that offers an anchor is asked to prove it | `sync_anchor` |
| The log delivers only 64 unsaved blocks, so the gate still waited for the executor | No vote in 135 s | The gate goes by the log's newest block | `certification: a_restarted_server_that_is_over_64` |
| Two leaders in a row order a transaction and allow it no work | It went to the back of its member's queue | The later block inherits its place | `pending: two_leaders_in_a_row` |

For the first, we did not try saving each certificate before the vote that relies on it, which would add a sync to every round. Nor did we try signing
older headers on request, which needs a new message. A repeated finalization needs neither, and the engine already checks it. 5,500 storms had not met this fault.

## Still open: one member can leave three servers behind

These are measured in simulated time, at 2,000 rows a second and 120 µs a row, with seed 1. No write failed.

| | Write p99 | Header age p99 of the three slowest honest servers |
|---|---|---|
| Nobody is hostile | 0.95 s | 0.7, 0.8 and 1.1 s |
| One member also sends 10 of the costliest transactions a second | 5.8 s | 13.7, 15.1 and 21.8 s |
| Three leaders fill their blocks with those | 4.2 s | 3.3, 5.2 and 20.7 s |

A member's default share is the work of 11,000 rows a second, which is more than these machines can do. A client accepts no header older than 10 s.

## The changed checks

Making all machines quick before the check of clocks was too broad, since no storm then had a wrong clock on a slow machine. With slow machines and the original check, 1 of 5,000 storms
with 4 servers failed (seed 2185), and none of 60 with 12. There a restarted server took 5.9 s to replay one block, which says nothing of its clock. So storms now run the check twice.
On quick machines it is unchanged. On slow ones the 5 s begin after any replay, and bind the vote and the report on the clock. A first version of that also required an answer,
and failed on the same seed, because the server was voting but was still executing its first new block. The other two changes were right, and are as strict.

The test of a torn state sync took a missing plan for a finished sync, but a build that reaches the wrong root also removes its plan. It now tells the two apart.
