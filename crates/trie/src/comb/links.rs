//! A comb with the seals of all its links worked out, ready to be walked or changed.
//!
//! ```text
//! spine = (borsh(SideFields) bytes(prefix) bytes(filter) bytes(seal))*     the lowest side first
//! rows  = bytes(a side's image)*                                           in the same order
//! ```

use super::Comb;
use crate::{
    Shape, StoreError, bits,
    interior::Label,
    segment::{BaseFacts, Bundle, Contents, Image, ImageBytes, Segment, SegmentBody, Tail},
    shape::Children,
    storage::Access,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{ops::Range, sync::Arc};
use troth_model::{
    Malformed,
    wire::{self, Reader},
};

/// This is what the cache holds. It has no node and no image, so it keeps no old version or block of the file alive.
pub struct Links {
    spine: ImageBytes,
    /// The lowest first.
    links: Vec<Link>,
    seals: Vec<u8>,
}

struct Link {
    /// Where its side starts in the spine.
    side_at: u32,
    /// A range of the spine.
    side_seal: Range<u32>,
    /// A range of `seals`.
    seal: Range<u32>,
    bit: u16,
    is_side_on_right: bool,
}

/// The links of one comb, with the means to read its rows.
pub struct OpenComb {
    pub links: Arc<Links>,
    rows: Arc<Bundle>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct SideFields {
    prefix_bits: u16,
    weight: u32,
    base: BaseFacts,
    has_tail: bool,
}

struct Side<'a> {
    fields: SideFields,
    seal: &'a [u8],
    prefix: &'a [u8],
    filter: &'a [u8],
}

/// Appends a side to a spine. `filter` is of all its rows.
pub(super) fn write_side(spine: &mut Vec<u8>, side: &Segment, has_tail: bool, filter: &[u8]) {
    let label = side.label();
    let prefix_bits = label.prefix_bits as u16;
    wire::put(spine, &SideFields { prefix_bits, weight: side.weight, base: side.base, has_tail });
    for part in [label.prefix, filter, label.seal] {
        wire::put_bytes(spine, part);
    }
}

fn read_side<'a>(reader: &mut Reader<'a>) -> Result<Side<'a>, Malformed> {
    Ok(Side { fields: reader.get("spine")?, prefix: reader.bytes()?, filter: reader.bytes()?, seal: reader.bytes()? })
}

impl Links {
    /// Hashes a spine from its hole up.
    pub fn new(shape: &Shape, spine: ImageBytes, hole: Label) -> Result<Self, Malformed> {
        let mut links = Vec::new();
        let mut seals = Vec::with_capacity(spine.0.len());
        seals.extend_from_slice(hole.seal);
        let mut below_at = 0;
        let mut reader = Reader(&spine.0);
        while !reader.0.is_empty() {
            let side_at = (spine.0.len() - reader.0.len()) as u32;
            let side = read_side(&mut reader)?;
            let side_end = (spine.0.len() - reader.0.len()) as u32;

            let bit = bits::fork(side.prefix, hole.prefix);
            let is_side_on_right = bits::is_set(side.prefix, bit);
            let below = &seals[below_at..];
            let children =
                if is_side_on_right { Children::new(below, side.seal) } else { Children::new(side.seal, below) };
            below_at = seals.len();
            shape.seal_branch(&children, &mut seals)?;
            links.push(Link {
                side_at,
                side_seal: side_end - side.seal.len() as u32..side_end,
                seal: below_at as u32..seals.len() as u32,
                bit: bit as u16,
                is_side_on_right,
            });
        }
        if links.is_empty() {
            return Err(Malformed("spine"));
        }
        Ok(Self { spine, links, seals })
    }

    /// The number of the top link.
    pub fn top(&self) -> u16 {
        self.links.len() as u16 - 1
    }

    pub fn seal(&self, link: u16) -> &[u8] {
        let seal = &self.links[usize::from(link)].seal;
        &self.seals[seal.start as usize..seal.end as usize]
    }

    pub fn side_seal(&self, link: u16) -> &[u8] {
        let seal = &self.links[usize::from(link)].side_seal;
        &self.spine.0[seal.start as usize..seal.end as usize]
    }

    /// The bit of the keys that tells the link's side from the rest.
    pub fn bit(&self, link: u16) -> usize {
        self.links[usize::from(link)].bit.into()
    }

    pub fn is_side_on_right(&self, link: u16) -> bool {
        self.links[usize::from(link)].is_side_on_right
    }

    /// The link whose side a descent by the bits of `key` ends at, unless it ends at the hole.
    pub fn descend(&self, key: &[u8]) -> Option<u16> {
        (0..=self.top()).rfind(|&link| bits::is_set(key, self.bit(link)) == self.is_side_on_right(link))
    }

    /// The length of the seals of the links and their sides, in all.
    pub fn seal_bytes(&self) -> u32 {
        self.links.iter().map(|link| (link.seal.len() + link.side_seal.len()) as u32).sum()
    }

    pub fn spine(&self) -> &ImageBytes {
        &self.spine
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.spine.0.capacity() + self.links.capacity() * size_of::<Link>() + self.seals.capacity()
    }
}

impl Comb {
    /// Reads the spine, unless it is cached. The rows are read when one is first needed.
    pub fn open(&self, access: Access) -> Result<OpenComb, StoreError> {
        Ok(self.open_with(access.open_links(self)?)?)
    }

    pub fn open_with(&self, links: Arc<Links>) -> Result<OpenComb, Malformed> {
        let rows = self.stored.contents().image.ok_or(Malformed("comb"))?;
        Ok(OpenComb { links, rows: Bundle::new(rows) })
    }
}

impl OpenComb {
    /// A new node for a link's side. It has never been saved, so if it leaves the comb it gets a record of its own.
    pub fn side(&self, link: u16) -> Result<Segment, Malformed> {
        let side_at = self.links.links[usize::from(link)].side_at;
        let Side { fields, seal, prefix, filter } = read_side(&mut Reader(&self.links.spine.0[side_at as usize..]))?;
        let image = Some(Image::in_bundle(self.rows.clone(), link, filter));
        let tail = if fields.has_tail { Tail::Parked } else { Tail::Empty };
        let body = SegmentBody::new(fields.weight, fields.base, Contents { image, patch: None, tail });
        Ok(Segment::new(body, seal, prefix, fields.prefix_bits.into()))
    }

    /// The memory of the rows, once they have been read.
    pub fn rows_memory_bytes(&self) -> usize {
        self.rows.memory_bytes()
    }
}
