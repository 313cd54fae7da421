//! Places in the network's history.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::fmt;

/// The number of a block. The first state is at height 0.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Height(pub u64);

/// The height and position of a transaction, as one number: what `_since` and `_until` hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub i64);

impl Height {
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl Version {
    pub const POSITION_BITS: u32 = u16::BITS;

    pub fn new(height: Height, position: u16) -> Self {
        let height = height.0.min(i64::MAX as u64 >> Self::POSITION_BITS) as i64;
        Self(height << Self::POSITION_BITS | i64::from(position))
    }

    /// The last version that the state at `height` can hold.
    pub fn end_of(height: Height) -> Self {
        Self::new(height, u16::MAX)
    }

    /// A negative version belongs to the genesis state. Only benchmarks load rows with those.
    pub fn height(self) -> Height {
        Height(self.0.max(0) as u64 >> Self::POSITION_BITS)
    }

    pub fn position(self) -> u16 {
        self.0 as u16
    }
}

impl fmt::Display for Height {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}
