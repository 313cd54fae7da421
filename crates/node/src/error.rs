//! Why a validator's core could not start, or had to stop.

use commonware_runtime::Error as EngineError;
use std::{io, path::PathBuf, sync::Arc};
use troth_model::{Hash, Header, Height, PublicKey, UnknownRules};
use troth_trie::StoreError;

use crate::history::FinalBlock;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    BadSetting(#[from] BadSetting),
    #[error("a committee needs 1 to 65,535 servers, whose keys are valid, distinct and in order")]
    BadCommittee,
    #[error("the key {0} is not in this network's committee; use the key that was made for this server")]
    Outsider(PublicKey),
    #[error("this server is no validator in epoch {0}, and has saved the last state of the epoch before")]
    Retired(u64),
    #[error(transparent)]
    UnknownRules(#[from] UnknownRules),
    #[error("no peer has supplied the block after {0}, which they may have trimmed")]
    FarBehind(Height),
    #[error(
        "the folder `data` belongs to another network than network.json does, and has been left as it is; \
         put the right one in its place, or move it away to fetch a state from peers"
    )]
    OtherNetwork,
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the disk of {} failed: {cause}; check it and its free space, then start again", path.display())]
    Disk { path: PathBuf, cause: DiskError },
    #[error("the log of blocks and votes is damaged: {0}")]
    DamagedLog(String),
    #[error(
        "the state at height {0} does not belong with the block log: they come from different copies, \
         or the disk lost writes that it had called synced"
    )]
    Mismatched(Height),
    #[error(
        "a quorum has signed the header {certified} at height {height}, but this server computed {own}; its data, its \
         memory or its version is wrong"
    )]
    Diverged { height: Height, own: Hash, certified: Hash },
    #[error(
        "the chain has forked: a quorum made the block {own} final at height {height}, and a quorum now certifies {certified} \
         in its place. The folder `data` may hold the last copy of confirmed writes, and all of those have been kept. To follow the \
         other history, move it away and keep it"
    )]
    Fork { height: Height, own: Hash, certified: Hash },
    #[error("the server stopped because a part of it failed: {0}")]
    Failed(String),
}

/// How a disk failed. None of these says that anything stored on it is damaged.
#[derive(Clone, Debug, thiserror::Error)]
pub enum DiskError {
    #[error("it is full: {0}")]
    Full(Arc<io::Error>),
    /// The writes since the last sync may be lost, even if another sync succeeds.
    #[error("a sync failed: {0}")]
    Sync(Arc<io::Error>),
    #[error("{0}")]
    Io(Arc<io::Error>),
    /// The engine's runtime has dropped the system's error.
    #[error("{0}")]
    Unexplained(EngineError),
}

/// A setting that breaks a rule.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSetting {
    #[error("{0} must be greater than {1}")]
    TooSmall(&'static str, &'static str),
    #[error("limits.block_bytes must be at most {0}")]
    BlockTooLarge(usize),
}

impl Error {
    /// Only final blocks are executed. So if a header that was computed here names another block than a `certified` one of
    /// the same height, that is no damage, and the peers cannot give back what a state sync would remove.
    pub fn unless_same_block(own: &Header, certified: Hash) -> Result<(), Self> {
        FinalBlock::of(own).map_or(Ok(()), |own| Self::unless_same_hash(own, certified))
    }

    pub fn unless_same_hash(own: FinalBlock, certified: Hash) -> Result<(), Self> {
        if own.hash == certified { Ok(()) } else { Err(Self::Fork { height: own.height, own: own.hash, certified }) }
    }

    /// Whether the trouble lies in this server's data alone, which its peers can replace.
    pub fn calls_for_snapshot(&self) -> bool {
        matches!(
            self,
            Self::Store(StoreError::Damaged(_))
                | Self::DamagedLog(_)
                | Self::Mismatched(_)
                | Self::Diverged { .. }
                | Self::FarBehind(_)
        )
    }
}
