---
area: runs
summary: On the final code, 65 scenarios and 2,000 storms gave no wrong answer, loss or fork; one scenario and four storms failed in other ways
---
# The checks of 0.3.0

## The promises
`scripts/check-promises each --jobs 12` ran all 65 scenarios once, on new seeds, with a release build of 4fef7de5. Only tests and documents have changed since. Its measure of crowding was 3 to 22, where 1 is idle.
It checked 1,559,100 answers and 353,688 writes. **No answer was wrong, and no write was lost.**

- 62 scenarios held. They include `partitions`, `two-histories`, and the upgrades from 0.2.1 under writes with a vote for rules 4, one validator at a time and all at once.
- `late-sign` (LK4) and `key-scopes-unbounded` (G85) failed as expected.
- **`byzantine-evolution-reboots` broke promise 64** with seed 205809. Writes paused for 7.8 s at a change of validators, where 5 s are allowed (G41). On a quiet machine, it and `byzantine-evolution` then held with the seeds 103020 and 399288. The seed that failed was not run again.

The test in which features meet passed with the new seed 70418 and a rolling upgrade from 0.2.1.

## Storms
2,000 storms ran on b2d77047, from seed 7,300,000. **None forked.**

| Kind | Storms | Failed |
|---|--:|---|
| Beside witnesses: among 4; among 12 | 600; 40 | |
| With listed witnesses: among 5; among 7; among 12 | 500; 120; 40 | 7300330 and 7300836; 7300704 |
| Rollbacks and reboots among 4 | 400 | 7300607 |
| Changes of validators among 4 | 300 | |

Storm 7300607 missed its limit on progress, just after a change of validators beside a liar that stalls. That looks like RS2, and was not traced. A few batches also failed their check that every kind of fault has occurred, which is meant for the usual seeds.

**In the other three, a rolled-back validator voted twice in one view (RS3).** Each had staged an outage beyond the witnesses' bound, in which the honest witnesses rightly kept the chain waiting.
The storm then gives one validator its newest disk back, has all witnesses lie, and takes that to be within the bound. But the waiting validators go by each peer's first answer, which came from the old disk. So one more disk counts as rolled back than the bound allows.

My first guess was that only a fresh answer was missing. Waiting 3 s for one left 7300836 failing. I then restarted every waiting validator after the disk was back, and kept one absent, so that the lying witnesses still released them. All three seeds pass that way.
That change to `stage_an_outage` is not committed, since nobody else has checked that it is as strict.

## Two tests that failed by chance
- `an_old_file_shrinks_a_bounded_part_at_each_save` failed about one run in six. With paging, the first sweep can end in the second save, which is then short. With paging it now wants a full save second or third, and holds all sixteen saves to the upper bound, where it held two.
- `a_write_is_not_sent_to_a_server_that_fell_silent` failed once, most likely because its server answered a health check after its signal to stop. Every test now waits until a paused process has stopped.

An independent reading found both as strict as before. It asked for a limit on that wait, and for the old check without paging, and both were added.
