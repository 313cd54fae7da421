---
area: testing
summary: Two tests that failed on crowded machines had other causes, a tie between two timers and a collision in a secret hash
---

# Tests that raced the clock

## Retired keys

`retired_keys_that_keep_all_honest_addresses_away_for_two_seconds_deceive_a_new_client` failed in 3 of 4 runs by itself. It expected a client with a publisher to be deceived if the honest address took 2,500 ms for each call.
Since such clients became patient, scouts have 900 ms before the cross-check's 2 s, so that address is heard. Its proofs then have 500 + 2,000 ms, which is exactly its delay. The test passed only if the client's timer won that tie.

The client was right, and safer than the test expected. The test now pins each wait: an address is heard at 1,990 ms, and is too late 10 ms after the wait, which is 2,000 ms without a publisher and 2,900 ms with one.
All the tests in `retired_keys.rs` and `following.rs` now run on a paused clock. That turned the tie into a failure in 32 of 32 runs, before the test was corrected.

## A flood from one address

`a_flood_from_one_address_waits_behind_hundreds_of_new_connections_from_others` failed with a visitor served last. Addresses share 16,384 counts by a hash that each process draws anew.
So in 1.5% of runs one of its 249 visitors shares the flood's count, and waits behind it. A visitor that is given that count fails it in the same way. The test now leaves such addresses out, and passed 216 of 216 runs.

A saturated thread also refuses what has waited for 2 s of real time, which a starved one could do to these visitors. The transport reads the system's clock, which no test can pause.
So this test and `a_burst_of_connections_that_all_speak_at_once` run in the profile `timed`, each by itself.

## Batches

`a_validator_that_is_far_behind_replays_in_batches` needs the first query for headers to end before a replay of 600 blocks does, and the executor never waits for that query.
In three runs on a crowded machine, the first batch came after 5, 6 and 53 of about 700 blocks. It has not been seen to fail, but nothing rules that out, so it runs in the profile `timed`. The simulation's tests of batches have no such race.
