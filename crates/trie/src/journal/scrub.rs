//! Removing erased rows from the file, a little at each save.
//!
//! A row that has left the tries stays in the file for as long as nothing overwrites it. It can be in four places.
//!
//! 1. An image keeps the rows that its patch removes, and the tail that it was written with. So the images of the tables that
//!    have had erasures are read, and those with an erased row are written again.
//! 2. A block of spilled tails lasts until all of them have gone, and does not say what its dead ones are. So every spilled
//!    tail of every trie moves to a new block.
//! 3. The journal's frames keep old tails, patches and seals. So all records are copied forward, and the old frames dropped.
//! 4. Free blocks keep anything. They are zeroed last.
//!
//! A version that is not saved yet may have been made before its segment was rewritten, and bring the old image back. So the first
//! two steps are repeated after a pause, until they find nothing. A pause lasts until all versions from before it have been
//! dropped, since their blocks are not free before. No progress is saved, since a scrub changes only where rows are kept, and can simply begin again.

use super::Journal;
use crate::{
    Root, Shape, Storage, StoreError, bits,
    file::{BLOCK_BYTES, Location},
    interior::{InteriorPage, OpenPage, PagePlace, Pins, Tree},
    run::Item,
    segment::{Contents, Image, ImageBytes, LoadedImage, Segment, Spill, Tail},
    storage::Access,
};
use std::{collections::BTreeSet, sync::Weak};
use troth_model::{
    Malformed,
    wire::{self, Reader},
};

/// One save reads or writes about one part in so many of the server's memory for a scrub, up to a limit.
const MEMORY_PARTS: u64 = 32;
const BYTES_PER_SAVE_MAX: u64 = 32 << 20;

/// Tells the rows that must leave the file.
pub trait ErasedRows: Send + Sync {
    /// Whether the trie can ever have held one.
    fn concern(&self, shape: &Shape) -> bool;

    /// It must be false for each row that the trie still has.
    fn contain(&self, shape: &Shape, row: &[u8]) -> Result<bool, Malformed>;
}

pub struct Scrub {
    erased: Box<dyn ErasedRows>,
    pause_saves: u32,
    /// How many saves are left of the present pause.
    waits: u32,
    /// The generation from before the present pause, whose saves are counted only once that has gone.
    earlier: Weak<()>,
    phase: Phase,
    /// The blocks of spilled tails that the first pass has met. Any other was written after the erasures.
    old_spills: BTreeSet<Location>,
    is_first_pass: bool,
    has_rewritten: bool,
    /// What the present save has read and written.
    bytes: u64,
    bytes_max: u64,
}

enum Phase {
    /// The pass goes on at the node with this prefix, of so many bits.
    Segments {
        trie: usize,
        from: (Vec<u8>, usize),
    },
    /// The records before this one are to be copied forward.
    Log {
        first_kept: u64,
    },
    Cache,
    FreeSpace {
        from: u64,
    },
}

impl Phase {
    fn first() -> Self {
        Self::Segments { trie: 0, from: Default::default() }
    }
}

impl Journal {
    /// Has the next saves remove the `erased` rows from the file. The last save must have been without them.
    /// A pause takes `pause_saves` beyond the life of earlier versions. With 0 there is none, and only the saved version may be in use.
    pub fn begin_scrub(&mut self, erased: Box<dyn ErasedRows>, pause_saves: u32) {
        self.scrub = Some(Scrub {
            erased,
            pause_saves,
            waits: 0,
            earlier: Weak::new(),
            phase: Phase::first(),
            old_spills: BTreeSet::new(),
            is_first_pass: true,
            has_rewritten: false,
            bytes: 0,
            bytes_max: (self.storage.budget.server_bytes / MEMORY_PARTS).min(BYTES_PER_SAVE_MAX),
        });
    }

    /// Once this is false, what the scrub has done is durable.
    pub fn is_scrubbing(&self) -> bool {
        self.scrub.is_some()
    }

