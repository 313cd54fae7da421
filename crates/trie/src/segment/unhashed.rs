//! A segment that has been written but not hashed, so that its nodes can be hashed together with those of others.

use super::{
    BaseFacts, Contents, Image, Patch, Segment, SegmentBody, Tail, divide::Divided, filter::Filter,
    image::UnhashedImage, tail::UnhashedTail,
};
use crate::{
    Shape, Storage,
    run::{BASE_PAGE_ROWS, Item, Sealed},
    seals::{Gaps, SealBatch},
    waiting::KeyBytes,
};
use std::sync::Arc;
use troth_model::Malformed;

/// An image that a new segment may keep, with a patch, and the base that is in that image.
pub type OldImage<'a> = Option<(&'a Arc<Image>, &'a [Item<'a>])>;

pub struct UnhashedSegment {
    pub base: UnhashedBase,
    pub facts: BaseFacts,
    pub tail: UnhashedTail,
    pub weight: u32,
    /// At least `prefix_bits` bits of one of its keys.
    pub key: KeyBytes,
    pub prefix_bits: usize,
}

pub enum UnhashedBase {
    /// It has not changed, or it is empty.
    Ready(Option<Arc<Image>>, Option<Patch>),
    Patched(Arc<Image>, Vec<u8>, Gaps),
    New(UnhashedImage, Filter),
}

impl UnhashedSegment {
    pub fn of(shape: &Shape, batch: &mut SealBatch, rows: &Divided, old: OldImage) -> Result<Self, Malformed> {
        let sealed = Sealed::new(batch, &rows.base, BASE_PAGE_ROWS)?;
        let bytes = sealed.length(batch, &rows.base);
        let tail = UnhashedTail::write(batch, sealed.root, &rows.tail)?;
        let base = if rows.base.is_empty() {
            UnhashedBase::Ready(None, None)
        } else if let Some((image, stored)) = old
            && let Some((patch, gaps)) = Patch::write_between(stored, &rows.base, &sealed, batch)
        {
            UnhashedBase::Patched(image.clone(), patch, gaps)
        } else {
            let image = UnhashedImage::write(batch, &sealed, &rows.base, bytes, tail.length());
            UnhashedBase::New(image, Filter::of(shape, &[&rows.base, &rows.tail])?)
        };
        let pages = sealed.pages().len() as u16;
        let facts = BaseFacts { newest_version: rows.newest_in_base, pages, bytes: bytes as u32 };
        let (key, prefix_bits) = rows.prefix(shape)?;
        Ok(Self { base, facts, tail, weight: rows.weight, key, prefix_bits })
    }

    /// Call it after [`SealBatch::hash`].
    pub fn finish(self, storage: &Storage, batch: &SealBatch) -> Segment {
        let seal = batch.seal(self.tail.segment_seal);
        let tail = self.tail.finish(batch);
        let contents = match self.base {
            UnhashedBase::Ready(image, patch) => Contents { image, patch, tail: tail.map_or(Tail::Empty, Tail::Dirty) },
            UnhashedBase::Patched(image, mut patch, gaps) => {
                gaps.fill_in(batch, &mut patch);
                let tail = tail.map_or(Tail::Empty, Tail::Dirty);
                Contents { image: Some(image), patch: Some(Patch(patch.into())), tail }
            }
            UnhashedBase::New(image, filter) => {
                let image = Image::in_memory(storage, image.finish(batch, tail.as_ref()), filter);
                Contents { image: Some(image), patch: None, tail: tail.map_or(Tail::Empty, Tail::Clean) }
            }
        };
        Segment::new(SegmentBody::new(self.weight, self.facts, contents), seal, &self.key, self.prefix_bits)
    }
}
