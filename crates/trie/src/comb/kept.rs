//! The combs that a draft's look-ups have paid to open.
//!
//! A writer can take turns among more combs than the cache holds, so a comb is free to open again only while it is kept
//! here. A writer can also put a comb around another member's parent row, so that must not be paid for by every child row.

use super::{Comb, Links};
use crate::{StoreError, interior::NodeId, storage::Access};
use foldhash::HashMap;
use std::sync::Arc;

/// About a hundred of the longest combs that integer keys can make.
const SEAL_BYTES_MAX: u32 = 1 << 20;

/// Which combs are kept follows from the rows and the look-ups alone, so execution can charge by it.
#[derive(Default)]
pub struct KeptCombs {
    /// A comb has no links here until a look-up needs them.
    links: HashMap<NodeId, Option<Arc<Links>>>,
    seal_bytes: u32,
}

impl KeptCombs {
    /// Returns true unless the comb was kept already. If there is no room, all the others are released.
    pub fn keep(&mut self, comb: &Comb) -> bool {
        if self.links.contains_key(&comb.label().id()) {
            return false;
        }
        let seal_bytes = comb.spine().facts.seal_bytes;
        if self.seal_bytes + seal_bytes > SEAL_BYTES_MAX {
            *self = Self::default();
        }
        self.seal_bytes += seal_bytes;
        self.links.insert(comb.label().id(), None);
        true
    }

    pub fn links(&mut self, access: Access, comb: &Comb) -> Result<Arc<Links>, StoreError> {
        match self.links.get_mut(&comb.label().id()) {
            Some(Some(links)) => Ok(links.clone()),
            Some(unopened) => Ok(unopened.insert(access.open_links(comb)?).clone()),
            None => access.open_links(comb),
        }
    }
}
