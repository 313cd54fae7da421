//! How writers choose the ids of entries.

use serde::{Deserialize, Serialize};
use std::str::FromStr;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Ids {
    /// Each row's id is its number, so new rows land at one edge of the primary key.
    Sequential,
    /// Ids are spread over 63 bits, so each new row lands somewhere else in the primary key.
    Random,
}

impl Ids {
    /// The id of the `n`th row. No two rows share one, because each step of the mixing can be undone.
    pub fn of(self, n: u64) -> i64 {
        let mix = |n: i64| (n ^ n >> 31).wrapping_mul(0x3f58_476d_1ce4_e5b9) & i64::MAX;
        match self {
            Self::Sequential => n as i64,
            Self::Random => mix(mix(mix(n as i64 + 1))),
        }
    }
}

impl FromStr for Ids {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "sequential" => Ok(Self::Sequential),
            "random" => Ok(Self::Random),
            _ => Err("ids are sequential or random"),
        }
    }
}
