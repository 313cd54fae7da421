//! Decides when a replay lets go of the last certified state.
//!
//! A server hears only of new certificates, so it can publish none of the states that it computes from the blocks that it missed.
//! The state that it last published meanwhile keeps every node that those blocks replace, and no share of memory counts that.

use std::time::Duration;

/// That is a few blocks at the peak.
const PINNED_BYTES_MAX: usize = 16 << 20;
/// A younger state is still of use to clients, and pins only what the chain has made in this time.
const USEFUL_AGE_MAX: Duration = Duration::from_secs(10);
/// Even if it pins little memory, it keeps the store from reusing its space and from scrubbing erased values.
const BLOCKS_MAX: u64 = 256;

/// The blocks that were executed since a state was last published, and that a later certificate had overtaken.
#[derive(Default)]
pub struct Replay {
    blocks: u64,
    bytes: usize,
}

impl Replay {
    /// Counts a block that made so many `bytes` of new nodes.
    pub fn add(&mut self, bytes: usize) {
        self.blocks += 1;
        self.bytes += bytes;
    }

    /// Whether to free the last published state, which is `age` older than the newest certificate.
    pub fn outgrows(&self, age: Duration) -> bool {
        self.blocks > BLOCKS_MAX || self.bytes > PINNED_BYTES_MAX && age > USEFUL_AGE_MAX
    }
}

#[test]
fn a_state_goes_once_it_is_both_costly_and_old_or_after_many_blocks() {
    let outgrows = |blocks, bytes, age_s| {
        let mut replay = Replay::default();
        (0..blocks).for_each(|_| replay.add(bytes));
        replay.outgrows(Duration::from_secs(age_s))
    };
    assert!(outgrows(4, 5 << 20, 60) && outgrows(300, 0, 5));
    assert!(!outgrows(4, 5 << 20, 5) && !outgrows(200, 1000, 60));
}
