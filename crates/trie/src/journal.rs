//! Making the tries durable.
//!
//! The branches of an interior are never saved, since a start can hash them again. What is saved is a [`record`] for each
//! segment, which says where its image is and holds its tail and its patch. A page of the interior that is on the disk has
//! one record in place of all those below it. A save
//!
//! 1. writes the new images, and appends to the [`log`] how the segments differ from the last save's;
//! 2. [packs](recoding) and [evicts](eviction) what is cold, and lets the [`cleaner`] copy the oldest records forward, so that the start of the log can be dropped;
//! 3. syncs, and only then writes the [`superblock`], which points to the end of the log.
//!
//! Nothing that the old superblock leads to is overwritten before the new one is durable. So a save is atomic, the log has
//! no torn end to allow for, and any checksum that fails during [`Recovery`] is damage.
//!
//! The file has blocks of 4 KiB, and its integers are little-endian.
//!
//! ```text
//!   superblock (two copies, in blocks 0 and 1)
//!     ├─▶ metadata: the catalogue, the header that a state sync began from, and how many erasures have been scrubbed
//!     ├─▶ the end of the certificate, if that is too long for the superblock
//!     └─▶ newest frame ─▶ frame ─▶ … ─▶ oldest frame
//!             └─ records, one for each segment or comb in memory ─▶ image, spilled tail
//!                and one for each page on the disk ─▶ page ─▶ images, spilled tails, pages
//! ```
//!
//! A pointer holds an extent's place, its length and its XXH3 checksum. A record names its trie by the permanent number
//! that the catalogue gives it. Files of versions 5 and 6 are valid files of every later version, so a save only raises
//! the number.
//!
//! A start hashes the interiors, and compares the root with the saved one. It reads no image, so a comb's seal is
//! checked against its hole only when the comb is first opened.

mod cleaner;
mod eviction;
mod log;
mod overlap;
mod ranking;
mod recoding;
mod record;
mod recovery;
mod scrub;
mod superblock;
mod usage;

pub use recovery::Recovery;
pub use scrub::ErasedRows;
pub(crate) use superblock::Recovered;
pub use usage::Usage;

use crate::{
    Root, Shape, Storage, StoreError,
    file::Extent,
    interior::{Pins, fetching_ahead},
    segment::{Segment, Spill},
};
use cleaner::Cleaner;
use eviction::Eviction;
use foldhash::{HashMap, HashMapExt};
use log::Log;
use overlap::NewImages;
use recoding::Recoding;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use superblock::Superblock;

/// The mark of a node that has been saved. Each save also has a greater mark of its own.
const SAVED: u32 = 1;

/// Tells images apart for as long as they are alive.
type ImageAddress = Option<usize>;

pub struct Journal {
    storage: Arc<Storage>,
    /// The caller's bytes that seldom change.
    metadata: Extent,
    /// What the next save puts in their place.
    next_metadata: Option<Vec<u8>>,
    /// What the superblock had no room for. Holding it keeps it from being overwritten.
    rest_of_note: Option<Extent>,
    log: Log,
    cleaner: Cleaner,
    eviction: Eviction,
    recoding: Recoding,
    scrub: Option<scrub::Scrub>,
    /// The tries of the last save. Holding them keeps their images from being overwritten.
    saved: Vec<Root>,
    usage: Usage,
    /// The number of the last save.
    sequence: u64,
    saves_since_start: u32,
    /// After a failure, memory and disk may disagree, so every later save fails too.
    failure: Option<StoreError>,
}

impl Journal {
    /// Starts a journal in an empty store. The store holds no state until the first save.
    pub fn create(storage: Arc<Storage>, metadata: Vec<u8>) -> Result<Self, StoreError> {
        Ok(Self {
            metadata: storage.file.write(metadata)?,
            next_metadata: None,
            rest_of_note: None,
            storage,
            log: Log::default(),
            cleaner: Cleaner::default(),
            eviction: Eviction::default(),
            recoding: Recoding::default(),
            scrub: None,
            saved: Vec::new(),
            usage: Usage::default(),
            sequence: 0,
            saves_since_start: 0,
            failure: None,
        })
    }

    /// Has the next save replace the metadata, atomically with the roots.
    pub fn replace_metadata(&mut self, metadata: Vec<u8>) {
        self.next_metadata = Some(metadata);
    }

    /// Makes `roots` durable, together with a `note`, or changes nothing that a recovery would see.
    ///
    /// `shapes` and `roots` are indexed by trie number. The roots are those of the last save, or were made from those, and
    /// the roots of new tries may follow them.
    pub fn save(&mut self, shapes: &[Shape], roots: &[Root], note: &[u8]) -> Result<(), StoreError> {
        if self.failure.is_none() {
            self.failure = self.try_save(shapes, roots, note).err();
        }
        self.failure.clone().map_or(Ok(()), Err)
    }

    /// What the last save takes.
    pub fn usage(&self) -> Usage {
        self.usage
    }

