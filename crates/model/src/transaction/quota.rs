//! How much one member may make every server store.

use crate::Timestamp;
use borsh::{BorshDeserialize, BorshSerialize};

const DAY_MS: i128 = 86_400_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Quota {
    pub bytes: u64,
    /// How much of what has been used is forgiven each day.
    pub bytes_per_day: u64,
}

/// The room that the least of a network's servers keeps for its members' writes, beyond the data that it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Capacity {
    pub disk_bytes: u64,
    pub memory_bytes: u64,
}

impl Capacity {
    pub fn covers(self, needed: Self) -> bool {
        needed.disk_bytes <= self.disk_bytes && needed.memory_bytes <= self.memory_bytes
    }
}

impl std::fmt::Display for Capacity {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let [disk, memory] = [self.disk_bytes, self.memory_bytes].map(|bytes| bytes.div_ceil(1_000_000));
        write!(f, "{disk} MB of disk and {memory} MB of memory")
    }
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

    /// What is left at `now` of the bytes that counted as `used` at `then`.
    pub fn still_used(self, used: u64, then: Timestamp, now: Timestamp) -> u64 {
        // Taking differences of what has been forgiven since 1970 loses nothing to rounding.
        let forgiven = |time: Timestamp| i128::from(self.bytes_per_day) * i128::from(time.int()) / DAY_MS;
        (i128::from(used) - (forgiven(now) - forgiven(then))).max(0) as u64
    }

    /// The second since 1970 at which there is room again, if `used` counts at `time` and no more is added.
    pub fn room_at(self, used: u64, time: Timestamp) -> i64 {
        const LAST_SECOND_OF_9999: i64 = 253_402_300_799;
        let debt = i128::from(used) - i128::from(self.bytes);
        let wait_ms = (debt + 1) * DAY_MS / i128::from(self.bytes_per_day.max(1));
        ((i128::from(time.int()) + wait_ms) / 1000 + 1).min(LAST_SECOND_OF_9999.into()) as i64
    }

    /// Whether both figures are above 0, and fit in a BIGINT.
    pub fn is_valid(self) -> bool {
        [self.bytes, self.bytes_per_day].iter().all(|bytes| (1..=i64::MAX as u64).contains(bytes))
    }
}
