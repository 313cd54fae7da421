//! Packing the images of cold segments, a few at each save.
//!
//! Two sweeps go round the tries in key order, one over the archives and one over the rest. Each save takes them a bounded
//! way further, the archives' first. A sweep packs the segments that have not changed for a while, in memory or below a
//! page that is on the disk. Such a page is written again, and says once nothing below it is left to pack.
//!
//! A new image replaces the old one in the same save, so a crash finds one or the other. Recoding is never needed: it leaves
//! a damaged image for a reader or a repair to find, and waits for a later save if the disk is full.

use super::Journal;
use crate::{
    Root, Shape, StoreError,
    interior::{InteriorPage, PagePlace, Pins, Tree},
    segment::{Contents, Packed, Segment},
    storage::Access,
    with_stack,
};
use std::sync::atomic::Ordering::Relaxed;

/// For how many saves a segment must have been idle, in an archive and elsewhere. The second is nearly an hour, since under
/// random keys a segment of a large table waits minutes for its next row.
const IDLE_SAVES: [u32; 2] = [64, 1024];
/// The bytes of unpacked images that one save may recode.
const BYTES_PER_SAVE: u64 = 4 << 20;
/// The nodes in memory that each sweep may visit in one save.
const NODES_PER_SAVE: usize = 16 << 10;
/// Reading and writing a page counts as this many bytes.
const PAGE_BYTES: u64 = 16 << 10;
/// Free space goes back to the file system each time that recoding has freed one part in so many of the file.
const RELEASED_SHARE: u64 = 64;

#[derive(Default)]
pub struct Recoding {
    /// Of the archives, and of the other tries.
    sweeps: [Sweep; 2],
    idle_saves: Option<u32>,
    /// What the images that were replaced since the last release began have taken.
    replaced_bytes: u64,
    /// Where in the file a release of free space has got to.
    release_from: Option<u64>,
}

/// The next node that a sweep will visit.
#[derive(Default)]
struct Sweep {
    trie: usize,
    prefix: Box<[u8]>,
}

/// The recoding of one save.
struct Work {
    bytes_left: u64,
    replaced_bytes: u64,
}

impl Journal {
    /// Packs each segment once it has been idle for so many saves, in place of the usual waits.
    pub fn pack_after(&mut self, idle_saves: u32) {
        self.recoding.idle_saves = Some(idle_saves);
    }

    pub(super) fn recode(&mut self, shapes: &[Shape]) -> Result<(), StoreError> {
        let mut work = Work { bytes_left: BYTES_PER_SAVE, replaced_bytes: 0 };
        for (number, usual) in IDLE_SAVES.into_iter().enumerate() {
            let idle_saves = self.recoding.idle_saves.unwrap_or(usual);
            // A start does not know how long each node had been idle.
            if self.saves_since_start < idle_saves {
                continue;
            }
            let mut sweep = std::mem::take(&mut self.recoding.sweeps[number]);
            let mut nodes_left = NODES_PER_SAVE;
            while let Some(shape) = shapes.get(sweep.trie).filter(|_| nodes_left > 0 && work.bytes_left > 0) {
                let is_swept = shape.rules.packs_images && shape.is_archive() == (number == 0);
                let next = is_swept.then(|| self.sweep_trie(shape, &sweep, idle_saves, &mut nodes_left, &mut work));
                sweep = match next.transpose()?.flatten() {
                    Some(prefix) => Sweep { prefix, ..sweep },
                    None => Sweep { trie: sweep.trie + 1, ..Sweep::default() },
                };
            }
            if sweep.trie < shapes.len() {
                self.recoding.sweeps[number] = sweep;
            }
        }
        self.recoding.replaced_bytes += work.replaced_bytes;
        Ok(())
    }

    /// Call it once a save has become durable, and has freed what it could.
    pub(super) fn release_free_space(&mut self) {
        let (recoding, file) = (&mut self.recoding, &self.storage.file);
        if recoding.release_from.is_none() && recoding.replaced_bytes > file.used_bytes() / RELEASED_SHARE {
            recoding.replaced_bytes = 0;
            // The old images may be held until the next save.
            recoding.release_from = Some(0);
        } else {
            recoding.release_from = recoding.release_from.and_then(|from| file.release_free_space(from));
        }
    }

