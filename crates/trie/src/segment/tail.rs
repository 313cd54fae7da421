//! A segment's newest rows, and the usual case of a write: a change to the tail that leaves the base alone.
//!
//! ```text
//! tail = bytes(the base's seal) run
//! ```

use super::{Contents, Segment, SegmentBody};
use crate::{
    Shape, StoreError, rule,
    run::{self, Item, TAIL_PAGE_ROWS},
    shape::Children,
    storage::Access,
    waiting::NetChange,
};
use std::sync::Arc;
use troth_model::{
    Malformed,
    wire::{self, Reader},
};

#[derive(Clone)]
pub enum Tail {
    /// The segment is its base.
    Empty,
    /// The tail is the one in the image, and takes no memory.
    Parked,
    /// The tail is in memory, and the image has the same one.
    Clean(TailBytes),
    /// The tail is in memory, and only the journal has it on disk.
    Dirty(TailBytes),
}

/// A tail carries the seal of its base, so that the segment's seal can be worked out without reading the base.
#[derive(Clone)]
pub struct TailBytes(pub Arc<[u8]>);

impl Tail {
    pub fn resident(&self) -> Option<&TailBytes> {
        match self {
            Self::Empty | Self::Parked => None,
            Self::Clean(tail) | Self::Dirty(tail) => Some(tail),
        }
    }
}

impl TailBytes {
    /// Returns the tail, unless it has no rows, and the seal of the whole segment.
    pub fn write(shape: &Shape, base_seal: &[u8], items: &[Item]) -> Result<(Option<Self>, Vec<u8>), Malformed> {
        if items.is_empty() {
            return Ok((None, base_seal.to_vec()));
        }
        let mut bytes = Vec::with_capacity(4096);
        wire::put_bytes(&mut bytes, base_seal);
        let mut seal = run::write(shape, items, TAIL_PAGE_ROWS, &mut bytes)?.seal;
        if !base_seal.is_empty() {
            let children = Children::new(base_seal, &seal);
            seal.clear();
            shape.seal_branch(&children, &mut seal)?;
        }
        Ok((Some(Self(bytes.into())), seal))
    }

    /// The base's seal, which is empty if the base is, and the tail's rows.
    pub fn read(&self) -> Result<(&[u8], Vec<Item<'_>>), Malformed> {
        let mut reader = Reader(&self.0);
        Ok((reader.bytes()?, run::read(reader.0)?))
    }
}

impl Segment {
    /// The segment after `changes`, or `None` if they reach its base or leave it empty. It reads only a parked tail.
    pub fn change_tail(&self, access: Access, changes: &[NetChange]) -> Result<Option<Self>, StoreError> {
        let shape = access.shape;
        // The tail could not hold these changes, so a parked one need not be read.
        let removals = changes.iter().filter(|change| change.existed).count();
        let added_weight: u32 = changes.iter().flat_map(|change| &change.row).map(|row| rule::weight(row)).sum();
        if added_weight >= rule::FOLD_WEIGHT
            || (removals == 0 && !rule::is_within_one_fold(self.weight, self.weight + added_weight))
        {
            return Ok(None);
        }
        for row in changes.iter().flat_map(|change| &change.row) {
            if rule::version(shape.id.era, row)? <= self.base.newest_version {
                return Ok(None);
            }
        }

        let label = self.label();
        let contents = self.contents();
        let old_tail = match &contents.tail {
            Tail::Parked => contents.clone().load(access)?.tail()?,
            tail => tail.resident().cloned(),
        };
        let (base_seal, old) = old_tail.as_ref().map_or(Ok((label.seal, Vec::new())), TailBytes::read)?;
        let new = run::apply(shape, &old, changes.iter().map(NetChange::edit))?;

        let old_rows_kept = new.iter().filter(|item| item.origin.is_some()).count();
        let is_every_removal_in_tail = old.len() - old_rows_kept == removals;
        let weight = self.weight - run::weight(&old) + run::weight(&new);
        if !is_every_removal_in_tail || !rule::is_within_one_fold(self.weight, weight) || weight == 0 {
            return Ok(None);
        }

        let (tail, seal) = TailBytes::write(shape, base_seal, &new)?;
        // Without a base, the image held only the parked tail.
        let image = contents.image.clone().filter(|_| !base_seal.is_empty());
        let contents = Contents { image, tail: tail.map_or(Tail::Empty, Tail::Dirty), ..contents };
        // A removal might allow a longer prefix, but only the base could tell, and a shorter one does no harm.
        let prefix_bits = changes.iter().map(|change| label.agreement(&change.key)).fold(label.prefix_bits, usize::min);
        Ok(Some(Self::new(SegmentBody::new(weight, self.base, contents), seal, label.prefix, prefix_bits)))
    }
}
