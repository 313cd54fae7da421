//! The sizes of one class's replies, against the class's limits.

use super::{Percentiles, histogram::Distribution};
use serde::{Deserialize, Serialize};
use std::ops::AddAssign;
use troth_testkit::workload::{Class, Ids};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ReplySizes {
    bytes: Distribution,
    /// A limit depends on the size of the result, so each reply is recorded as a share of its own limits: the present
    /// ones at the median and at p99, and then the original ones.
    shares: [Distribution; 4],
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct ReplySizeReport {
    /// Of whole HTTP replies.
    pub bytes: Percentiles,
    /// At most 1 if the class keeps within [`Class::bytes_allowed`], both at the median and at p99.
    pub share_of_byte_limit: f64,
    /// The same for [`Class::bytes_allowed_originally`].
    pub share_of_original_byte_limit: f64,
}

impl ReplySizes {
    /// Records a reply of `bytes` that held `result` bytes of rows, and may exceed its limits by `allowance`.
    pub fn add(&mut self, class: Class, ids: Ids, bytes: u64, result: u64, allowance: u64) {
        self.bytes.add(bytes as f64);
        let limits = [class.bytes_allowed(result, ids), class.bytes_allowed_originally(result)];
        for (shares, limit) in self.shares.iter_mut().zip(limits.as_flattened()) {
            shares.add(bytes as f64 / (limit + allowance) as f64);
        }
    }

    pub fn report(&self) -> ReplySizeReport {
        let [median, tail, original_median, original_tail] = self.shares.each_ref().map(Distribution::percentiles);
        ReplySizeReport {
            bytes: self.bytes.percentiles().rounded(),
            share_of_byte_limit: median.p50.max(tail.p99),
            share_of_original_byte_limit: original_median.p50.max(original_tail.p99),
        }
    }
}

impl AddAssign<&Self> for ReplySizes {
    fn add_assign(&mut self, other: &Self) {
        self.bytes += &other.bytes;
        self.shares.iter_mut().zip(&other.shares).for_each(|(ours, theirs)| *ours += theirs);
    }
}
