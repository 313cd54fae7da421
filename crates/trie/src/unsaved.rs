//! Bounds the memory of the images, tails and patches that no save has written yet.
//!
//! A delete of 100 work units can make an image of 100 KB, and an insert of 20 a tail of 4 KB, so the limit on a block's
//! work does not bound them. Each is counted for as long as it is held. Beyond the budget, execution writes new ones to
//! the file itself. That changes only where rows are kept, so no root and no charge depends on a server's memory.

use crate::{
    Root, StoreError, Usage,
    interior::{Pins, Tree},
    segment::{Contents, Segment},
    storage::Access,
};
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

#[derive(Default)]
pub struct Unsaved {
    held_bytes: Arc<AtomicU64>,
    /// All that was ever counted, even if it was written at once.
    pub made_bytes: AtomicU64,
    /// See [`crate::Storage::withhold_unsaved`].
    pub withheld_bytes: AtomicU64,
}

/// Bytes that count as unsaved until this is dropped.
pub struct Charge {
    held_bytes: Arc<AtomicU64>,
    bytes: u64,
}

impl Unsaved {
    pub fn held_bytes(&self) -> u64 {
        self.held_bytes.load(Relaxed)
    }

    pub fn charge(&self, bytes: usize) -> Charge {
        let bytes = bytes as u64;
        self.made_bytes.fetch_add(bytes, Relaxed);
        self.held_bytes.fetch_add(bytes, Relaxed);
        Charge { held_bytes: self.held_bytes.clone(), bytes }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.held_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Access<'_> {
    /// Takes the copy of a page for a new version, and counts its memory until that is saved.
    pub fn admit_page(self, stored: &Segment) -> Result<Tree, StoreError> {
        let top = self.take_interior_page(stored)?;
        for segment in Root(Some(top.clone())).segments(&Pins::default()) {
            segment.set_charge(Some(self.storage.unsaved.charge(Usage::of(segment).memory_bytes() as usize)));
        }
        Ok(top)
    }

    pub fn is_unsaved_full(self) -> bool {
        self.storage.unsaved.held_bytes() > self.unsaved_bytes_max()
    }

    fn unsaved_bytes_max(self) -> u64 {
        self.storage.budget.unsaved_bytes().saturating_sub(self.storage.unsaved.withheld_bytes.load(Relaxed))
    }

    /// Counts the tail and the patch of a segment that was just made, and writes what there is no room for.
    ///
    /// Images go first, since a save would write them anyway. A tail would only have gone into the journal.
    pub fn admit(self, segment: &Segment) -> Result<(), StoreError> {
        let Self { storage, .. } = self;
        let charge = storage.unsaved.charge(segment.with_contents(Contents::resident_bytes));
        let (held_bytes, bytes_max) = (storage.unsaved.held_bytes(), self.unsaved_bytes_max());
        if held_bytes > bytes_max {
            segment.evict_early(self)?;
        } else {
            segment.set_charge(Some(charge));
        }
        if held_bytes > (storage.budget.unsaved_bytes() / 2).min(bytes_max / 4 * 3) {
            segment.images().try_for_each(|image| image.write_early(storage))?;
        }
        Ok(())
    }
}
