//! The witnesses on whose word rebooted validators may go on without absent ones.

use crate::{Cell, PublicKey, Reason, Version, row, system::witnesses};
use borsh::{BorshDeserialize, BorshSerialize};

/// The row of `troth_witnesses`. A list without keys releases nobody.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WitnessList {
    pub keys: Vec<PublicKey>,
    /// How many rolled-back disks and Byzantine validators together the chain must bear even if all the witnesses lie.
    pub tolerated: u16,
}

impl WitnessList {
    pub const KEYS_MAX: usize = 64;

    /// The list that lets the most of so many `validators` be absent.
    pub fn widest(keys: Vec<PublicKey>, validators: usize) -> Self {
        Self { keys, tolerated: least_tolerated(validators) as u16 }
    }

    /// The checks that need no committee.
    pub fn check(&self) -> Result<(), Reason> {
        let is_repeated = |(n, key)| self.keys[..n].contains(key);
        let is_sound = self.keys.len() <= Self::KEYS_MAX
            && !self.keys.iter().enumerate().any(is_repeated)
            && (!self.keys.is_empty() || self.tolerated == 0);
        is_sound.then_some(()).ok_or(Reason::InvalidWitnesses { limit: Self::KEYS_MAX as u32 })
    }

    /// Checks that among so many `validators` the stated bound exceeds f, and lets at least one be absent.
    pub fn check_bound(&self, validators: usize) -> Result<(), Reason> {
        let faults = faults(validators);
        let is_sound = self.keys.is_empty()
            || usize::from(self.tolerated) > faults && self.whole_disks_needed(validators).is_some();
        let limit = validators.saturating_sub(faults + 1) as u32;
        is_sound.then_some(()).ok_or(Reason::WitnessBound { faults: faults as u32, limit })
    }

    /// How many of so many `validators` must answer from whole disks once the witnesses have released them. `None` if that is all.
    ///
    /// A quorum leaves out f of them, so the rest include a signer of each certificate that is not among the tolerated. The
    /// committee may have grown since the list was agreed, and the bound then grows with it.
    pub fn whole_disks_needed(&self, validators: usize) -> Option<usize> {
        let needed = faults(validators) + 1 + usize::from(self.tolerated).max(least_tolerated(validators));
        Some(needed).filter(|&needed| needed < validators && !self.keys.is_empty())
    }

    /// Gives its row to `take`.
    pub fn with_row<T>(&self, since: Version, take: impl FnOnce(&[Cell]) -> T) -> T {
        let keys = Vec::from_iter(self.keys.iter().flat_map(|key| key.0));
        take(&[Cell::Int(since.0), Cell::Null, Cell::Int(self.tolerated.into()), Cell::Bytes(&keys)])
    }

    pub fn from_row(cells: &[Cell]) -> Option<Self> {
        let (keys, _) = row::cell(cells, witnesses::KEYS).bytes()?.as_chunks();
        let tolerated = row::cell(cells, witnesses::TOLERATED).int()?.try_into().ok()?;
        Some(Self { keys: keys.iter().copied().map(PublicKey).collect(), tolerated })
    }
}

fn faults(validators: usize) -> usize {
    validators.saturating_sub(1) / 3
}

/// The least bound that exceeds f, and needs at least a quorum.
fn least_tolerated(validators: usize) -> usize {
    let faults = faults(validators);
    validators.saturating_sub(2 * faults + 1).max(faults + 1)
}

#[test]
fn a_list_bears_more_than_f_and_lets_somebody_be_absent() {
    let list = |tolerated| WitnessList { keys: vec![PublicKey([1; 32])], tolerated };
    let widest = |validators| {
        let list = WitnessList::widest(list(0).keys, validators);
        list.check_bound(validators).ok().map(|()| (list.tolerated, list.whole_disks_needed(validators).unwrap()))
    };
    assert_eq!([1, 2, 3, 4].map(widest), [None; 4]);
    assert_eq!([5, 7, 12, 13, 40].map(widest), [(2, 4), (3, 6), (5, 9), (5, 10), (14, 28)].map(Some));
    assert_eq!([3, 4, 7, 8].map(|tolerated| list(tolerated).check_bound(12).is_ok()), [false, true, true, false]);
    assert_eq!([4, 7, 8].map(|tolerated| list(tolerated).whole_disks_needed(12)), [Some(9), Some(11), None]);
    // The committee has changed since.
    assert_eq!([4, 7, 40].map(|validators| list(5).whole_disks_needed(validators)), [None, None, Some(28)]);
    assert_eq!(WitnessList::default().whole_disks_needed(12), None);
}
