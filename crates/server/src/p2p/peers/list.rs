//! Whom a validator is to be connected to, as its roster changes.

use tokio::sync::Notify;
use troth_model::PublicKey;

use crate::{membership::roster::Roster, settings::address::Address};

/// The engine's queues grow with the number of peers that it has room for. It has room for f newcomers, or for this many.
const SPARE_PLACES_MIN: usize = 4;

pub struct PeerList {
    pub(super) roster: Roster,
    founders: Vec<Address>,
    /// How many peers the engine is to have room for.
    pub(super) places: usize,
}

impl PeerList {
    /// See [`Roster::peers`] for the `founders`.
    pub(crate) fn new(roster: &Roster, founders: &[Address]) -> Self {
        let trust = roster.trust();
        let places = trust.committee().0.len() + trust.committee().faults().max(SPARE_PLACES_MIN);
        Self { roster: roster.clone(), founders: founders.into(), places: places.max(roster.peers(founders).len()) }
    }

    /// A peer without an address is not dialled, but may call.
    pub fn current(&self) -> Vec<(PublicKey, Option<Address>)> {
        self.roster.peers(&self.founders)
    }

    /// Calls `connect` now and after each change. It returns once the peers have outgrown their places.
    pub async fn follow(&self, mut connect: impl FnMut(Vec<(PublicKey, Option<Address>)>)) {
        let is_outgrown = Notify::new();
        let follow = |_: &Roster| match self.current() {
            peers if peers.len() <= self.places => connect(peers),
            _ => is_outgrown.notify_one(),
        };
        tokio::select! {
            biased;
            () = is_outgrown.notified() => {}
            () = self.roster.clone().on_change(follow) => {}
        }
    }
}
