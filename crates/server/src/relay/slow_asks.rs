//! Finds the member whose transactions take voters too long to get from the leader.
//!
//! A member can make every voter ask for its transactions, by giving each server other ones. The leader must then send
//! them to all, which on a slow link costs its round. Each voter sees for itself whose they were. A faulty leader can make
//! any transaction seem so, so a member is blamed only once this has happened with f + 1 leaders.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};
use troth_model::{PublicKey, Signer};

use super::messages::Ask;
use crate::{PeerKey, consensus::Block, ordering::Throttle};

pub struct SlowAsks {
    servers: u64,
    faults: usize,
    patience: Duration,
    /// By leader, what it was last asked and when.
    asked: BTreeMap<PeerKey, (Ask, SystemTime)>,
    /// By signer and leader, the last view in which the signer's transactions came late.
    late: BTreeMap<(Signer, u16), u64>,
}

impl SlowAsks {
    pub fn new(servers: usize, faults: usize, patience: Duration) -> Self {
        Self { servers: servers as u64, faults, patience, asked: BTreeMap::new(), late: BTreeMap::new() }
    }

    pub fn note_ask(&mut self, leader: PeerKey, ask: Ask, now: SystemTime) {
        self.asked.insert(leader, (ask, now));
    }

    /// The key that signed most of what was asked for, if that was much and came late.
    pub fn late_key(&mut self, leader: &PeerKey, block: &Block, now: SystemTime) -> Option<PublicKey> {
        let (ask, asked_at) = self.asked.remove(leader)?;
        if ask.view != block.head().view || now <= asked_at + self.patience {
            return None;
        }
        let mut bytes_by_key = BTreeMap::<PublicKey, usize>::new();
        for (place, transaction) in block.transactions().iter().enumerate() {
            if ask.lacking.get(place) != Some(&false) {
                *bytes_by_key.entry(transaction.signer()).or_default() += transaction.bytes().len();
            }
        }
        let is_much = bytes_by_key.values().sum::<usize>() > Throttle::LANE_BYTES;
        bytes_by_key.into_iter().max_by_key(|&(_, bytes)| bytes).filter(|_| is_much).map(|(key, _)| key)
    }

    pub fn blame(&mut self, signer: Signer, leader: u16, view: u64) -> Option<Throttle> {
        // Each trial has the next leader, so this spans enough trials for the throttle to last while the member goes on.
        let views_per_trial = self.servers + 1;
        let memory = (2 * self.faults as u64 + 2) * views_per_trial;
        self.late.insert((signer, leader), view);
        self.late.retain(|_, last| *last + memory > view);
        let mut views = Vec::from_iter(self.late.range((signer, 0)..=(signer, u16::MAX)).map(|(_, &view)| view));
        views.sort_unstable();
        // Faulty leaders cannot prolong it.
        let view = views.iter().nth_back(self.faults)?;
        Some(Throttle { until_view: view + memory, views_per_trial })
    }
}

#[test]
fn faulty_leaders_can_neither_start_nor_prolong_a_throttle() {
    let mut asks = SlowAsks::new(12, 3, Duration::ZERO);
    let signer = Signer { member: 1, is_staff: false };
    let mut until = |view: u64| asks.blame(signer, (view % 12) as u16, view).map(|throttle| throttle.until_view);
    assert!((0..240).filter(|view| view % 12 < 3).all(|view| until(view).is_none()));
    assert_eq!(until(235), Some(228 + 104));
    assert!((240..480).filter(|view| view % 12 < 3).all(|view| until(view) <= Some(235 + 104)));
}
