---
area: runs
summary: The simulated storms all passed on seeds that no fix had been tried against
---

# 5,500 storms on new seeds

The simulated storms ran at db00d99, on seeds that no fix had been tried against. **All passed, so none forked the chain or lost a confirmed write.** They took about 45 minutes on six shared cores.

| Test in `storms` | Among 4 | First seed | Among 12 | First seed |
|---|--:|--:|--:|--:|
| `with_lost_disks` | 2,000 | 700000 | 200 | 750000 |
| `with_noticed_restores` | 1,000 | 710000 | 100 | 760000 |
| `before_the_first_save` | 700 | 720000 | 40 | 790000 |
| `of_4_servers`, `of_12_servers` | 1,000 | 730000 | 90 | 770000 |
| `with_trimmed_logs_and_slow_disks` | 300 | 740000 | 30 | 800000 |
| `with_false_witnesses` | | | 40 | 780000 |

To repeat a row, run `TROTH_SEED=700000 TROTH_SEEDS=2000 cargo test --workspace --test simulation storms::with_lost_disks_among_4`.

Two later changes to the server's consensus have met only the storms of `./check`: the choice of a vouching's takeover (K3), and the timeouts of fetches (K22).
No storm covers the fetch of the first state (S5).

## Again, with the lease of votes

The same numbers of storms ran at d7e6e81, on the seeds 900000, 910000, 920000, 930000 and 940000 onwards among 4, and 950000, 960000, 990000, 970000, 1000000 and 980000 onwards among 12, in the order of the table.
**None forked the chain or lost a confirmed write.** One failed, seed 930933, because the storm left a stopped server down. That is [K31](bugs/2027-01-06-bug-K31-a-storm-took-a-late-stop-for-lag.md), and it passes now.

They ran in 103 batches. Ten batches of 50 or 100 storms among 4 also failed the test's own check that a batch meets every kind of fault, because no false block was made in them. Their storms all passed.
The later changes to the server, T11, Y12 and Y14, have met only the storms of `./check` and 300 more.
