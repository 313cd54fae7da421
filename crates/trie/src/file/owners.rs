//! Who owns the extents, and so when their blocks become free.
//!
//! Nearly every extent has one owner, so only the further owners are counted.

use super::Location;
use crate::lock;
use foldhash::HashMap;
use std::{
    collections::hash_map::Entry,
    sync::{Arc, Mutex},
};

/// One share in the ownership of an extent. Its blocks are not reused while this exists.
pub struct Extent {
    pub location: Location,
    /// Whether a save may point to the extent through this owner.
    pub(super) is_kept: bool,
    pub(super) owners: Arc<Mutex<Owners>>,
}

#[derive(Default)]
pub struct Owners {
    /// How many owners an extent has beyond its first, by its first block.
    further: HashMap<u32, u32>,
    /// The owners that were dropped since the last save. The state on disk may need their extents, so they still count.
    pub dropped: Vec<Location>,
    /// Last owners that no save ever relied on, whose blocks are free at once.
    pub discarded: Vec<Location>,
}

impl Owners {
    /// The extent must have an owner already.
    pub fn add(&mut self, location: Location) {
        *self.further.entry(location.first_block).or_default() += 1;
    }

    /// Returns true if that was the last owner.
    pub fn remove(&mut self, location: Location) -> bool {
        let Entry::Occupied(mut further) = self.further.entry(location.first_block) else { return true };
        *further.get_mut() -= 1;
        if *further.get() == 0 {
            further.remove();
        }
        false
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
        let mut owners = lock(&self.owners);
        if self.is_kept {
            owners.dropped.push(self.location);
        } else if owners.remove(self.location) {
            owners.discarded.push(self.location);
        }
    }
}
