//! The usual case of a write: a change to a segment's tail that leaves its base alone. Many are hashed together.

use super::{Contents, Image, Loaded, Patch, Segment, SegmentBody, Tail, TailBytes, tail::UnhashedTail};
use crate::{StoreError, rule, run, seals::SealBatch, storage::Access, waiting::NetChange};
use std::sync::Arc;

pub struct TailBatch<'a> {
    access: Access<'a>,
    seals: SealBatch<'a>,
    segments: Vec<NextSegment<'a>>,
}

/// The next version of a segment, until it has its hash.
struct NextSegment<'a> {
    old: &'a Segment,
    image: Option<Arc<Image>>,
    patch: Option<Patch>,
    tail: UnhashedTail,
    weight: u32,
    prefix_bits: usize,
}

#[must_use]
pub enum TailChange {
    Added,
    /// The changes reach the base, or leave the segment empty. If its tail was parked, the segment has been read already.
    NeedsRebuild(Option<Loaded>),
}

impl<'a> TailBatch<'a> {
    pub fn new(access: Access<'a>, expected_segments: usize) -> Self {
        Self { access, seals: SealBatch::new(access.shape), segments: Vec::with_capacity(expected_segments) }
    }

    /// Adds what `segment` becomes after `changes`, if only its tail changes. It reads the image only for a parked tail.
    pub fn try_add(&mut self, segment: &'a Segment, changes: &[NetChange]) -> Result<TailChange, StoreError> {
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
        let parked_tail = loaded.as_ref().map_or(Ok(None), Loaded::tail)?;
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

        let tail = UnhashedTail::write(&mut self.seals, base_seal, &new)?;
        // Without a base, the image held only the parked tail.
        let image = contents.image.filter(|_| !base_seal.is_empty());
        // A removal might allow a longer prefix, but only the base could tell, and a shorter one does no harm.
        let prefix_bits = changes.iter().map(|change| label.agreement(&change.key)).fold(label.prefix_bits, usize::min);
        self.segments.push(NextSegment { old: segment, image, patch: contents.patch, tail, weight, prefix_bits });
        Ok(TailChange::Added)
    }

    /// The new segments, in the order in which they were added.
    pub fn finish(self) -> impl Iterator<Item = Segment> {
        let Self { mut seals, segments, .. } = self;
        seals.hash();
        segments.into_iter().map(move |NextSegment { old, image, patch, tail, weight, prefix_bits }| {
            let seal = seals.seal(tail.segment_seal);
            let tail = tail.finish(&seals).map_or(Tail::Empty, Tail::Dirty);
            let body = SegmentBody::new(weight, old.base, Contents { image, patch, tail });
            Segment::new(body, seal, old.label().prefix, prefix_bits)
        })
    }
}
