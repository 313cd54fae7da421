---
area: testing
summary: Every changed fault test and its review; four limits on a client's calls are looser, for the sake of quick failover
---

# The fault tests against the first release

An independent review compared every test at d793fd32 with its version at ca92e14. It listed the Rust tests by name, and read each changed line of the tests, the simulator and `promise-check`.
The three commits that moved and renamed files removed no test and no number. Of the 1,387 names of Rust tests, 23 are gone since, and all of those are below.

**Four limits on a client's calls are looser. One limit on recovery begins later. None on answers or lost writes is looser.** "This" in the last column means that no earlier review is on record.

## Looser, and not restored

[Quick failover](2027-01-08-quick-failover.md) asks a second and a third server within 600 ms, and that takes more calls.
Each old limit stays as a test, and three of those are expected to fail. In exchange, the bound on a new client's wait among three silent servers fell from 10.6 s to 600 ms.

| Test at ca92e14 | Then | Now |
|---|---|---|
| `full_queues_do_not_make_new_clients_call_more_servers` | under 1.5 calls if replies take 1 s | 3 calls. The old bound holds at 300 ms |
| `however_an_overload_shows_a_query_makes_few_calls_early_and_fourteen_in_all` | 14 calls among silent servers | 16. Since 177dcb06 a second test holds a short query to 14 again |
| `spare_calls_are_earned_by_answers_and_not_by_time` | 13 calls for 12 late queries, 30 s apart | 15 calls, 2 s apart |
| `three_bad_servers_fail_no_query_and_only_silent_ones_cost_whole_turns` | 1.2 calls for each query | 1.3 among three slow servers |

## Corrected to match its promise

A storm gives a server 5 s to vote after its clock is corrected, and after it has replayed its log. On slow machines that time began at the last block that the server had executed, although its log went further.
It now begins at the end of that log, so in some runs it begins later than at ca92e14. The 5 s, the seeds and the run on quick machines are the same.

## Looser, and restored

`while_the_link_is_full_most_attempts_are_dropped_and_open_connections_still_work` was replaced by a test that steps the throttle itself.
A new test again shows that the listener steps it, and that an open connection works meanwhile. No unit test has the throttle refuse a real connection, since it now exempts its own machine.
127c507f then removed the throttle on full links, so both tests cover only a server that is catching up.

## Changed or replaced, and as strict

| Test | Change | Review |
|---|---|---|
| The storms | They also lose routes, so a seed draws other faults. Mending is rarer, and the seeds, counts and limits are the same | this |
| `a_server_that_gains_on_the_chain_after_a_snapshot…` | It rations blocks by height at the same pace, on five seeds in place of one | [routes](2027-01-08-route-around-missing-links.md) |
| `stage_a_fork`, `a_backup_that_knows_of_a_final_block…` | Staged anew for the write-ahead log | [epochs and the log](2027-01-08-a-check-of-epochs-and-the-log-together.md) |
| `log_failures`, `mending`, `a_running_server_bears_the_loss_of_old_files_of_votes` | The cursor and the old votes have no files of their own. The log that holds them is still damaged, and old files of proposals are lost instead | this |
| `states_that_cannot_be_read_are_kept`, `nor_by_a_snapshot_that_was_planned…` | They also remove the record of the newest block. The first has four rounds in place of two | [that record](2027-01-08-record-the-newest-executed-block.md) |
| `so_does_one_that_fetches_before_it_has_replayed_its_log` | An expected failure became several tests that pass | this |
| `kills_and_torn_files_never_poison_the_state…` | The same seed and damage strike the one file of chunks. It hit few saved chunks, so a second test does that | [copying segments](2027-01-08-copying-segments.md) |
| `a_kill_during_the_build_needs_no_peer_afterwards` | There is no build. Tests now stop the server after its last chunk | this |
| `one_slow_peer_does_not_make_a_state_sync_three_times_longer` | It allows twice as long, with four speeds. It models the transfers, and real servers meet a silent peer in another test | this |
| `sync_liars`, `standstill`, `mirrors`, `rejoining`, and the scenarios of state sync | Their liars withhold or shorten chunks, as they did pieces | this |
| `idle_connections_take_a_quarter_of_the_room` | The same 9 of 50 are evicted. Which ones is now random by design | this |
| `few_connections_may_wait_while_a_crowd_does…`, `a_large_request_in_full_records_passes…` | Tests of the paused port and the new TLS stream replace them | [the port](2027-01-08-a-review-of-the-port-and-the-promises.md) |
| The model of a crowd | Its servers refuse quickly, and prove during a time reading, as real ones now do. Loads, and limits on goodput and recovery, are the same | this |
| `healthy_servers_cause_no_hedges_and_only…`, `among_honest_servers_a_later_query…`, `only_silent_servers_cost_a_new_client_whole_turns` | Each was the lenient twin of an expected failure, which now passes | this |
| The scenario `damaged-imports` | It passes `--skip-bad-lines`, and quotes memos with outer spaces, since both defaults changed. Its damage and verdicts are the same | this |
| Tests of imports and of damaged scripts | They pass `--skip-bad-lines` or use a pipe, to go on after an error as before | this |
| Python's test of a task that is cancelled before it runs | An expected failure. Now any statement from another task must fail | this |