    /// Returns the prefix of the next node, unless it has reached the trie's end.
    fn sweep_trie(
        &mut self,
        shape: &Shape,
        Sweep { trie, prefix }: &Sweep,
        idle_saves: u32,
        nodes_left: &mut usize,
        work: &mut Work,
    ) -> Result<Option<Box<[u8]>>, StoreError> {
        let (root, storage, pins) = (self.saved[*trie].clone(), self.storage.clone(), Pins::default());
        let access = Access { shape, storage: &storage };
        let mut ahead = Vec::from_iter(&root.0);
        let mut cold = Vec::new();
        while let Some(tree) = ahead.pop_if(|_| *nodes_left > 0 && work.bytes_left > 0) {
            let label = tree.label();
            // The way to where the sweep stopped costs nothing, so that it gets further however long that is.
            if label.prefix >= &**prefix {
                *nodes_left -= 1;
            } else if !label.covers(prefix) {
                continue;
            }
            ahead.extend(pins.resident_children(tree).iter().rev().inspect(|child| child.prefetch()));
            let is_idle = (self.sequence as u32).wrapping_sub(label.saved_in()) >= idle_saves;
            match (tree, pins.stored(tree).filter(|stored| is_idle && stored.may_hold_packable())) {
                (_, None) => {}
                (Tree::Page(page), Some(old)) => {
                    if let Some(new) = work.recode_page(access, page, old)? {
                        self.usage.subtract(old);
                        self.record_again(*trie, old.record.load(Relaxed), &new)?;
                    }
                }
                (_, Some(segment)) => cold.push(work.admit(access, segment)),
            }
        }
        for (segment, contents) in work.pack(access, &cold)? {
            self.usage.subtract(&segment);
            segment.relocate(contents);
            self.record_again(*trie, segment.record.load(Relaxed), &segment)?;
        }
        Ok(ahead.last().map(|next| next.label().prefix.into()))
    }

    fn record_again(&mut self, trie: usize, old_record: u64, segment: &Segment) -> Result<(), StoreError> {
        self.usage.add(segment);
        self.log.remove(&self.storage.file, old_record)?;
        self.log.put(&self.storage.file, trie as u32, segment)
    }
}

impl Work {
    /// Pays for a segment that will be packed, and starts to read it.
    fn admit<'s>(&mut self, access: Access, segment: &'s Segment) -> &'s Segment {
        self.bytes_left = self.bytes_left.saturating_sub(u64::from(segment.base.bytes).max(PAGE_BYTES / 4));
        segment.pointers().for_each(|pointer| access.storage.file.prefetch(pointer.location));
        segment
    }

    /// Writes packed images, and returns the new contents of the segments that have got one.
    fn pack(&mut self, access: Access, segments: &[&Segment]) -> Result<Vec<(Segment, Contents)>, StoreError> {
        let mut packed = Vec::new();
        for segment in segments {
            packed.extend(self.unless_hindered(Packed::of(access, segment))?.flatten());
        }
        let written = self.unless_hindered(Packed::write_all(access.storage, packed))?.unwrap_or_default();
        for old in written.iter().filter_map(|(segment, _)| segment.image_location()) {
            access.storage.file.evict(old);
            self.replaced_bytes += old.padded_bytes();
        }
        Ok(written)
    }

    /// Packs what it can below a page that is on the disk as `old`. If it writes the page again, it returns what stands for it now.
    fn recode_page(
        &mut self,
        access: Access,
        page: &InteriorPage,
        old: &Segment,
    ) -> Result<Option<Segment>, StoreError> {
        let Some(top) = self.unless_hindered(access.take_interior_page(old))? else { return Ok(None) };
        let (top, pins) = (Root(Some(top)), Pins::default());
        let mut has_changed = false;
        let mut cold = Vec::new();
        for tree in top.nodes(&Pins::default()) {
            match tree {
                _ if self.bytes_left == 0 => break,
                Tree::Page(lower) => {
                    if let PagePlace::Disk(stored) = lower.place()
                        && stored.may_hold_packable()
                    {
                        has_changed |= with_stack(|| self.recode_page(access, lower, &stored))?.is_some();
                    }
                }
                Tree::Segment(segment) if segment.is_packable() => cold.push(self.admit(access, segment).clone()),
                _ => {}
            }
        }
        for (segment, contents) in self.pack(access, &Vec::from_iter(&cold))? {
            segment.relocate(contents);
            has_changed = true;
        }
        self.bytes_left = self.bytes_left.saturating_sub(PAGE_BYTES);
        let is_worth_writing = has_changed || !top.segments(&pins).any(|segment| segment.may_hold_packable());
        if is_worth_writing { self.unless_hindered(page.write_as(access, &top)) } else { Ok(None) }
    }

    /// Turns damage and a full disk into `None`. A full disk also ends this save's recoding.
    fn unless_hindered<T>(&mut self, outcome: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
        match outcome {
            Err(StoreError::Damaged(_)) => Ok(None),
            Err(StoreError::Full(_)) => {
                self.bytes_left = 0;
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }
}
