//! A segment as the journal and the pages of an interior hold it.
//!
//! ```text
//! segment = borsh(Fields) bytes(seal) bytes(prefix) bytes(filter) bytes(patch) bytes(the tail, or its filter if spilled)
//! ```

use super::{
    BaseFacts, Contents, Image, Patch, Segment, SegmentBody, SpilledTail, Tail, TailBytes, filter::Filter,
    spill::SpillPlace,
};
use crate::{
    comb::{Spine, SpineFacts},
    file::{Extent, Location, Pointer},
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;
use troth_model::{
    Malformed,
    wire::{self, Reader},
};

#[derive(BorshSerialize, BorshDeserialize)]
struct Fields {
    /// The permanent number of the segment's trie. It is 0 within a page.
    trie: u32,
    prefix_bits: u16,
    weight: u32,
    base: BaseFacts,
    image: Option<Location>,
    tail: TailKind,
    role: Role,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum TailKind {
    Empty,
    Parked,
    Clean,
    Dirty,
    Spilled(SpillPlace),
}

#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum Role {
    Segment = 0,
    Comb { spine: Location, facts: SpineFacts } = 1,
    Page = 2,
    PackedPage = 162,
}

/// The segment's images must have been written.
pub fn encode(trie: u32, segment: &Segment) -> Vec<u8> {
    let location_of = |image: &Arc<Image>| image.location().expect("the image has been written");
    let (label, contents) = (segment.label(), segment.contents());
    let (tail_kind, tail): (_, &[u8]) = match &contents.tail {
        Tail::Empty => (TailKind::Empty, &[]),
        Tail::Parked => (TailKind::Parked, &[]),
        Tail::Spilled(tail) => (TailKind::Spilled(tail.place), &tail.filter.0),
        Tail::Clean(tail) => (TailKind::Clean, &tail.0),
        Tail::Dirty(tail) => (TailKind::Dirty, &tail.0),
    };
    let fields = Fields {
        trie,
        prefix_bits: label.prefix_bits as u16,
        weight: segment.weight,
        base: segment.base,
        image: contents.image.as_ref().map(location_of),
        tail: tail_kind,
        role: match &segment.spine {
            Some(spine) => Role::Comb { spine: location_of(&spine.image), facts: spine.facts },
            None if segment.is_packed_page => Role::PackedPage,
            None if segment.is_page => Role::Page,
            None => Role::Segment,
        },
    };
    let filter = contents.image.as_ref().map_or(&[][..], |image| &image.filter.0);
    let patch = contents.patch.as_ref().map_or(&[][..], |patch| &patch.0);

    let parts = [label.seal, label.prefix, filter, patch, tail];
    let mut bytes = Vec::with_capacity(128 + parts.iter().map(|part| part.len()).sum::<usize>());
    wire::put(&mut bytes, &fields);
    parts.into_iter().for_each(|part| wire::put_bytes(&mut bytes, part));
    bytes
}

/// Returns the number of the segment's trie with the segment. `own` makes it an owner of each extent that it points to.
pub fn decode(bytes: &[u8], own: impl Fn(Pointer) -> Extent) -> Result<(usize, Segment), Malformed> {
    let own_plain = |location| own(Pointer { location, is_list: false });
    let mut reader = Reader(bytes);
    let fields: Fields = reader.get("journal record")?;
    let [seal, prefix, filter, patch, tail] = std::array::from_fn(|_| reader.bytes());
    let tail = match fields.tail {
        TailKind::Empty => Tail::Empty,
        TailKind::Parked => Tail::Parked,
        TailKind::Spilled(place) => {
            Tail::Spilled(SpilledTail::new(own_plain(place.location), place, Filter(tail?.into())))
        }
        TailKind::Clean => Tail::Clean(TailBytes(tail?.into())),
        TailKind::Dirty => Tail::Dirty(TailBytes(tail?.into())),
    };
    let patch = Some(patch?).filter(|patch| !patch.is_empty()).map(|patch| Patch(patch.into()));
    let filter = filter?;
    let is_page = matches!(fields.role, Role::Page | Role::PackedPage);
    let image = fields.image.map(|location| Image::on_disk(own(Pointer { location, is_list: is_page }), filter));
    let mut body = SegmentBody::new(fields.weight, fields.base, Contents { image, patch, tail });
    body.is_page = is_page;
    body.is_packed_page = matches!(fields.role, Role::PackedPage);
    if let Role::Comb { spine, facts } = fields.role {
        body.spine = Some(Arc::new(Spine { image: Image::on_disk(own_plain(spine), &[]), facts }));
    }
    Ok((fields.trie as usize, Segment::new(body, seal?, prefix?, fields.prefix_bits.into())))
}