    fn try_save(&mut self, shapes: &[Shape], roots: &[Root], note: &[u8]) -> Result<(), StoreError> {
        let storage = self.storage.clone();
        storage.prepare_to_write()?;
        self.sequence += 1;
        self.saves_since_start = self.saves_since_start.saturating_add(1);

        let written_before = self.log.written_bytes();
        let is_full = self.is_memory_full();
        let mut old_roots = std::mem::replace(&mut self.saved, roots.to_vec());
        old_roots.resize(roots.len(), Root::default());
        let pins = Pins::default();
        let (mut new_images, mut added) = (NewImages::default(), Vec::new());
        for (trie, root) in (0..).zip(roots) {
            let mut written = Vec::new();
            for segment in self.mark_new(root, &pins) {
                if segment.images().all(|image| image.location().is_some()) {
                    written.push((segment, image_of(segment)));
                } else {
                    new_images.segments.push((trie, segment));
                }
            }
            added.push(written);
        }
        new_images.write_during(&storage.file, || {
            let mut tries = (0..).zip(shapes).zip(old_roots.iter().zip(&added));
            tries.try_for_each(|((trie, shape), (old, added))| self.log_difference(trie, shape, old, added, is_full))
        })?;
        new_images.sync_during(&storage.file, || {
            for &(trie, segment) in &new_images.segments {
                self.usage.add(segment);
                segment.set_charge(None);
                self.log.put(&storage.file, trie, segment)?;
            }
            self.recode(shapes)?;
            self.scrub_some(shapes)?;
            self.evict(shapes)?;
            self.clean(shapes, self.log.written_bytes() - written_before)
        })?;
        self.log.flush(&storage.file)?;
        let (note, rest) = note.split_at(note.len().min(superblock::NOTE_BYTES_MAX));
        self.rest_of_note = (!rest.is_empty()).then(|| storage.file.write(rest.to_vec())).transpose()?;
        if let Some(metadata) = self.next_metadata.take() {
            self.metadata = storage.file.write(metadata)?;
        }

        new_images.free_during(old_roots, || storage.file.sync())?;
        let superblock = Superblock {
            sequence: self.sequence,
            metadata: self.metadata.location,
            log: self.log.end(),
            usage: self.usage,
            note: note.to_vec(),
            rest_of_note: self.rest_of_note.as_ref().map(|extent| extent.location),
        };
        superblock.commit(&storage.file, shapes.iter().any(|shape| shape.rules.packs_images))?;
        // They would keep the extents of the pages that were evicted from being reused.
        drop(pins);
        storage.file.reuse_dropped();
        self.release_free_space();
        self.log.evict_flushed(&storage.file);
        Ok(())
    }

    /// The mark of the nodes that this save shares with the last.
    fn shared_mark(&self) -> u32 {
        SAVED + 1 + (self.sequence % u64::from(u32::MAX - SAVED)) as u32
    }

    /// Returns the segments that no save has had. It visits only the paths that changed, since a node that was saved before
    /// is shared by both versions.
    fn mark_new<'r>(&self, root: &'r Root, pins: &'r Pins) -> impl Iterator<Item = &'r Segment> {
        let shared = self.shared_mark();
        root.segments_unordered(pins, move |label| {
            let is_new = label.mark() == 0;
            label.set_mark(if is_new { SAVED } else { shared });
            if is_new {
                label.set_saved_in(self.sequence as u32);
            }
            is_new
        })
    }

    /// Records the `added` segments, whose images are written, and the end of those of `old` that are no longer shared.
    fn log_difference(
        &mut self,
        trie: u32,
        shape: &Shape,
        old: &Root,
        added: &[(&Segment, ImageAddress)],
        is_full: bool,
    ) -> Result<(), StoreError> {
        let (shared, pins) = (self.shared_mark(), Pins::default());
        // A segment that only gained rows in its tail still has the image of the segment that it replaces.
        let mut by_image = HashMap::with_capacity(added.len());
        by_image.extend(added.iter().enumerate().filter_map(|(n, &(_, image))| Some((image?, n))));
        let mut replaced = vec![None; added.len()];
        let mut removed = Vec::new();
        for segment in old.segments_unordered(&pins, |label| label.mark() != shared) {
            self.usage.subtract(segment);
            match image_of(segment).and_then(|image| by_image.remove(&image)) {
                Some(n) => replaced[n] = Some(segment),
                None => removed.push(segment.record.load(Relaxed)),
            }
        }

        let file = &self.storage.file;
        let (mut spill, mut spilled) = (Spill::default(), Vec::new());
        let versions = added.iter().map(|&(segment, _)| segment).zip(replaced);
        let versions =
            fetching_ahead(versions, |&(after, before)| before.into_iter().chain([after]).for_each(Segment::prefetch));
        let versions = fetching_ahead(versions, |&(after, before)| {
            before.into_iter().chain([after]).for_each(|segment| segment.prefetch_contents());
        });
        for (segment, before) in versions {
            let mut is_appended = false;
            // Such a tail would be written whole to the log, and would then only push out another like it.
            if is_full && before.is_some_and(|before| self.has_cold_tail(before)) && spill.try_add(shape, segment)? {
                spilled.push(segment);
            } else {
                self.usage.add(segment);
                segment.set_charge(None);
                is_appended = before.map_or(Ok(false), |before| self.log.append_gained_rows(file, before, segment))?;
                if !is_appended {
                    self.log.put(file, trie, segment)?;
                }
            }
            removed.extend(before.filter(|_| !is_appended).map(|before| before.record.load(Relaxed)));
        }
        spill.finish(|groups| file.write_together(groups))?;
        for segment in spilled {
            self.usage.add(segment);
            self.log.put(file, trie, segment)?;
        }
        removed.into_iter().try_for_each(|record| self.log.remove(file, record))
    }
}

fn image_of(segment: &Segment) -> ImageAddress {
    segment.with_contents(|contents| contents.image.as_ref().map(|image| Arc::as_ptr(image).addr()))
}
