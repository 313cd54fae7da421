---
state: fixed
---

# J7: six planted bugs passed the tests, and none flooded real servers with queries

**How it showed.** An independent review planted 50 bugs, and six passed the tests that concern them. The only test that flooded real servers with queries had gone with the mechanism that it tested.

**The cause.** Each of those checks has a second one behind it, or guards against something that no test did. The server's and the client's code were right.

**The fix.** Each has a test now. Each bug was planted again, and its test was seen to fail.

| The planted bug | The test |
|---|---|
| No lock on a client's home | `home.rs: no_other_process_can_take_the_lock_while_a_reply_is_judged` |
| `Genesis::finish_as` does not compare the root | `bulk_load: restored_rows_are_saved_only_if_they_are_the_state_of_the_header` |
| `Run::check` does not check parents | `mirrors: a_mirror_executes_no_forged_block_that_comes_before_a_true_one` |
| A server proposes in a round that it sits out | `simulation/gate: a_server_proposes_no_block_in_a_round_that_it_sits_out` |
| No check for an overtaken reply in `check_history` | `overlapping: a_first_page_that_no_other_overlaps_is_refused_once_it_is_overtaken` |
| No such check in `accept` | `overlapping: a_second_opinion_that_holds_the_whole_answer_is_refused_once_it_is_overtaken` |

`overload: servers_that_are_flooded_with_queries_refuse_none_and_still_serve_other_addresses` keeps 200 connections of costly queries at each of two servers of four.
Meanwhile another address must write and read through each, and no query may be refused. It times nothing, so it catches a server that refuses, stalls or dies, but not one that merely serves others later than it should.

The review's `a_server_that_diverges_while_it_is_answering_shows_nothing_of_that_state`, which always passed, is now in `simulation/certification`.