    pub(super) fn scrub_some(&mut self, shapes: &[Shape]) -> Result<(), StoreError> {
        let Some(mut scrub) = self.scrub.take() else { return Ok(()) };
        scrub.bytes = 0;
        match std::mem::replace(&mut scrub.phase, Phase::Cache) {
            phase if scrub.earlier.strong_count() > 0 => scrub.phase = phase,
            phase if scrub.waits > 0 => (scrub.phase, scrub.waits) = (phase, scrub.waits - 1),
            Phase::Segments { trie, from } => scrub.phase = self.scrub_tries(&mut scrub, shapes, trie, from)?,
            Phase::Log { first_kept } if self.copy_forward(shapes, first_kept, scrub.bytes_max)? => {
                scrub.pause(&self.storage);
            }
            phase @ Phase::Log { .. } => scrub.phase = phase,
            Phase::Cache => {
                self.storage.forget_interior_pages();
                scrub.phase = Phase::FreeSpace { from: 0 };
            }
            phase @ Phase::FreeSpace { from: 0 } if self.storage.file.has_lists_to_free() => scrub.phase = phase,
            Phase::FreeSpace { from } => match self.storage.zero_free_space(from, scrub.bytes_max)? {
                Some(from) => scrub.phase = Phase::FreeSpace { from },
                None => return Ok(()),
            },
        }
        self.scrub = Some(scrub);
        Ok(())
    }

    /// Goes on with a pass over the segments, and returns what the next save is to do.
    fn scrub_tries(
        &mut self,
        scrub: &mut Scrub,
        shapes: &[Shape],
        first_trie: usize,
        mut from: (Vec<u8>, usize),
    ) -> Result<Phase, StoreError> {
        for (trie, shape) in shapes.iter().enumerate().skip(first_trie) {
            if let Some(from) = self.scrub_trie(scrub, trie, shape, std::mem::take(&mut from))? {
                return Ok(Phase::Segments { trie, from });
            }
        }
        scrub.is_first_pass = false;
        if std::mem::take(&mut scrub.has_rewritten) {
            scrub.pause(&self.storage);
            return Ok(Phase::first());
        }
        Ok(Phase::Log { first_kept: self.log.next_record() })
    }

    /// Returns where to go on, if the save has done enough before the end of the trie.
    fn scrub_trie(
        &mut self,
        scrub: &mut Scrub,
        trie: usize,
        shape: &Shape,
        (from, from_bits): (Vec<u8>, usize),
    ) -> Result<Option<(Vec<u8>, usize)>, StoreError> {
        let storage = self.storage.clone();
        let access = Access { shape, storage: &storage };
        let (mut ahead, mut rest) = (Vec::from_iter(self.saved[trie].0.clone()), None);
        let (mut spill, mut moved, mut has_begun) = (Spill::default(), Vec::new(), false);
        while let Some(tree) = ahead.pop() {
            let label = tree.label();
            let fork = bits::fork(label.prefix, &from);
            let is_apart = fork < label.prefix_bits.min(from_bits);
            if is_apart && bits::is_set(&from, fork) {
                continue;
            } else if has_begun && scrub.bytes >= scrub.bytes_max && (is_apart || label.prefix_bits > from_bits) {
                rest = Some((label.prefix.to_vec(), label.prefix_bits));
                break;
            }
            if let Tree::Page(page) = &tree {
                match page.place() {
                    PagePlace::Memory(top) => ahead.push(top),
                    PagePlace::Disk(old) => {
                        has_begun = true;
                        if let Some(new) = scrub.page(access, page, &old)? {
                            self.forget_record(&old)?;
                            moved.push(new);
                        }
                    }
                }
            } else if let Some(segment) = tree.stored() {
                has_begun = true;
                if let Some(contents) = scrub.segment(access, segment)? {
                    self.forget_record(segment)?;
                    let was_spilled = segment.with_contents(|old| old.tail.spilled().is_some());
                    segment.relocate(contents);
                    if was_spilled {
                        spill.try_add(shape, segment)?;
                    }
                    moved.push(segment.clone());
                }
            }
            ahead.extend(tree.children().iter().rev().cloned());
        }
        spill.finish(|groups| storage.file.write_together(groups))?;
        for segment in moved {
            self.usage.add(&segment);
            self.log.put(&storage.file, trie as u32, &segment)?;
        }
        Ok(rest)
    }

    fn forget_record(&mut self, segment: &Segment) -> Result<(), StoreError> {
        self.usage.subtract(segment);
        self.log.remove(&self.storage.file, segment.record.load(std::sync::atomic::Ordering::Relaxed))
    }
}

impl Scrub {
    fn pause(&mut self, storage: &Storage) {
        if self.pause_saves > 0 {
            self.waits = self.pause_saves;
            self.earlier = storage.end_generation();
        }
    }

