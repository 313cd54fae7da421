//! Changing many segments, whose new nodes are hashed together. The usual change reaches only a segment's tail.

use super::{
    Loaded, Segment, Tail, TailBytes, build,
    divide::{Divided, with_tail},
    tail::UnhashedTail,
    unhashed::{UnhashedBase, UnhashedSegment},
};
use crate::{
    StoreError,
    join::Subtree,
    rule, run,
    seals::SealBatch,
    storage::Access,
    waiting::{KeyBytes, NetChange},
};

/// With so many seals and rows the lanes are full, and many more would not stay in the processor's cache.
const BYTES_MAX: usize = 64 << 10;
const SEGMENTS_MAX: usize = 32;

pub struct SegmentBatch<'a> {
    access: Access<'a>,
    seals: SealBatch<'a>,
    segments: Vec<UnhashedSegment>,
}

/// What a segment has become.
pub enum Changed {
    /// One segment, which [`SegmentBatch::take`] will return.
    InBatch,
    Subtree(Option<Subtree>),
}

#[must_use]
pub enum TailChange {
    Added,
    /// The changes reach the base, or leave the segment empty. If its tail was parked, the segment has been read already.
    NeedsRebuild(Option<Loaded>),
}

impl<'a> SegmentBatch<'a> {
    pub fn new(access: Access<'a>, expected_segments: usize) -> Self {
        let segments = Vec::with_capacity(expected_segments.min(SEGMENTS_MAX));
        Self { access, seals: SealBatch::new(access.shape), segments }
    }

    pub fn change(&mut self, segment: &Segment, changes: &[NetChange]) -> Result<Changed, StoreError> {
        match self.try_change_tail(segment, changes)? {
            TailChange::Added => Ok(Changed::InBatch),
            TailChange::NeedsRebuild(Some(loaded)) => self.rebuild(segment, &loaded, changes),
            TailChange::NeedsRebuild(None) => self.rebuild(segment, &segment.contents().load(self.access)?, changes),
        }
    }

    /// Adds what `segment` becomes after `changes`, if only its tail changes. It reads the image only for a parked tail.
    pub fn try_change_tail(&mut self, segment: &Segment, changes: &[NetChange]) -> Result<TailChange, StoreError> {
        let shape = self.access.shape;
        // The tail could not hold these changes, so a parked one need not be read.
        let removals = changes.iter().filter(|change| change.existed).count();
        let added_weight: u32 = changes.iter().flat_map(|change| &change.row).map(|row| rule::weight(row)).sum();
        if added_weight >= rule::FOLD_WEIGHT
            || (removals == 0 && !rule::is_within_one_fold(segment.weight, segment.weight + added_weight))
        {
            return Ok(TailChange::NeedsRebuild(None));
        }
        for row in changes.iter().flat_map(|change| &change.row) {
            if rule::version(shape.id.era, row)? <= segment.base.newest_version {
                return Ok(TailChange::NeedsRebuild(None));
            }
        }

        let label = segment.label();
        let contents = segment.contents().with_spilled_tail(self.access)?;
        let loaded = matches!(contents.tail, Tail::Parked).then(|| contents.clone().load(self.access)).transpose()?;
        let parked_tail = loaded.as_ref().map_or(Ok(None), |loaded| loaded.tail(shape))?;
        let old_tail = contents.tail.resident().or(parked_tail.as_ref());
        let (base_seal, old_run) = old_tail.map_or(Ok((label.seal, &[][..])), TailBytes::parts)?;
        let old = run::read(old_run)?;
        let new = run::apply(shape, &old, changes.iter().map(NetChange::edit))?;

        let old_rows_kept = new.iter().filter(|item| item.origin.is_some()).count();
        let is_every_removal_in_tail = old.len() - old_rows_kept == removals;
        let weight = segment.weight - run::weight(&old) + run::weight(&new);
        if !is_every_removal_in_tail || !rule::is_within_one_fold(segment.weight, weight) || weight == 0 {
            return Ok(TailChange::NeedsRebuild(loaded));
        }

        let base = (!base_seal.is_empty()).then(|| self.seals.known(base_seal));
        let tail = UnhashedTail::write(&mut self.seals, base, &new)?;
        // Without a base, the image held only the parked tail.
        let base = UnhashedBase::Ready(contents.image.filter(|_| base.is_some()), contents.patch);
        // A removal might allow a longer prefix, but only the base could tell, and a shorter one does no harm.
        let prefix_bits = changes.iter().map(|change| label.agreement(&change.key)).fold(label.prefix_bits, usize::min);
        let key = KeyBytes::from_slice(label.prefix);
        self.segments.push(UnhashedSegment { base, facts: segment.base, tail, weight, key, prefix_bits });
        Ok(TailChange::Added)
    }

    /// Folds the tail, changes the base, or splits the segment.
    fn rebuild(&mut self, segment: &Segment, loaded: &Loaded, changes: &[NetChange]) -> Result<Changed, StoreError> {
        let shape = self.access.shape;
        loaded.contents.image.iter().for_each(|image| self.access.forget_image(image));
        let tail = loaded.tail(shape)?;
        let stored = loaded.stored_base()?;
        let patched = loaded.contents.patch.as_ref().map(|patch| patch.apply(shape, &stored)).transpose()?;
        let base = patched.as_ref().unwrap_or(&stored);
        let rows = match Divided::after(shape, segment, base, tail.as_ref(), changes)? {
            Some(rows) => rows,
            None => {
                let items = with_tail(shape, base, tail.as_ref())?;
                let items = run::apply(shape, &items, changes.iter().map(NetChange::edit))?;
                if items.is_empty() || !run::fits_one_segment(&items) {
                    return build(self.access, &items).map(Changed::Subtree);
                }
                Divided::of(shape, &items)?
            }
        };
        let old_image = loaded.contents.image.as_ref().map(|image| (image, stored.as_slice()));
        self.segments.push(UnhashedSegment::of(shape, &mut self.seals, &rows, old_image)?);
        Ok(Changed::InBatch)
    }

    /// Whether it is time to call [`Self::take`].
    pub fn is_full(&self) -> bool {
        self.segments.len() >= SEGMENTS_MAX || self.seals.bytes() >= BYTES_MAX
    }

    /// Empties the batch, and gives the new segments to `receive` in the order in which they were changed.
    pub fn take(&mut self, receive: impl FnMut(Segment) -> Result<(), StoreError>) -> Result<(), StoreError> {
        self.seals.hash();
        self.segments
            .drain(..)
            .map(|segment| segment.finish(self.access.storage, &self.seals))
            .try_for_each(receive)?;
        self.seals.clear();
        Ok(())
    }
}
