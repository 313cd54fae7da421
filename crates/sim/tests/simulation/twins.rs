//! Each story in which servers crash and start again is told once more here, with machines that also lose their memory.
//!
//! A twin makes all the checks of its original. Where the restart rule makes the chain wait, the story calls
//! [`crate::reboots::vouch_after_wait`], which does nothing in the original.

macro_rules! twins {
    ($($module:ident::$test:ident,)*) => {$(
        #[test]
        fn $test() {
            troth_sim::with_reboots(crate::$module::$test);
        }
    )*};
}

twins! {
    certification::a_server_that_diverges_while_it_is_answering_shows_nothing_of_that_state,
    clocks::clocks_that_are_all_set_back_by_the_length_of_an_outage_make_no_old_header_look_new,
    clocks::a_liar_and_a_server_that_missed_a_spell_of_fast_clocks_make_no_old_header_look_new,
    clocks::nor_do_they_with_a_folder_that_was_left_behind_and_has_only_just_started,
    epochs::power_cuts_around_the_boundary_lose_nothing,
    epochs::servers_that_restart_after_the_last_block_bring_a_laggard_to_sign_it,
    epochs::a_server_whose_data_is_from_the_epoch_before_does_not_vote_there_again,
    gate::a_silence_outlasts_a_restart_after_which_nobody_shows_its_grounds,
    gate::a_server_proposes_no_block_in_a_round_that_it_sits_out,
    gate::a_restart_of_all_does_not_wait_for_the_chain_to_move,
    lost_disks::twelve_servers_go_on_after_four_are_restored_from_old_copies,
    lost_disks::twelve_servers_go_on_after_four_disks_are_emptied,
    lost_disks::twelve_servers_go_on_after_five_disks_are_lost_in_any_way,
    lost_disks::beyond_that_the_chain_waits_until_the_operators_rule_out_enough_liars,
    lost_disks::no_word_starts_the_chain_from_f_whole_disks,
    lost_disks::with_one_of_four_dead_a_server_that_has_lost_its_disk_gets_back_at_its_operators_word,
    lost_disks::peers_that_lose_power_before_their_first_save_offer_a_state,
    lost_disks::a_server_that_is_a_little_behind_peers_that_began_from_snapshots_asks_for_one_too,
    lost_disks::the_chain_goes_on_wherever_a_partition_interrupts_the_recovery,
    lost_disks::a_server_that_has_seconded_does_not_pass_for_one_that_has_lost_nothing,
    lost_disks::seven_and_thirteen_servers_have_the_same_thresholds,
    lost_disks::new_folders_start_no_second_chain_beside_a_server_that_has_followed_the_first,
    lost_disks::new_folders_start_no_second_chain_beside_a_server_that_knows_that_it_has_voted,
    lost_disks::two_servers_without_data_recover_soon_after_the_first_block,
    lost_disks::two_servers_without_data_recover_before_the_first_block,
    rejoining::a_server_that_has_forgotten_votes_never_contradicts_them,
    rejoining::a_server_stays_silent_after_a_restart_has_made_its_peers_forget_why,
    rejoining::restarts_while_the_chain_is_stopped_silence_nobody,
    rejoining::trimming_loses_no_row_version_receipt_or_header_and_a_server_further_behind_takes_a_snapshot,
    replay::a_server_that_was_away_for_longer_than_the_logs_last_can_make_up_the_quorum_after_a_power_loss,
    restores::a_restored_server_of_4_joins_no_liar_in_a_fork,
    restores::three_restored_servers_of_12_join_no_three_liars_in_a_fork,
    restores::a_vote_to_notarize_that_no_peer_heard_is_not_contradicted_after_a_restore,
    restores::records_that_are_a_vote_ahead_of_all_journals_do_not_pass_for_restores,
    restores::a_folder_that_was_left_behind_on_another_machine_joins_no_liar_of_4_in_a_fork,
    restores::nor_do_three_of_12_join_three_liars,
    restores::nor_does_one_that_is_given_a_backup_of_its_copys_data,
    restores::a_folder_whose_copy_was_vouched_for_joins_no_liar_in_a_fork,
    restores::nor_do_three_of_12_whose_copies_were_vouched_for,
    restores::a_folder_that_was_vouched_for_before_its_copy_joins_no_liar_in_a_fork,
    restores::nor_do_three_of_12_that_were_vouched_for_before_their_copies,
    restores::among_12_no_vouched_copy_votes_unknown_to_its_old_folder,
    restores::a_server_whose_data_was_replaced_is_ready_only_once_it_has_voted,
    restores::a_server_that_joins_late_is_ready_only_once_it_has_voted,
    restores::a_folder_that_was_left_behind_waits_after_a_power_loss_on_all_until_it_is_vouched_for,
    restores::nor_do_six_without_any_liar,
    restores::twelve_servers_bear_two_undeclared_rollbacks_beside_three_liars,
    restores::twelve_servers_bear_three_undeclared_rollbacks_beside_three_liars,
    restores::four_servers_bear_one_undeclared_rollback_beside_a_liar,
    restores::four_undeclared_rollbacks_of_twelve_mislead_no_declared_restore,
    restores::a_server_that_loses_its_record_in_the_first_round_does_not_vote_in_it_again,
    restores::a_word_for_disks_that_were_only_moved_ends_their_silence,
    restores::an_empty_disk_that_takes_an_old_snapshot_joins_no_fork,
    restores::twelve_servers_go_on_when_three_are_dead_and_a_fourth_has_lost_its_disk,
    routes::a_bare_quorum_without_one_link_comes_back_from_power_cuts,
    saving::a_block_that_has_no_certificate_is_executed_again_after_a_restart,
    saving::a_state_that_is_older_than_its_log_is_brought_up_from_that_log,
    saving::a_restarted_server_with_no_quorum_serves_a_state_sync_but_no_client,
    saving::a_server_that_restarts_during_a_replay_serves_a_state_sync_with_no_quorum,
    saving::a_chain_that_has_paused_for_a_certificate_goes_on_when_one_can_be_made,
    slowness::renewals_of_the_lease_alone_bring_the_chain_through_a_power_loss_with_f_dead,
    strict::a_server_that_has_restarted_makes_no_early_strict_bound_whatever_its_disk_holds,
}
