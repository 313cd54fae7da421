//! How listed witnesses end a wait for absent validators, as a state machine without I/O.
//!
//! After a power cut on all, the restart rule waits for every validator, since an absent one may hold the only copy of a write that
//! the others lost in a rollback. A witness that was watching would have seen that write. So once over half of the members'
//! [`WitnessList`] testify that they saw nothing later, a smaller group of whole disks is *released* from the wait.
//!
//! The list's bound follows from the size of that group alone, whatever the witnesses say. They guard against what lies beyond it.
//!
//! For a bound t, the group is any f + 1 + t whole disks. A quorum leaves out only f of them, so the rest include a
//! signer that neither lies nor has lost anything. That is all that is needed to find M, or to second a view. A
//! validator raises t to f + 1 and to n - 2f - 1 if the committee has outgrown the list. The list is that of its newest
//! state. Validators need not agree on it, and the lowest bound that any of them uses holds.
//!
//! A release comes 60 s after the process's start at the earliest, and never during a veto. Each witness signs the
//! validator's nonce, with a newest header that is no later than the validator's own. It must also have been watching
//! within 30 s of that block, since a witness that was off would only repeat what the rolled-back disks tell it.

use borsh::{BorshDeserialize, BorshSerialize};
use std::{collections::BTreeMap, time::Duration};
use troth_model::{Hash, PublicKey, SecretKey, Signature, Timestamp, WitnessList, wire};

/// Machines boot at different speeds, and the answers of all give the higher bound. So no release comes sooner after a start.
pub const RELEASE_AFTER: Duration = Duration::from_secs(60);
/// A witness counts as having watched the chain at the moments within this of a header that it got when that was as new.
const WATCH_MARGIN: Duration = Duration::from_secs(30);

/// What a witness knows of the chain, by the dates of certified headers. Dates rise with height, also across epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Seen {
    pub newest: Timestamp,
    /// The newest that it got from a running server while the header [was live](is_live). Any other may be from a rolled-back disk.
    pub watched: Timestamp,
}

/// A witness's signed word to one start of one validator.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Testimony {
    pub witness: PublicKey,
    nonce: u64,
    seen: Seen,
    signature: Signature,
}

/// The testimonies that one validator has had since it started, or began its epoch.
pub struct Testimonies {
    network: Hash,
    nonce: u64,
    /// The latest of each witness.
    seen: BTreeMap<PublicKey, Seen>,
}

/// How far a validator is from being released.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Release {
    pub whole_disks_needed: usize,
    pub agreeing: usize,
    pub agreeing_needed: usize,
    /// Whether [`RELEASE_AFTER`] has passed.
    pub is_due: bool,
}

/// Whether a header of this `date` shows the chain as it is `now`.
pub fn is_live(date: Timestamp, now: Timestamp) -> bool {
    now.since(date) <= WATCH_MARGIN
}

impl Seen {
    /// Whether the witness was watching when a block of this date was made, and has seen no later one.
    fn ends_at(self, date: Timestamp) -> bool {
        self.newest <= date && is_live(self.watched, date)
    }
}

impl Testimony {
    pub const BYTES_MAX: usize = 128;

    pub fn sign(network: Hash, key: &SecretKey, nonce: u64, seen: Seen) -> Self {
        Self { witness: key.public(), nonce, seen, signature: key.sign(&message(network, nonce, seen)) }
    }

    pub fn is_genuine(&self, network: Hash) -> bool {
        self.witness.signed(&message(network, self.nonce, self.seen), &self.signature)
    }
}

fn message(network: Hash, nonce: u64, seen: Seen) -> Vec<u8> {
    wire::encode(&(*b"troth witness ", network, nonce, seen))
}

impl Testimonies {
    /// The `nonce` must be new, so that no testimony from before a rollback counts.
    pub fn new(network: Hash, nonce: u64) -> Self {
        Self { network, nonce, seen: BTreeMap::new() }
    }

    pub fn network(&self) -> Hash {
        self.network
    }

    pub fn nonce(&self) -> u64 {
        self.nonce
    }

    /// Whether `testimony` would count if it were genuine. Nobody can take a witness's word back by replaying an earlier one.
    pub fn is_news(&self, testimony: &Testimony) -> bool {
        testimony.nonce == self.nonce && self.seen.get(&testimony.witness) < Some(&testimony.seen)
    }

