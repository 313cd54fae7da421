//! Behaviour of the real engine on which safety rests, and which its interface does not promise.
//!
//! `docs/consensus.md` lists all such assumptions, each with the test that fails if an upgrade breaks it.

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
