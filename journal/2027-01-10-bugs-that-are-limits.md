---
area: project
summary: Which known issues are limits or assumptions, and which of the proposed ones stay bugs
---

# Bugs that are limits

The list of known issues mixed bugs that have a fix left to try with things that no system could prevent, so a reader could not tell how much was broken.
A review proposed about 25 ids as limits. An id moved to the limits if the input cannot be told from sound input, if PostgreSQL does the same, or if it takes over f faults. Each keeps its test as an expected failure.
Each argument was checked by reading the bug's row and the review's runs. None was run again for this.

These did not move:

- **J1** (a cache and two stopped clocks). The review says that a frozen device sends the same bytes as a sound one. That holds only while the client sends no nonce, and a time reading beside the cached request would end it.
- **G21** (retired keys) **and G6** (a backup whose validators have left) stay with the designs that narrow them.
- **K3, K33, G51 and G1** (rollbacks of a quorum) are beyond the stated bound, but witnesses can catch more of them than they do yet.

W6 and D2 are right on any network that is founded today. They are limits because a stored rule or view must keep its meaning.

## The test of each limit

Each is named by the start of its name.

| Id | Test |
|---|---|
| K12 | `two_machines_that_go_back_with_their_memory`, `a_machine_that_goes_back_with_its_memory` |
| K3b | `among_4_no_vouched_copy` |
| K3c | `a_paused_original_enters_no_round` |
| G3 | `a_mistaken_vouching_for_an_old_copy` |
| K8 | `a_liar_of_4_and_a_restarted_server` |
| G59 | `the_chain_gets_past_a_block` |
| G18 | `a transaction does not commit without a statement`, `test_so_does_a_task_that_is_cancelled` |
| G57 | `a_client_that_hides_its_reads` |
| G25 | `a_leader_cannot_make_a_member_pay` |
| H3, H5 | `a_member_cannot_take_the_id`, `a_member_cannot_inflate` |
| G22 | `a_program_that_knows_no_secret` |
| G56 | `another page of the app's origin` |
| H4 | `the_founder_of_a_trial_network` |
| G53 | `a client whose storage was cleared` |
| E8 | `nor_does_it_lengthen_the_usual_life` |
| W6 | `a_check_of_rules_2` |
| D2 | `a_view_of_an_earlier_release` |
| G19 | `a_query_on_the_catalogues_fails_for` |
