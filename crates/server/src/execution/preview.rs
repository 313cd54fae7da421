//! A leader says what it is about to execute, so that the voters execute it at the same time.
//!
//! A block carries the root of the state after it, so it can be sent only once it has been executed. Voters who waited for
//! it would double the length of a round. A preview is only a hint: a block that does not match its preview is executed
//! as if there had been none. See `journal/previews.md`, and [`crate::relay`] for how it travels.

use troth_database::Allowance;
use troth_model::{Hash, SignedTransaction, Timestamp};

/// All that decides what a leader's execution comes to.
#[derive(Clone, Debug)]
pub struct Preview {
    pub view: u64,
    pub parent: Hash,
    pub time: Timestamp,
    pub allowance: Allowance,
    pub candidates: Vec<SignedTransaction>,
}
