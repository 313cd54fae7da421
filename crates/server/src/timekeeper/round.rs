//! One batch of nonces, waiting for enough stamps that agree.

use tokio::sync::oneshot;
use troth_model::{Hash, Stamp, TimeReading, Tree};

/// The leaf of a phone's nonce or of a mirror's batch, and where to send its reading. Dropping it says that there is none.
pub struct Wish {
    pub leaf: Hash,
    pub reading: oneshot::Sender<TimeReading>,
}

pub struct Round {
    /// Its age.
    pub beats: u32,
    batch: Tree,
    /// Empty once they are granted.
    wishes: Vec<Wish>,
    needed: usize,
    /// At most one of each server, earliest first.
    stamps: Vec<Stamp>,
}

impl Round {
    pub fn new(wishes: Vec<Wish>, needed: usize) -> Self {
        let batch = TimeReading::batch(wishes.iter().map(|wish| wish.leaf));
        Self { beats: 0, batch, wishes, needed, stamps: Vec::new() }
    }

    pub fn root(&self) -> Hash {
        self.batch.hash()
    }

    pub fn is_open(&self) -> bool {
        !self.wishes.is_empty()
    }

    pub fn awaits(&self, root: Hash, server: u16) -> bool {
        self.is_open() && self.root() == root && self.stamps.iter().all(|stamp| stamp.server != server)
    }

    /// Any stamps that agree will do, so one with a wild time is never in the way: it just finds no company.
    pub fn add(&mut self, stamp: Stamp) {
        self.stamps.insert(self.stamps.partition_point(|other| other.time < stamp.time), stamp);
        let agree = |stamps: &&[Stamp]| stamps[self.needed - 1].time.since(stamps[0].time) <= TimeReading::SPREAD_MAX;
        let Some(mut stamps) = self.stamps.windows(self.needed).find(agree).map(<[Stamp]>::to_vec) else { return };
        stamps.sort_by_key(|stamp| stamp.server);
        for (position, wish) in self.wishes.drain(..).enumerate() {
            drop(wish.reading.send(TimeReading::new(&self.batch, position, stamps.clone()))); // The phone may have left.
        }
    }
}
