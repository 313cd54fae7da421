//! The blocks that a validator has executed lately, against which a snapshot is checked.
//!
//! Its saved state is a few seconds old, so its last confirmed writes may be only in the log. A second history can contain
//! that state, and lack those blocks.

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc};
use troth_model::{Hash, Header, Height, Timestamp};

/// Far more than a server executes between two saves.
const BLOCKS_MAX: usize = 4096;

/// It holds no state, so it can outlast the server without keeping the store locked.
#[derive(Clone, Default)]
pub struct ExecutedBlocks(Arc<Mutex<History>>);

type Observer = Box<dyn Fn(&Header, Height) + Send>;

#[derive(Default)]
struct History {
    blocks: VecDeque<FinalBlock>,
    replay_end: Height,
    log_at_start: Option<LogAtStart>,
    observer: Option<Observer>,
}

/// What the log of the newest epoch held when it was opened.
#[derive(Clone, Copy)]
pub struct LogAtStart {
    pub epoch: u64,
    /// See [`ExecutedBlocks::note_replay_end`].
    pub replay_end: Height,
    /// It may lie beyond a gap.
    pub newest: Option<FinalBlock>,
}

/// It is final, even if its execution went wrong.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct FinalBlock {
    pub height: Height,
    pub hash: Hash,
    pub time: Timestamp,
}

impl ExecutedBlocks {
    /// Has `observer` called with each header before that is signed, and with the height from [`Self::note_replay_end`].
    pub fn observe(&self, observer: impl Fn(&Header, Height) + Send + 'static) {
        self.0.lock().observer = Some(Box::new(observer));
    }

    /// Notes the last block that the server may have executed before this start, going by its log.
    pub fn note_replay_end(&self, height: Height) {
        self.0.lock().replay_end = height;
    }

    /// Call it after [`Self::note_replay_end`].
    pub fn note_newest_logged(&self, epoch: u64, newest: Option<FinalBlock>) {
        let history = &mut *self.0.lock();
        history.log_at_start = Some(LogAtStart { epoch, replay_end: history.replay_end, newest });
    }

    pub fn log_at_start(&self) -> Option<LogAtStart> {
        self.0.lock().log_at_start
    }

    pub fn note(&self, header: &Header) {
        let History { blocks, replay_end, observer, .. } = &mut *self.0.lock();
        if blocks.len() == BLOCKS_MAX {
            blocks.pop_front();
        }
        blocks.extend(FinalBlock::of(header));
        if let Some(observer) = observer {
            observer(header, *replay_end);
        }
    }

    /// The newest one that a state at `height` must contain. Nobody may be asked about a later one, since a chain that waits
    /// for this server may never certify it.
    pub fn newest_up_to(&self, height: Height) -> Option<FinalBlock> {
        self.0.lock().blocks.iter().rfind(|block| block.height <= height).copied()
    }
}

impl FinalBlock {
    /// The first header names no block.
    pub fn of(header: &Header) -> Option<Self> {
        (header.height > Height(0)).then_some(Self { height: header.height, hash: header.block, time: header.time })
    }

    /// Whether `header` by itself shows that it is of another history. Dates never go back within one history, so a lower
    /// block with a later date shows that too.
    pub fn conflicts_with(self, header: &Header) -> bool {
        Self::of(header).is_some_and(|other| {
            other.height == self.height && other.hash != self.hash
                || other.height < self.height && other.time > self.time
        })
    }
}