## Newer tests that were changed later

| Test | Change | Verdict of this review |
|---|---|---|
| `entries_stay_whole_when_the_import_is_killed` | 120,000 rows in place of 40,000 | As strict. It has the same three kills, and still demands an interruption |
| `an_import_goes_on_from_a_record_of_version_1` (7b439465) | A strict read checks its staging | As strict. No promise lets an ordinary read see another client's write at once |
| The app's test of typed text (ac91557b) | It waits until Back has closed the form | Stricter, since the text must now outlive the form |
| The repair of an earlier epoch's state (9b1a702a) | Its relay also passes blocks and proofs of epochs | As strict. Rows still have only one path |
| `large_blocks_get_around_a_missing_link` (f4f8ab74) | It waits 250 ms before its last read | As strict. Its limit is taken before that |
| The golden state sync that was interrupted (fe5dfbcf) | The peers start first | As strict. It has the same assertions |
| `scripts/overload stall` | Writes of the last second before the pause may fail | One second more lenient. Those writes meet the stall, like the ones that it excused already |

## Changed after 0.2.0

A later independent review read these.

| Test | Change | Verdict |
|---|---|---|
| `a_copy_sits_out_the_rounds_that_its_original_entered…` | Its staging reads the votes that were sent, since the record is now a vote ahead | As strict, with the same seed and limits |
| `one-slow-disk` | It also measures every gap between headers | Stricter |
| The checker's reading of logs, and its limit on requests | Seats are mapped by epoch, and the traitors of `byzantine-evolution` are excused | As strict, since no older scenario has a traitor |
| `twins` | Its handshake moved to another file | As strict. A twin must still vote twice |
| `audits` | A question that [had been narrowed](2027-01-08-a-second-review-of-scripts-imports-and-drafts.md) is whole again | Stricter. The review made this change itself |
| The unit tests of pacing by the CPU quota | They went with that mechanism | Dropped |

## Other tests that were dropped or loosened

- A browser's whole download had a limit of 285 KB. The first download now has 250 KB, and the deferred part has 420 KB, which 5de9a2bb raised from 400 KB. So a page that writes downloads more than before.
- Hostile keys may take 25 bytes of memory for a row in three indexes, as before. The same for each index allows 75 bytes in today's nine.
- `a_state_that_would_not_fit_is_refused…` and `tails_stay_within_the_memory_budget…` expected a refusal at 100 KB. Crowns now go to the disk, so the first expects the same root, and the second a refusal at 30 KB.
- `evidence_has_room_for…` allows 4 MiB more, for the proofs of epochs.
- `early_unix_times_are_loaded_unless…` tested a guess that was a bug.
- `a_part_that_waits_for_the_disk…`, `extreme_ids_do_not_put_a_table_into_one_part` and `positions_keep_the_order_of_texts` went with the old state sync's code.
