//! What a validator tells its peers of where it stands, and how two such positions show a fork.

use borsh::{BorshDeserialize, BorshSerialize};
use std::{cmp::Ordering, sync::Arc};
use troth_database::State;
use troth_model::{Hash, Header, Height};
use troth_node::{Service, history::FinalBlock};

/// Each block is given with its epoch.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub executed: Option<(u64, FinalBlock)>,
    /// The newest final block that its log held at its start, until that has been executed. It may be a void one.
    pub logged: Option<(u64, FinalBlock)>,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    /// Nothing that the judge has shows a fork.
    Consistent,
    /// The same, but the judge has yet to replay its log.
    Pending,
    Forked,
}

pub struct OwnPosition {
    pub position: Position,
    newest: Arc<(Header, State)>,
    is_replaying: bool,
}

impl Position {
    pub fn newest(&self) -> Option<FinalBlock> {
        self.logged.or(self.executed).map(|(_, block)| block)
    }

    fn blocks(&self) -> impl Iterator<Item = (u64, FinalBlock)> {
        self.executed.into_iter().chain(self.logged)
    }

    /// Whether it has a block that comes no later in the chain than one of `other`, and yet cannot be its ancestor.
    ///
    /// The void blocks after the end of an epoch share their heights and dates with the next one's, so they count only in their own.
    pub fn cannot_precede(&self, other: &Self) -> bool {
        other.blocks().any(|(their_epoch, theirs)| {
            let is_rival = |own: FinalBlock| own.height == theirs.height && own.hash != theirs.hash;
            let is_too_late = |own: FinalBlock| own.height < theirs.height && own.time > theirs.time;
            self.blocks().any(|(epoch, own)| epoch == their_epoch && (is_rival(own) || is_too_late(own)))
                || self.executed.is_some_and(|(epoch, own)| epoch < their_epoch && own.time > theirs.time)
        })
    }

    /// Whether a history has another block in the place of one of these. `block_at` gives the epoch and the hash of its blocks.
    ///
    /// Only a void block is excused. That is never executed, and a block of a later epoch takes its height.
    pub fn departs_from(&self, block_at: impl Fn(Height) -> Option<(u64, Hash)>) -> bool {
        let rivals_epoch =
            |block: FinalBlock| block_at(block.height).filter(|&(_, hash)| hash != block.hash).map(|(epoch, _)| epoch);
        self.executed.is_some_and(|(_, block)| rivals_epoch(block).is_some())
            || self.logged.is_some_and(|(epoch, block)| rivals_epoch(block).is_some_and(|rivals| rivals <= epoch))
    }
}

impl OwnPosition {
    /// It is unknown until the log is open.
    pub fn of(service: &Service) -> Option<Self> {
        let (log, newest) = (service.status.executed_blocks().log_at_start()?, service.states.executed()?);
        let header = &newest.0;
        let position = Position {
            executed: FinalBlock::of(header).map(|block| (header.epoch, block)),
            logged: log.newest.filter(|block| block.height > header.height).map(|block| (log.epoch, block)),
        };
        Some(Self { position, is_replaying: header.height < log.replay_end, newest })
    }

    pub fn compare(&self, theirs: &Position) -> Verdict {
        let (header, state) = &*self.newest;
        // Damage to the state is dealt with when execution or a query meets it.
        let block_at = |height: Height| {
            let own = match height.cmp(&header.height) {
                Ordering::Less => state.past_header(height).ok()??,
                Ordering::Equal => header.clone(),
                Ordering::Greater => return None,
            };
            Some((own.epoch, own.block))
        };
        if self.position.cannot_precede(theirs)
            || theirs.cannot_precede(&self.position)
            || theirs.departs_from(block_at)
        {
            Verdict::Forked
        } else if self.is_replaying {
            Verdict::Pending
        } else {
            Verdict::Consistent
        }
    }
}
