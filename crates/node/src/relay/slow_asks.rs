//! Finds the member whose transactions take voters too long to get from the leader.
//!
//! A member can make every voter ask for its transactions, by giving each server other ones. The leader must then send
//! them to all, which on a slow link costs its round. Each voter sees for itself whose they were. A faulty leader can make
//! any transaction seem so, so a member is blamed only once this has happened with f + 1 leaders.
//!
//! A member that is blamed, or has signed one transaction in two ways, gets 64 KiB in each block, and more only in one
//! view of 13. Until then, a leader halves the bytes that it gives each member for every view that was lost since the
//! last block, down to 4 KiB.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};
use troth_model::{PublicKey, Signer};

use super::messages::Ask;
use crate::{PeerKey, block::Block, ordering::Throttle};

/// A block can hold thousands of keys, and finding an owner reads the state. So only this many bytes are traced to theirs.
const SAMPLES: usize = 32;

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

    /// The lane that holds most of what was asked for, if that was much and came late.
    pub fn late_signer(
        &mut self,
        leader: &PeerKey,
        block: &Block,
        now: SystemTime,
        owner: impl Fn(&PublicKey) -> Option<Signer>,
    ) -> Option<Signer> {
        let (ask, asked_at) = self.asked.remove(leader)?;
        if ask.view != block.head().view || now <= asked_at + self.patience {
            return None;
        }
        let numbered = block.transactions().iter().enumerate();
        let asked = numbered.filter(|&(place, _)| ask.lacking.get(place) != Some(&false));
        heaviest_lane(asked.map(|(_, one)| (one.signer(), one.bytes().len())), owner)
    }

    pub fn blame(&mut self, signer: Signer, leader: u16, view: u64) -> Option<Throttle> {
        let memory = self.throttle_from(0).until_view;
        self.late.insert((signer, leader), view);
        self.late.retain(|_, last| *last + memory > view);
        let mut views = Vec::from_iter(self.late.range((signer, 0)..=(signer, u16::MAX)).map(|(_, &view)| view));
        views.sort_unstable();
        // Faulty leaders cannot prolong it.
        Some(self.throttle_from(*views.iter().nth_back(self.faults)?))
    }

    /// Each trial has the next leader, so this spans enough trials for the throttle to last while the member goes on.
    pub fn throttle_from(&self, view: u64) -> Throttle {
        let views_per_trial = self.servers + 1;
        Throttle { until_view: view + (2 * self.faults as u64 + 2) * views_per_trial, views_per_trial }
    }
}

/// It goes by lanes, since a member can spread its bytes over so many keys that an honest member's key has the most.
/// A lane that would pass a throttle anyway is never the cause.
fn heaviest_lane(
    sizes: impl Iterator<Item = (PublicKey, usize)> + Clone,
    owner: impl Fn(&PublicKey) -> Option<Signer>,
) -> Option<Signer> {
    let total: usize = sizes.clone().map(|(_, bytes)| bytes).sum();
    if total <= Throttle::LANE_BYTES {
        return None;
    }
    let (mut bytes_by_lane, mut passed, step) = (BTreeMap::<Signer, usize>::new(), 0, total / SAMPLES);
    for (key, bytes) in sizes {
        let samples = (passed + bytes) / step - passed / step;
        passed += bytes;
        if samples > 0
            && let Some(signer) = owner(&key)
        {
            *bytes_by_lane.entry(signer).or_default() += samples * step;
        }
    }
    let (signer, bytes) = bytes_by_lane.into_iter().max_by_key(|&(_, bytes)| bytes)?;
    (bytes > Throttle::LANE_BYTES).then_some(signer)
}

#[test]
fn a_member_cannot_shift_the_blame_by_using_many_keys() {
    let lookups = std::cell::Cell::new(0);
    let staff_of = |member| Signer { member, is_staff: true };
    let owner = |key: &PublicKey| {
        lookups.set(lookups.get() + 1);
        Some(staff_of(key.0[0].into()))
    };
    let key = |member: u8, number: u8| PublicKey(std::array::from_fn(|place| if place == 0 { member } else { number }));
    let sizes = |hostile_bytes| (0..250).map(move |number| (key(1, number), hostile_bytes)).chain([(key(2, 0), 9000)]);
    assert_eq!(heaviest_lane(sizes(8000), owner), Some(staff_of(1)));
    assert!(lookups.get() <= SAMPLES);
    assert_eq!(heaviest_lane(sizes(240), owner), None);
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