    /// Takes a genuine testimony.
    pub fn hear(&mut self, testimony: &Testimony) {
        if self.is_news(testimony) {
            self.seen.insert(testimony.witness, testimony.seen);
        }
    }

    /// Weighs them for one of so many `validators`, whose newest block is of the date `reached`. `None` if `list` can release nobody.
    pub fn weigh(
        &self,
        list: &WitnessList,
        validators: usize,
        reached: Timestamp,
        waited: Duration,
    ) -> Option<Release> {
        let agrees = |key: &&PublicKey| self.seen.get(key).is_some_and(|seen| seen.ends_at(reached));
        Some(Release {
            whole_disks_needed: list.whole_disks_needed(validators)?,
            agreeing: list.keys.iter().filter(agrees).count(),
            agreeing_needed: list.keys.len() / 2 + 1,
            is_due: waited >= RELEASE_AFTER,
        })
    }
}

impl Release {
    /// How many whole disks are enough, if the witnesses have released the validator.
    pub fn granted(self) -> Option<usize> {
        (self.is_due && self.agreeing >= self.agreeing_needed).then_some(self.whole_disks_needed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NETWORK: Hash = Hash([1; 32]);
    const NONCE: u64 = 7;
    const REACHED: u64 = 1_000_000;

    fn key(witness: u8) -> SecretKey {
        SecretKey::from_seed([witness; 32])
    }

    fn testimony(witness: u8, nonce: u64, newest: u64, watched: u64) -> Testimony {
        Testimony::sign(NETWORK, &key(witness), nonce, Seen { newest: Timestamp(newest), watched: Timestamp(watched) })
    }

    fn agreement(witness: u8) -> Testimony {
        testimony(witness, NONCE, REACHED, REACHED)
    }

    /// What one of twelve is granted, if the witnesses 0 to 3 are listed.
    fn granted(heard: &[Testimony], waited: Duration) -> Option<usize> {
        let mut testimonies = Testimonies::new(NETWORK, NONCE);
        heard.iter().for_each(|testimony| testimonies.hear(testimony));
        let list = WitnessList::widest((0..4).map(|witness| key(witness).public()).collect(), 12);
        testimonies.weigh(&list, 12, Timestamp(REACHED), waited)?.granted()
    }

    #[test]
    fn over_half_of_the_list_release_a_quorum_after_a_minute() {
        assert_eq!(granted(&[0, 1, 2].map(agreement), RELEASE_AFTER), Some(9));
        assert_eq!(granted(&[0, 1, 2].map(agreement), RELEASE_AFTER - Duration::from_millis(1)), None);
        assert_eq!(granted(&[0, 1, 1, 4].map(agreement), RELEASE_AFTER), None);
    }

    #[test]
    fn only_a_witness_that_was_watching_and_saw_nothing_later_agrees() {
        for (third, is_released) in [
            (vec![testimony(2, NONCE, REACHED - 2000, REACHED - 30_000)], true),
            (vec![testimony(2, NONCE, REACHED, REACHED - 30_001)], false),
            (vec![testimony(2, NONCE, REACHED + 1, REACHED)], false),
            (vec![testimony(2, NONCE + 1, REACHED, REACHED)], false),
            (vec![agreement(2), testimony(2, NONCE, REACHED + 1, REACHED), agreement(2)], false),
        ] {
            let heard = [&[0, 1].map(agreement)[..], &third].concat();
            assert_eq!(granted(&heard, RELEASE_AFTER).is_some(), is_released, "{third:?}");
        }
    }

    #[test]
    fn a_signature_covers_the_whole_testimony() {
        let good = agreement(0);
        assert!(good.is_genuine(NETWORK) && !good.is_genuine(Hash::default()));
        assert!(wire::encode(&good).len() <= Testimony::BYTES_MAX);
        for forged in [
            Testimony { witness: key(1).public(), ..good.clone() },
            Testimony { nonce: 0, ..good.clone() },
            Testimony { seen: Seen { newest: Timestamp(0), ..good.seen }, ..good.clone() },
            Testimony { seen: Seen { watched: Timestamp(0), ..good.seen }, ..good.clone() },
        ] {
            assert!(!forged.is_genuine(NETWORK));
        }
    }
}
