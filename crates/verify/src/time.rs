//! From a nonce that the client drew to a bound on the network's time.

use crate::{Rejection, TrustAnchor};
use troth_model::{Hash, Malformed, Nonce, PublicKey, Stamp, TimeReading, Timestamp};

/// The root of a batch of nonces, and f + 1 or 2f + 1 stamps on it that agree. Any nonce of that batch may rest on it.
#[derive(Clone, Debug)]
pub struct Stamped {
    epoch: u64,
    root: Hash,
    stamps: Vec<Stamp>,
}

impl TrustAnchor {
    /// Checks that `reading` was made after `nonce` was drawn, which must be the nonce that *we* sent.
    pub fn check_time(&self, nonce: Nonce, reading: &TimeReading) -> Result<Stamped, Rejection> {
        self.check_leaf(nonce.leaf(), reading)
    }

    /// Whether `reading` has as many stamps as a strict read needs. That is no check of the stamps themselves.
    pub fn is_strict(&self, reading: &TimeReading) -> bool {
        reading.stamps.len() == TimeReading::shape(self.committee(), true).0
    }

    /// Only the newest committee may tell the time. With f + 1 retired keys, anyone could date an old header today.
    pub fn check_epoch_of(&self, reading: &TimeReading) -> Result<(), Rejection> {
        let (got, newest) = (reading.epoch, self.epoch());
        if got == newest { Ok(()) } else { Err(Rejection::ReadingOfOtherEpoch { got, newest }) }
    }

    /// The same as [`Self::check_time`] for any leaf of a batch, such as the root of a mirror's.
    pub fn check_leaf(&self, leaf: Hash, reading: &TimeReading) -> Result<Stamped, Rejection> {
        self.check_epoch_of(reading)?;
        let (root, stamps) = (root(leaf, reading)?, &reading.stamps);
        // With fewer they might all be liars', and date a week-old header today.
        let (needed, spread_max) = TimeReading::shape(self.committee(), self.is_strict(reading));
        if stamps.len() != needed || !stamps.is_sorted_by(|a, b| a.server < b.server) {
            return Err(Rejection::TooFewStamps { needed });
        }
        // The latest counts, so one liar who dated its stamp next week would make every header look old.
        let is_near = |time: Timestamp| reading.latest().since(time) <= spread_max;
        if !stamps.iter().all(|stamp| is_near(stamp.time)) {
            return Err(Rejection::StampsDisagree);
        }
        let message = |stamp: &Stamp| self.stamp_domain.message(root, stamp.time, stamp.header_age_ms, stamp.coverage);
        let messages = Vec::from_iter(stamps.iter().map(message));
        let mut batch = Vec::new();
        for (Stamp { server, signature, .. }, message) in stamps.iter().zip(&messages) {
            let key = self.committee().0.get(usize::from(*server)).ok_or(Rejection::BadStamp(*server))?;
            batch.push((*key, &message[..], *signature));
        }
        if let Some(bad) = PublicKey::first_bad_signature(&batch) {
            return Err(Rejection::BadStamp(stamps[bad].server));
        }
        Ok(Stamped { epoch: reading.epoch, root, stamps: stamps.clone() })
    }
}

impl Stamped {
    /// Whether `reading` leads from `nonce` to these very stamps, whose signatures then need no second check.
    pub fn covers(&self, nonce: Nonce, reading: &TimeReading) -> bool {
        reading.epoch == self.epoch && reading.stamps == self.stamps && root(nonce.leaf(), reading) == Ok(self.root)
    }
}

fn root(leaf: Hash, reading: &TimeReading) -> Result<Hash, Malformed> {
    let depth = reading.path.len();
    let is_sound = depth <= TimeReading::PATH_MAX && u64::from(reading.position) >> depth == 0;
    if is_sound { Ok(reading.root(leaf)) } else { Err(Malformed("time reading: its path")) }
}
