//! Reads that a draft will need once it applies its changes.
//!
//! Asking the disk for one takes as long as a whole statement, and blocks while the disk's queue is full. So the thread that
//! runs the statements only lists them, and hands the list to another.

use crate::{Storage, file::Location};

#[must_use]
pub struct WantedReads<'a> {
    pub(crate) storage: &'a Storage,
    pub(crate) locations: Vec<Location>,
}

impl WantedReads<'_> {
    pub fn is_empty(&self) -> bool {
        self.locations.is_empty()
    }

    /// Asks the disk for all of them, and waits for none.
    pub fn start(self) {
        self.locations.into_iter().for_each(|location| self.storage.file.prefetch(location));
    }
}
