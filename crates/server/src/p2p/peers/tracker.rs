//! Tells the engine whom to dial and whose calls to accept, as validators come, go and move.

use commonware_p2p::AddressableManager;
use commonware_runtime::Supervisor;
use std::collections::BTreeSet;
use troth_model::{Committee, PublicKey};
use troth_node::{PeerKey, peer_keys};

use super::Oracle;
use crate::{
    p2p::machine::{RealContext, dials, port::PeerAddresses},
    settings::address::Address,
};

pub struct Tracker {
    runtime: RealContext,
    oracle: Oracle,
    own: PublicKey,
    /// Every peer since the start. Dials know them by their places here, so none is ever removed.
    peers: Vec<Peer>,
    /// The number of the last set that the engine was given.
    sets: u64,
}

struct Peer {
    key: PublicKey,
    engine_key: PeerKey,
    /// One without an address is not dialled, but may call.
    address: Option<Address>,
    is_current: bool,
}

impl Tracker {
    pub fn new(runtime: &RealContext, oracle: Oracle, own: PublicKey) -> Self {
        Self { runtime: runtime.child("tracker"), oracle, own, peers: Vec::new(), sets: 0 }
    }

    /// Connects to these peers from now on, and to no others.
    pub fn set_peers(&mut self, current: Vec<(PublicKey, Option<Address>)>) {
        let mut has_changed = false;
        for (place, peer) in self.peers.iter_mut().enumerate() {
            let is_current = current.iter().any(|(key, _)| *key == peer.key);
            // Dials find a peer by its address, which another may have from now on.
            if !is_current && peer.address.take().is_some() {
                PeerAddresses::keep_resolving(&self.runtime, place, None);
            }
            has_changed |= std::mem::replace(&mut peer.is_current, is_current) != is_current;
        }
        for (key, address) in current {
            let place = match self.peers.iter().position(|peer| peer.key == key) {
                Some(place) if self.peers[place].address == address => continue,
                Some(place) => place,
                None => {
                    let Some(engine_key) =
                        peer_keys(&Committee(vec![key])).ok().and_then(|keys| keys.into_iter().next())
                    else {
                        continue;
                    };
                    self.peers.push(Peer { key, engine_key, address: None, is_current: true });
                    self.peers.len() - 1
                }
            };
            PeerAddresses::keep_resolving(&self.runtime, place, address.as_ref());
            self.runtime.machine().dials.set(place, address.as_ref().map_or(0, Address::port), key < self.own);
            (self.peers[place].address, has_changed) = (address, true);
        }
        if has_changed {
            self.track();
        }
    }

    /// Call it whenever a pause in dialling begins or ends. The rest of the server is not told of those.
    pub fn track(&mut self) {
        let paused = self.runtime.machine().dials.paused();
        let (mut addressed, mut undialled) = (Vec::new(), BTreeSet::new());
        for (place, peer) in self.peers.iter().enumerate().filter(|(_, peer)| peer.is_current) {
            if paused.contains(&place) || peer.address.is_none() {
                undialled.insert(addressed.len());
            }
            addressed.push((
                peer.engine_key.clone(),
                peer.address.as_ref().map_or_else(Address::nowhere, Address::for_engine),
            ));
        }
        self.oracle.track(self.sets, dials::peer_sets(&addressed, &undialled));
        self.sets += 1;
    }
}
