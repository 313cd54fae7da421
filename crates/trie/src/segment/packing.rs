//! Giving cold segments [packed images](crate::columnar), which lie side by side in the file.

use super::{Contents, Image, Segment, SegmentBody, Tail};
use crate::{
    Storage, StoreError, columnar,
    file::{Location, PACKED_BYTES_MAX},
    storage::Access,
};

/// A segment with the packed image of all its rows, which has not been written yet.
pub struct Packed {
    segment: Segment,
    bytes: Vec<u8>,
    filter: Box<[u8]>,
    tail: Tail,
}

impl SegmentBody {
    /// Whether the segment has an image that is not packed, or a patch. A tail alone does not repay a new image, and a
    /// comb's images are never packed.
    pub fn is_packable(&self) -> bool {
        let is_packed = self.image_location().is_some_and(Location::is_packed);
        self.spine.is_none()
            && !self.is_page
            && self.base.bytes as usize <= PACKED_BYTES_MAX / 2
            && self.with_contents(|contents| contents.image.is_some() && (!is_packed || contents.patch.is_some()))
    }

    /// Whether the segment is packable, or stands for a page that may have a packable one below it.
    pub fn may_hold_packable(&self) -> bool {
        if self.is_page { !self.is_packed_page } else { self.is_packable() }
    }
}

impl Packed {
    /// Returns `None` if the image would be too long.
    pub fn of(access: Access, segment: &Segment) -> Result<Option<Self>, StoreError> {
        let Contents { image: Some(image), tail, .. } = segment.parked_contents(access)? else { return Ok(None) };
        let bytes =
            columnar::pack(access.shape, &image.read(access)?.0).filter(|bytes| bytes.len() <= PACKED_BYTES_MAX);
        Ok(bytes.map(|bytes| Self { segment: segment.clone(), bytes, filter: image.filter.0.clone(), tail }))
    }

    /// Writes the images, and returns the contents to which each segment may then be relocated. Like any that is written
    /// early, an image is freed at once if it is dropped before a save has pointed to it.
    pub fn write_all(storage: &Storage, all: Vec<Self>) -> Result<Vec<(Segment, Contents)>, StoreError> {
        let extents = storage.write_packed(&Vec::from_iter(all.iter().map(|packed| &packed.bytes[..])))?;
        let written = all.into_iter().zip(extents).map(|(Self { segment, filter, tail, .. }, extent)| {
            (segment, Contents { image: Some(Image::on_disk(extent, &filter)), patch: None, tail })
        });
        Ok(written.collect())
    }
}
