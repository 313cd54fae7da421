//! The ways in which the store can fail. Each needs a different remedy, so each has its own variant.

use std::io::{self, ErrorKind};
use troth_model::{CatalogueError, Malformed, UnknownRules};

/// A fault of this machine, never of a peer or a client.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// Saved bytes are missing or altered. Other servers can replace them.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    #[error("the store has run out of disk space: {0}; free some space, then start again")]
    Full(String),
    /// The operating system may have dropped the unsynced writes, so a second attempt that succeeds proves nothing.
    #[error("the store could not be synced: {0}; check the disk, then start again")]
    SyncFailed(String),
    #[error("the store failed: {0}; check the disk, then start again")]
    Failed(String),
    #[error("the store was made by another version of Troth, and this one cannot read {0}; run that version")]
    Unknown(String),
    #[error(transparent)]
    UnknownRules(UnknownRules),
    #[error(
        "this data needs at least {} MB more memory than this server has; raise its limit",
        needed_bytes.saturating_sub(*available_bytes).div_ceil(1_000_000).max(1)
    )]
    TooLittleMemory { needed_bytes: u64, available_bytes: u64 },
    /// This is no fault. Only work that was given a [`crate::ReadBudget`] meets it.
    #[error("the reader has used up its ration")]
    OverReadBudget,
}

/// The error number of an unreadable sector, which has no [`ErrorKind`].
const EIO: i32 = 5;

impl StoreError {
    pub(crate) fn of_read(cause: io::Error) -> Self {
        if cause.kind() == ErrorKind::UnexpectedEof || cause.raw_os_error() == Some(EIO) {
            return Self::Damaged(format!("a part of its file cannot be read: {cause}"));
        }
        Self::Failed(cause.to_string())
    }

    pub(crate) fn of_write(cause: io::Error) -> Self {
        if is_full(&cause) { Self::Full(cause.to_string()) } else { Self::Failed(cause.to_string()) }
    }

    /// Some file systems allocate space only when they sync.
    pub(crate) fn of_sync(cause: io::Error) -> Self {
        if is_full(&cause) { Self::Full(cause.to_string()) } else { Self::SyncFailed(cause.to_string()) }
    }
}

fn is_full(cause: &io::Error) -> bool {
    matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge)
}

impl From<CatalogueError> for StoreError {
    fn from(error: CatalogueError) -> Self {
        match error {
            CatalogueError::Malformed(what) => what.into(),
            CatalogueError::UnknownRules(rules) => Self::UnknownRules(rules),
        }
    }
}

impl From<Malformed> for StoreError {
    fn from(what: Malformed) -> Self {
        Self::Damaged(what.to_string())
    }
}
