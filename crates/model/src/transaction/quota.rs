//! How much one member may make every server store.

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Quota {
    pub bytes: u64,
    /// How much of what has been used is forgiven each day.
    pub bytes_per_day: u64,
}

impl Quota {
    /// The size of each of the two accounts that the founders do not set.
    pub const RESERVE: Self = Self { bytes: 4_000_000, bytes_per_day: 1_000_000 };
    /// No member can reach this one, since blocks cannot hold so much.
    pub const UNREACHABLE: Self = Self { bytes: 1 << 50, bytes_per_day: 1 << 50 };
    /// By how much a member can exceed its quota: the largest transaction, both reserves, and the blocks that are under way.
    pub const OVERRUN_BYTES: u64 = 100_000_000;
    /// At worst, since a small segment takes whole blocks of the file.
    pub const DISK_BYTES_PER_BYTE: u64 = 2;

    /// Whether both figures are above 0, and fit in a BIGINT.
    pub fn is_valid(self) -> bool {
        [self.bytes, self.bytes_per_day].iter().all(|bytes| (1..=i64::MAX as u64).contains(bytes))
    }
}
