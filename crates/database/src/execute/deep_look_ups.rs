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

/// For each deep trie, by position, the path of the transaction's latest look-up.
#[derive(Default)]
pub struct DeepLookUps(BTreeMap<usize, Followed>);

struct Followed {
    /// Every key that starts so takes this path.
    prefix: Vec<u8>,
    nodes: u64,
}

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
        // Most of a path's cost is the wait for memory, and the last one is still in the processor's cache.
        if let Some(last) = self.0.get(&position).filter(|last| key.starts_with(&last.prefix)) {
            return work.charge(last.nodes / 16);
        }
        let walk = walk();
        let mut nodes = 0;
        let mut bytes_tested = 0;
        while node.height() > HEIGHT_COVERED {
            if Summary::count_in(walk.summary(node))? < ROWS_OPENED_MIN {
                let at_most = u64::from(node.height()).min(8 * key.len() as u64);
                work.charge(at_most / 4)?;
                nodes += at_most;
                break;
            }
            work.charge(1)?;
            let Opened::Branch { bit, left, right } = walk.open(node)? else { break };
            if bit >= 8 * key.len() {
                bytes_tested = key.len();
                break;
            }
            node = if is_set(key, bit) { right } else { left };
            nodes += 1;
            bytes_tested = bit / 8 + 1;
        }
        self.0.insert(position, Followed { prefix: key[..bytes_tested].to_vec(), nodes });
        Ok(())
    }

    /// The trie is being brought up to date, and may grow deeper.
    pub fn forget(&mut self, position: usize) {
        self.0.remove(&position);
    }
}