    /// Writes a page that is on the disk again if anything below it must move, and then returns what stands for it.
    fn page(&mut self, access: Access, page: &InteriorPage, stored: &Segment) -> Result<Option<Segment>, StoreError> {
        let location = stored.image_location().ok_or(Malformed("page of an interior"))?;
        self.bytes += location.padded_bytes();
        // Nobody else has this copy, so its nodes can change before they are saved.
        let (top, pins, mut has_changed) = (OpenPage::read(access, location)?.top, Pins::default(), false);
        for tree in Root(Some(top.clone())).nodes(&pins) {
            if let (Tree::Page(inner), Some(stored)) = (tree, pins.stored(tree)) {
                has_changed |= self.page(access, inner, stored)?.is_some();
            } else if let Some(segment) = tree.stored()
                && let Some(contents) = self.segment(access, segment)?
            {
                segment.relocate(contents);
                has_changed = true;
            }
        }
        has_changed.then(|| page.write_as(access, &Root(Some(top)))).transpose()
    }

    /// Returns a new place for the segment's rows, if its present one holds or may hold an erased row.
    fn segment(&mut self, access: Access, segment: &Segment) -> Result<Option<Contents>, StoreError> {
        let contents = segment.contents();
        let moved = if let Some(contents) = self.without_erased_rows(access, segment, &contents)? {
            contents
        } else if let Some(location) = contents.tail.spilled().map(|tail| tail.place.location)
            && (self.is_first_pass || self.old_spills.contains(&location))
        {
            self.old_spills.insert(location);
            self.bytes += location.padded_bytes();
            contents.with_spilled_tail(access)?
        } else {
            return Ok(None);
        };
        self.has_rewritten = true;
        Ok(Some(moved))
    }

    fn without_erased_rows(
        &mut self,
        access: Access,
        segment: &Segment,
        contents: &Contents,
    ) -> Result<Option<Contents>, StoreError> {
        let is_exact = contents.patch.is_none() && matches!(contents.tail, Tail::Parked | Tail::Clean(_));
        let Some(image) = contents.image.as_ref().filter(|_| !is_exact && self.erased.concern(access.shape)) else {
            return Ok(None);
        };
        let loaded = image.load(&access.storage.file)?;
        self.bytes += u64::from(segment.base.bytes).max(BLOCK_BYTES as u64);
        // A base without a patch has only rows that the trie still has, so it need not be decoded.
        if contents.patch.is_none()
            && let Some(packed) = loaded.columns()
            && !self.is_among(access.shape, &packed.tail_rows()?.unwrap_or_default().1.items())?
        {
            return Ok(None);
        }
        let bytes = loaded.into_bytes(access.shape)?;
        let rewritten = |bytes: Vec<u8>| {
            let image = Image::in_memory(access.storage, ImageBytes(bytes.into()), image.filter.clone());
            Some(Contents { image: Some(image), ..contents.clone() })
        };
        if segment.spine.is_some() {
            // A comb's sides have no patches, so all that is dead in them is a tail that has become empty.
            let (mut sides, mut kept) = (Reader(&bytes.0), Vec::new());
            while !sides.0.is_empty() {
                let side = sides.bytes()?;
                wire::put_bytes(&mut kept, if self.is_in(access.shape, side)? { base_of(side)? } else { side });
            }
            return Ok(if kept == *bytes.0 { None } else { rewritten(kept) });
        }
        if !self.is_in(access.shape, &bytes.0)? {
            Ok(None)
        } else if contents.patch.is_none() && matches!(contents.tail, Tail::Empty) {
            Ok(rewritten(base_of(&bytes.0)?.to_vec()))
        } else {
            segment.parked_contents(access).map(Some)
        }
    }

    /// Whether an `image` has an erased row, in its base or in its tail.
    fn is_in(&self, shape: &Shape, image: &[u8]) -> Result<bool, Malformed> {
        let image = LoadedImage::Shared(ImageBytes(image.to_vec().into()));
        let tail = image.tail(shape)?;
        let tail_items = if tail.0.is_empty() { Default::default() } else { tail.read()?.1 };
        Ok(self.is_among(shape, &image.base()?)? || self.is_among(shape, &tail_items)?)
    }

    fn is_among(&self, shape: &Shape, items: &[Item]) -> Result<bool, Malformed> {
        for item in items {
            if self.erased.contain(shape, item.row)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// An image without its tail.
fn base_of(image: &[u8]) -> Result<&[u8], Malformed> {
    let mut reader = Reader(image);
    reader.bytes()?;
    Ok(&image[..image.len() - reader.0.len()])
}
