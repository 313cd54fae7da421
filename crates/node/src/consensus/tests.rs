//! Behaviour of the real engine on which safety rests, and which its interface does not promise.
//!
//! These are all the assumptions, each with the test that fails if an upgrade breaks it. Some of the tests are in other
//! modules or in the simulator.
//!
//! - No certificate shows a vote while the vote's sender is blocked. Otherwise a vote could leave before its record.
//!   See `no_certificate_shows_a_vote_while_its_sender_is_still_recording_it`.
//! - The signing scheme may refuse a vote. Otherwise an abstaining validator would stop following the chain. See
//!   `an_engine_whose_scheme_refuses_to_sign_follows_the_chain_and_votes_afterwards`.
//! - A vote in view v needs a certificate for v - 1. That is so while a leader's term is one view, and no block is
//!   proposed ahead of its parent's certificate. Otherwise M + 2 would not bound the lost votes. See
//!   `with_rollbacks_and_reboots_among_4`.
//! - The engine reports each certificate by which it enters a view, also as it replays its journal. Otherwise suspects
//!   would promise nothing after a power cut. See `the_chain_resumes_after_a_power_cut_on_all`.
//! - A fetched certificate is framed as an id, a tag and a body. Otherwise it would pass the lease. See
//!   `the_lease_holds_back_the_certificates_that_the_real_resolver_fetches`.
//! - Fetches of blocks are framed as those of certificates are. Otherwise they would be neither hedged nor timed. See
//!   `three_leaders_of_ten_that_withhold_their_blocks` and `a_server_on_a_modest_link_catches_up`.
//! - A `Metadata` store writes two files in turn. Otherwise damage could undo an incarnation. See
//!   `the_newest_value_outlasts_damage_to_either_file`.
//! - The block log reports damage by a panic. Otherwise a damaged log would not be replaced. See
//!   `a_damaged_block_is_reported_as_damage_when_a_peer_asks_for_it`.
//! - The block log's files have the formats that Troth reads. Otherwise damage would erase the blocks behind it. See
//!   `a_flipped_bit_costs_at_most_the_value_that_it_is_in`.
//! - The block log stores blocks in batches if it is given fewer finalizations. Otherwise a slow disk would fall
//!   behind. See `a_crash_does_not_stop_writes_beside_a_server_with_a_slow_disk`.
//! - A verification may wait for any time, and its result still counts. Otherwise the chain would not resume after
//!   wrong clocks. See `a_chain_that_needs_a_server_with_a_wrong_clock_resumes_at_the_correction`.
//! - A slower clock lengthens the timeouts, and delays only what a futile view speeds up again. Otherwise slow disks
//!   would halt the chain, or a recovery would be late. See `the_chain_moves_on_slow_disks` and
//!   `votes_that_an_outage_has_lost_are_repeated_soon`.

mod harness;

use commonware_runtime::{Clock, Runner, deterministic};
use commonware_utils::Participant;
use parking_lot::Mutex;
use std::{sync::Arc, thread, time::Duration};

use super::double_sign::lease::Lease;
use harness::{Engines, Hooks};

const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn an_engine_whose_scheme_refuses_to_sign_follows_the_chain_and_votes_afterwards() {
    deterministic::Runner::timed(MINUTE).start(async |runtime| {
        let engines = Engines::default();
        let votes = Arc::new(Mutex::new(Vec::new()));
        let recorded = votes.clone();
        let record = Box::new(move |view| recorded.lock().push(view));
        engines.start(&runtime, 0, Hooks { silent_through: 6, record, ..Hooks::default() });
        let [_, _, last] = [1, 2, 3].map(|server| engines.start(&runtime, server, Hooks::default()));
        engines.trackers[0].until_certified_after(5).await;

        // Now the quorum needs its votes.
        last.abort();
        engines.trackers[1].until_certified_after(12).await;
        assert_eq!(votes.lock().iter().min(), Some(&7));
    });
}

/// Every certificate needs the vote of server 0, whose batcher has it before it is recorded. This takes real threads, so that
/// the engine's other tasks run meanwhile. A slow machine can only make the test miss a leak, and never makes it fail.
#[test]
fn no_certificate_shows_a_vote_while_its_sender_is_still_recording_it() {
    let folder = tempfile::tempdir().unwrap();
    let config = commonware_runtime::tokio::Config::default().with_storage_directory(folder.path());
    commonware_runtime::tokio::Runner::new(config).start(async |runtime| {
        let engines = Engines::default();
        let seen = Arc::new(Mutex::new(Vec::new()));
        let (trackers, recorded) = (engines.trackers.clone(), seen.clone());
        let record = Box::new(move |view| {
            tokio::task::block_in_place(|| thread::sleep(Duration::from_millis(100)));
            recorded.lock().push((view, trackers.iter().map(|tracker| tracker.certified_view()).max().unwrap()));
        });
        engines.start(&runtime, 0, Hooks { record, ..Hooks::default() });
        for server in [1, 2] {
            engines.start(&runtime, server, Hooks::default());
        }
        engines.trackers[0].until_certified_after(3).await;
        assert_eq!(seen.lock()[..4], [(1, 0), (2, 1), (3, 2), (4, 3)]);
    });
}

/// The lease parses the resolver's private frames, and would let pass any that it no longer understood.
#[test]
fn the_lease_holds_back_the_certificates_that_the_real_resolver_fetches() {
    deterministic::Runner::timed(MINUTE).start(async |runtime| {
        let engines = Engines::default();
        for server in 1..4 {
            engines.start(&runtime, server, Hooks::default());
        }
        engines.trackers[1].until_certified_after(10).await;

        let fetch_lease = Arc::new(Lease::new(1));
        engines.start(&runtime, 0, Hooks { fetch_lease: fetch_lease.clone(), ..Hooks::default() });
        engines.trackers[0].until_certified_after(10).await;
        runtime.sleep(Duration::from_secs(1)).await;
        assert!(!engines.has_nullification(0, 5), "a fetched certificate has passed without a grant");

        fetch_lease.hear(Participant::new(1), 1000, None);
        runtime.sleep(Duration::from_secs(1)).await;
        assert!(engines.has_nullification(0, 5));
    });
}
