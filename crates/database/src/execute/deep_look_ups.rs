//! Charging for look-ups whose paths run deeper than [`Work::LOOK_UP`] covers.
//!
//! Each pays for its own path. Were it charged by the trie's longest, one writer could make everybody's look-ups dear.

use super::{
    Failure,
    paths::{ROWS_OPENED_MIN, is_set},
    work::Work,
};
use std::collections::BTreeMap;
use troth_model::Summary;
use troth_trie::{Node, Opened, Walk};

/// No path to an integer key is longer.
const HEIGHT_COVERED: u16 = 64;
/// Most of a node's cost is the wait for memory. One that the last look-up passed is still in the processor's cache.
const STEPS_IF_NEW: u64 = 256;
const STEPS_IF_RECENT: u64 = 32;

/// For each deep trie, by position, the key of the transaction's latest look-up.
#[derive(Default)]
pub struct DeepLookUps(BTreeMap<usize, Vec<u8>>);

impl DeepLookUps {
    pub fn pay<'w>(
        &mut self,
        position: usize,
        walk: impl FnOnce() -> Walk<'w>,
        top: Option<Node>,
        key: &[u8],
        work: &mut Work,
    ) -> Result<(), Failure> {
        let Some(mut node) = top.filter(|top| top.height() > HEIGHT_COVERED) else { return Ok(()) };
        let last_key = self.0.insert(position, key.to_vec());
        let walk = walk();
        let mut is_recent = last_key.is_some();
        let mut steps = 0;
        while node.height() > HEIGHT_COVERED {
            let per_node = if is_recent { STEPS_IF_RECENT } else { STEPS_IF_NEW };
            if Summary::count_in(walk.summary(node))? < ROWS_OPENED_MIN {
                // These nodes are passed only by the look-up itself, and not here as well.
                steps += per_node / 2 * u64::from(node.height()).min(8 * key.len() as u64);
                break;
            }
            steps += per_node;
            let Opened::Branch { bit, left, right } = walk.open(node)? else { break };
            if bit >= 8 * key.len() {
                break;
            }
            is_recent &= last_key.as_ref().is_some_and(|last| is_set(last, bit) == is_set(key, bit));
            node = if is_set(key, bit) { right } else { left };
        }
        work.charge(steps / Work::STEPS_PER_UNIT)
    }
}
