//! The blocks that a validator has executed lately, against which a snapshot is checked.
//!
//! Its saved state is a few seconds old, so its last confirmed writes may be only in the log. A second history can contain
//! that state, and lack those blocks.

use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc};
use troth_model::{Hash, Header, Height};

/// Far more than a server executes between two saves.
const BLOCKS_MAX: usize = 4096;

/// It holds no state, so it can outlast the server without keeping the store locked.
#[derive(Clone, Default)]
pub struct ExecutedBlocks(Arc<Mutex<VecDeque<FinalBlock>>>);

/// It is final, even if its execution went wrong.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FinalBlock {
    pub height: Height,
    pub hash: Hash,
}

impl ExecutedBlocks {
    pub fn note(&self, header: &Header) {
        let mut blocks = self.0.lock();
        if blocks.len() == BLOCKS_MAX {
            blocks.pop_front();
        }
        blocks.extend(FinalBlock::of(header));
    }

    /// The newest one that a state at `height` must contain. Nobody may be asked about a later one, since a chain that waits
    /// for this server may never certify it.
    pub fn newest_up_to(&self, height: Height) -> Option<FinalBlock> {
        self.0.lock().iter().rfind(|block| block.height <= height).copied()
    }
}

impl FinalBlock {
    /// The first header names no block.
    pub fn of(header: &Header) -> Option<Self> {
        (header.height > Height(0)).then_some(Self { height: header.height, hash: header.block })
    }
}
