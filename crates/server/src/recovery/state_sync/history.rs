//! Compares a server's own history with that of a snapshot, before the snapshot replaces its data.
//!
//! If the snapshot lacks a block that the server has executed, the chain has forked, and the server stops. If it has the
//! newest such block, the old data can go. If neither can be shown, the old data is [kept](super::kept).

use std::{path::Path, sync::Arc};
use troth_database::Database;
use troth_model::{Genesis, Height};
use troth_trie::DiskStore;

use super::{Attempts, OwnState, blocking, executed_record::warn_of_lost_history, repair, volumes};
use crate::{
    Error,
    folder::LOG,
    recovery::{
        block_log::{BlockLog, Comparison},
        position::saved_replica,
    },
};
use troth_node::{
    Epochs, Error as NodeError, Limits,
    history::{ExecutedBlocks, FinalBlock},
};

/// What the history of a snapshot must contain.
#[derive(Clone, Default)]
pub struct OwnHistory {
    /// The block of the state that is to be replaced.
    saved: Option<FinalBlock>,
    is_state_unreadable: bool,
    /// What this process has executed.
    executed: ExecutedBlocks,
    /// The newest block that any process is known to have executed in this folder.
    recorded: Option<FinalBlock>,
    /// Without data there is nothing to lose at a fork. That is how an operator lets a server join another history.
    has_data: bool,
    /// A snapshot from this height on that passes the checks holds every write that the data does. It is `None` if that is unknown.
    covered_from: Option<Height>,
}

impl OwnHistory {
    pub(super) fn new(dir: &Path, state: &OwnState, attempts: &Attempts) -> Result<Self, Error> {
        let saved = state.header.as_ref().and_then(FinalBlock::of);
        let recorded = attempts.record.newest();
        let [saved_height, recorded_height] = [saved, recorded].map(|block| block.map_or(Height(0), |it| it.height));
        let has_unread_data = state.is_unreadable || !volumes::log_contents(dir)?.is_empty();
        let covered_from = if has_unread_data {
            (attempts.record.is_complete() && recorded_height >= saved_height).then_some(recorded_height)
        } else {
            Some(saved_height)
        };
        let has_data = has_unread_data || saved.is_some() || volumes::has_damaged_log(dir)?;
        Ok(Self {
            saved,
            is_state_unreadable: state.is_unreadable,
            executed: attempts.executed.clone(),
            recorded,
            has_data,
            covered_from,
        })
    }

    /// Whether the old data may go, once a snapshot at `height` has passed the checks.
    pub fn is_covered_by(&self, height: Height) -> bool {
        self.covered_from.is_some_and(|least| least <= height)
    }

    /// Whether a snapshot that has passed the checks holds every write of the saved state, whatever the log holds.
    pub fn is_state_compared(&self) -> bool {
        !self.is_state_unreadable
    }

    /// The blocks to look for in a snapshot at `height`.
    pub fn blocks_for(&self, height: Height) -> Vec<FinalBlock> {
        let recorded = self.recorded.filter(|block| self.has_data && block.height <= height);
        let mut blocks =
            Vec::from_iter([self.saved, self.executed.newest_up_to(height), recorded].into_iter().flatten());
        blocks.dedup();
        blocks
    }

    /// Fails unless the state that has been built in `work` is of this history.
    ///
    /// Peers are asked for its blocks before any row is fetched. But after a fork, the one that answers may have another
    /// history than the one that made the offer.
    ///
    /// A server without data has nothing to lose, and joins another history. It returns whether that is so.
    pub async fn check_built(&self, work: &Path, limits: &Limits) -> Result<bool, Error> {
        if self.recorded.is_none() && self.blocks_for(Height(u64::MAX)).is_empty() {
            return Ok(false);
        }
        let folder = work.join("state");
        let budget = limits.memory_budget();
        let own = self.clone();
        repair::wait_until_released(&folder).await;
        blocking(move || {
            let (database, state) = Database::open(Arc::new(DiskStore::open(&folder)?), budget)?;
            let header_at =
                |height| if state.height() == height { Ok(database.header()) } else { state.past_header(height) };
            for block in own.blocks_for(state.height()) {
                let found = header_at(block.height)?;
                let found = found.ok_or(Error::Failed("the snapshot is older than this server's state".into()))?;
                NodeError::unless_same_hash(block, found.block)?;
            }
            if let Some(recorded) = own.recorded
                && let Some(nearest) = header_at(recorded.height.min(state.height()))?
                && recorded.conflicts_with(&nearest)
            {
                if own.has_data {
                    return Err(NodeError::Fork {
                        height: recorded.height,
                        own: recorded.hash,
                        certified: nearest.block,
                    }
                    .into());
                }
                warn_of_lost_history(recorded);
                return Ok(true);
            }
            Ok(false)
        })
        .await
    }

    pub fn has_data(&self) -> bool {
        self.has_data
    }

    /// Reads the log in `dir`, for when the record cannot show that the state in `work` covers it. Returns whether that log is of
    /// another history. One that cannot be read shows nothing, and is for the engine to report.
    pub async fn compare_log(
        &mut self,
        dir: &Path,
        work: &Path,
        founding: &Genesis,
        limits: &Limits,
    ) -> Result<bool, Error> {
        let (log, folder, founding, limits) = (dir.join(LOG), work.join("state"), founding.clone(), *limits);
        let [saved, recorded] = [self.saved, self.recorded].map(|block| block.map_or(Height(0), |it| it.height));
        repair::wait_until_released(&folder).await;
        let compare = move || {
            let (database, state) = Database::open(Arc::new(DiskStore::open(&folder)?), limits.memory_budget())?;
            let epochs = Epochs::default();
            let fetched = saved_replica(&founding, database, state, &epochs)?;
            Ok(BlockLog::find(&log, &limits)?.compare(saved, &fetched, &founding, &epochs))
        };
        match blocking(compare).await? {
            Comparison::Forked(block) => {
                warn_of_lost_history(block);
                return Ok(true);
            }
            // A log that ends before a block which was executed has lost files, and what is left of them may matter.
            Comparison::Contained(newest) if newest >= saved.max(recorded).max(Height(1)) && volumes::has_log(dir)? => {
                self.covered_from = Some(newest).filter(|_| !self.is_state_unreadable);
            }
            _ => {}
        }
        Ok(false)
    }
}
