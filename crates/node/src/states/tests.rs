use std::sync::Arc;
use troth_database::{Database, MemoryBudget, State, StateBuilder};
use troth_model::{Header, Height, Rules, Timestamp};
use troth_trie::MemoryStore;

use super::{ProofCache, States};
use crate::fixtures::founding;

fn started() -> (States, State) {
    let (store, folder) = (Arc::new(MemoryStore::default()), tempfile::tempdir().unwrap());
    let catalogue = troth_sql::Schema::with_rules(Rules::NEWEST).finish();
    StateBuilder::new(store.clone(), catalogue, folder.path()).unwrap().finish().unwrap();
    let (_, state) = Database::open(store, MemoryBudget::of_cache(1 << 24)).unwrap();
    (States::new(Arc::default(), ProofCache::new(0), tokio::sync::mpsc::channel(1).0), state)
}

fn header(height: u64) -> Header {
    Header { height: Height(height), time: Timestamp(height), ..founding().header() }
}

#[test]
fn the_last_known_state_is_served_only_once_it_has_all_that_the_peers_have_shown() {
    let (states, state) = started();
    states.publish_to_validators(header(5), &[], state.clone());
    assert!(states.check_last_known().is_err(), "its peers have had no time");
    states.note_certified(header(6).time);
    states.note_peers_heard();
    assert!(states.check_last_known().is_err(), "a peer has more");
    states.publish_to_validators(header(6), &[], state);
    assert!(states.check_last_known().is_ok() && states.newest().is_err());
}

/// A mirror would take blocks that came under an older header for a lie.
#[test]
fn a_stale_state_never_hides_a_current_one() {
    let (states, state) = started();
    states.publish(header(6), &[], state.clone());
    states.publish_to_validators(header(5), &[], state.clone());
    assert_eq!(states.certified().unwrap().header.height, Height(6));
    states.publish(header(7), &[], state);
    assert!(states.stale.load().is_none(), "a state that stays pinned would hold up the scrub of erased values");
}
