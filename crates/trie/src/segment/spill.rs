//! Moving tails out of memory without reading or writing their bases.
//!
//! A tail takes a tenth of the room of its base. A few tails share one block, which is free once all of them have gone.

use super::{Contents, Segment, Tail, TailBytes, filter::Filter};
use crate::{
    Shape, Storage, StoreError,
    file::{BLOCK_BYTES, Extent, File, Location},
    lock,
    storage::Access,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};
use troth_model::Malformed;

/// A tail on the disk, apart from its segment's image.
pub struct SpilledTail {
    /// Of the tail's rows alone.
    pub filter: Filter,
    pub place: SpillPlace,
    extent: Mutex<Extent>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct SpillPlace {
    pub location: Location,
    /// The tail's bytes within the extent.
    start: u32,
    end: u32,
}

/// Segments whose tails are about to be spilled together.
#[derive(Default)]
pub struct Spill(Vec<(Segment, TailBytes, Filter)>);

impl SpilledTail {
    pub fn new(extent: Extent, place: SpillPlace, filter: Filter) -> Arc<Self> {
        Arc::new(Self { filter, place, extent: extent.into() })
    }

    pub fn read(&self, file: &File) -> Result<TailBytes, StoreError> {
        let SpillPlace { location, start, end } = self.place;
        Ok(TailBytes(file.read(location)?.get(start as usize..end as usize).ok_or(Malformed("spilled tail"))?.into()))
    }

    /// Must be called before a save points to the tail.
    pub fn keep(&self, file: &File) {
        file.keep(&mut lock(&self.extent));
    }
}

impl Spill {
    /// Adds the segment and returns true, if it has a tail that only memory and the journal hold.
    pub fn try_add(&mut self, shape: &Shape, segment: &Segment) -> Result<bool, Malformed> {
        let Tail::Dirty(tail) = segment.contents().tail else { return Ok(false) };
        let filter = Filter::of_tail(shape, &tail)?;
        self.0.push((segment.clone(), tail, filter));
        Ok(true)
    }

    /// Hands the tails to `write` in groups that fill whole blocks as well as they can, and frees their memory.
    pub fn finish(
        mut self,
        write: impl FnOnce(Vec<Vec<u8>>) -> Result<Vec<Extent>, StoreError>,
    ) -> Result<(), StoreError> {
        self.0.sort_by_key(|(_, tail, _)| tail.0.len());
        let mut waiting = VecDeque::from(self.0);
        let (mut groups, mut bytes) = (Vec::new(), Vec::new());
        while let Some(longest) = waiting.pop_back() {
            let mut room = longest.1.0.len().next_multiple_of(BLOCK_BYTES) - longest.1.0.len();
            let mut group = vec![longest];
            while let Some(fits) = waiting.partition_point(|(_, tail, _)| tail.0.len() <= room).checked_sub(1) {
                room -= waiting[fits].1.0.len();
                group.extend(waiting.remove(fits));
            }
            bytes.push(Vec::from_iter(group.iter().map(|(_, tail, _)| &*tail.0)).concat());
            groups.push(group);
        }

        for (group, extent) in groups.into_iter().zip(write(bytes)?) {
            let mut start = 0;
            for (segment, tail, filter) in group {
                let place = SpillPlace { location: extent.location, start, end: start + tail.0.len() as u32 };
                start = place.end;
                let tail = Tail::Spilled(SpilledTail::new(extent.clone(), place, filter));
                segment.relocate(Contents { tail, ..segment.contents() });
            }
        }
        Ok(())
    }

    /// The same outside a save.
    pub fn finish_early(self, storage: &Storage) -> Result<(), StoreError> {
        self.finish(|groups| groups.into_iter().map(|bytes| storage.write_early(bytes)).collect())
    }
}

impl Segment {
    /// Frees the memory of the tail and the patch of a segment that no save has seen yet.
    pub fn evict_early(&self, access: Access) -> Result<(), StoreError> {
        let mut spill = Spill::default();
        if self.with_contents(|contents| contents.patch.is_none()) && spill.try_add(access.shape, self)? {
            return spill.finish_early(access.storage);
        }
        self.parked_contents(access).map(|contents| self.relocate(contents))
    }
}
