//! Who owns the extents, and so when their blocks become free.
//!
//! An owner is an [`Extent`] in memory, or a *list*: an extent that starts with pointers to others. A list gives up its
//! shares when it is freed itself. Nearly every extent has one owner, so only the further owners are counted.

use super::Location;
use crate::lock;
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use std::{
    collections::hash_map::Entry,
    sync::{Arc, Mutex},
};

/// One share in the ownership of an extent. Its blocks are not reused while this exists.
pub struct Extent {
    pub location: Location,
    pub(super) is_list: bool,
    /// Whether a save may point to the extent through this owner.
    pub(super) is_kept: bool,
    pub(super) owners: Arc<Mutex<Owners>>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Pointer {
    pub location: Location,
    pub is_list: bool,
}

#[derive(Default)]
pub struct Owners {
    /// How many owners an extent has beyond its first, by its offset.
    further: HashMap<u64, u32>,
    /// The owners that were dropped since the last save. The state on disk may need their extents, so they still count.
    pub dropped: Vec<Pointer>,
    /// Last owners that no save ever relied on, whose blocks are free at once.
    pub discarded: Vec<Location>,
    /// The same for lists, which must be read first.
    pub discarded_lists: Vec<Location>,
}

impl Owners {
    /// The extent must have an owner already.
    pub fn add(&mut self, location: Location) {
        *self.further.entry(location.offset()).or_default() += 1;
    }

    /// Takes an owner away, and discards the extent if that was its last.
    pub fn remove(&mut self, pointer: Pointer) {
        match self.further.entry(pointer.location.offset()) {
            Entry::Vacant(_) if pointer.is_list => self.discarded_lists.push(pointer.location),
            Entry::Vacant(_) => self.discarded.push(pointer.location),
            Entry::Occupied(further) if *further.get() == 1 => drop(further.remove()),
            Entry::Occupied(mut further) => *further.get_mut() -= 1,
        }
    }
}

impl Clone for Extent {
    fn clone(&self) -> Self {
        lock(&self.owners).add(self.location);
        Self { owners: self.owners.clone(), ..*self }
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        let pointer = Pointer { location: self.location, is_list: self.is_list };
        let mut owners = lock(&self.owners);
        if self.is_kept { owners.dropped.push(pointer) } else { owners.remove(pointer) }
    }
}
