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
