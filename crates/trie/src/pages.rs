//! Finding the pages of one version of the state.
//!
//! The store overwrites pages in place, and lags some seconds behind. So a version is a snapshot of the store, under
//! the layers that later blocks wrote. Pages are cached by their *hash*: every version can share the cache, and
//! nothing in it is ever stale.

use crate::{
    Shape, Snapshot, StoreError, Write,
    bare::Bare,
    page::{At, Page},
    ration,
};
use foldhash::HashMap;
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use std::{borrow::Cow, sync::Arc};
use troth_model::{Hash, TrieId, seal};

pub(crate) type PageName = (TrieId, Hash);

/// The part of the cache for pages that were asked for twice. A page that a block rewrites has a new name, and one that
/// is read ahead waits a block for its use, so newcomers need far more than the usual 3%.
const PROVEN_SHARE: f64 = 0.6;

#[derive(Clone)]
pub struct Pages {
    cache: Arc<Cache<PageName, Kept, ByMemory>>,
    saved: Arc<dyn Snapshot>,
    /// Oldest first.
    unsaved: Vec<Arc<Layer>>,
}

#[derive(Clone)]
pub(crate) enum Kept {
    Sealed(Page),
    /// A third of the size.
    Bare(Bare),
}

/// What one block did to the pages.
#[derive(Debug, Default)]
pub struct Layer {
    pub(crate) writes: HashMap<Vec<u8>, Option<Vec<u8>>>,
    pub(crate) replaced: Vec<PageName>,
}

impl Pages {
    pub fn new(saved: Arc<dyn Snapshot>, cache_bytes: u64) -> Self {
        let mut options = OptionsBuilder::new();
        options.estimated_items_capacity((cache_bytes / 4096).max(1) as usize).weight_capacity(cache_bytes);
        let options = options.hot_allocation(PROVEN_SHARE).build().expect("the options are complete");
        let cache = Cache::with_options(options, ByMemory, Default::default(), Default::default());
        Self { cache: cache.into(), saved, unsaved: Vec::new() }
    }

    /// Another version, which shares this one's cache.
    #[must_use]
    pub fn with(&self, saved: Arc<dyn Snapshot>, unsaved: Vec<Arc<Layer>>) -> Self {
        Self { cache: self.cache.clone(), saved, unsaved }
    }

    pub fn saved(&self) -> &Arc<dyn Snapshot> {
        &self.saved
    }

    pub fn unsaved(&self) -> &[Arc<Layer>] {
        &self.unsaved
    }

    /// Frees the cache of the pages that `layer` replaced, once few will ask for them again.
    pub fn forget_replaced(&self, layer: &Layer) {
        layer.replaced.iter().for_each(|name| drop(self.cache.remove(name)));
    }

    /// The page that `link` names, with all its seals.
    #[inline]
    pub(crate) fn follow(&self, shape: &Shape, link: At) -> Result<Page, StoreError> {
        match self.cached(shape, link)? {
            Some(Kept::Sealed(page)) => Ok(page),
            Some(Kept::Bare(page)) => self.seal(shape, link, page.bytes()),
            None => self.seal(shape, link, &self.read(shape, link)?),
        }
    }

    /// The leaf page that `link` names, in whichever form takes least work.
    #[inline]
    pub(crate) fn follow_for_rows(&self, shape: &Shape, link: At) -> Result<Kept, StoreError> {
        if let Some(page) = self.cached(shape, link)? {
            return Ok(page);
        }
        let page = Kept::Bare(Bare::checked(&self.read(shape, link)?, link.seal()).ok_or_else(|| damaged(shape))?);
        self.cache.insert((shape.id, seal::hash(link.seal())), page.clone());
        Ok(page)
    }

    pub(crate) fn remember(&self, trie: TrieId, page: Page) {
        self.cache.insert((trie, seal::hash(page.root().seal())), Kept::Sealed(page));
    }

    #[inline]
    fn cached(&self, shape: &Shape, link: At) -> Result<Option<Kept>, StoreError> {
        ration::enter_page()?;
        Ok(self.cache.get(&(shape.id, seal::hash(link.seal()))))
    }

    fn read(&self, shape: &Shape, link: At) -> Result<Cow<'_, [u8]>, StoreError> {
        let address = link.address(shape.id);
        let bytes = match self.unsaved.iter().rev().find_map(|layer| layer.writes.get(&address)) {
            Some(bytes) => bytes.as_deref().map(Cow::from),
            None => ration::read(|| self.saved.get(&address))?.map(Cow::from),
        };
        bytes.ok_or_else(|| damaged(shape))
    }

    fn seal(&self, shape: &Shape, link: At, bytes: &[u8]) -> Result<Page, StoreError> {
        // The link's seal comes down from the state root, so a page that matches it is the right one, undamaged.
        let page = Page::decode(shape, bytes).ok().filter(|page| page.root().seal() == link.seal());
        let page = page.ok_or_else(|| damaged(shape))?;
        self.remember(shape.id, page.clone());
        Ok(page)
    }
}

fn damaged(shape: &Shape) -> StoreError {
    StoreError::Damaged(format!("a page of table {} is missing or altered", shape.table.name))
}

impl Layer {
    pub fn bytes(&self) -> usize {
        self.writes.iter().map(|(address, page)| address.len() + page.as_ref().map_or(0, Vec::len)).sum()
    }

    /// What `layers` come to, oldest first, sorted by address. A page that was written many times is saved once.
    pub fn net_writes<'a>(layers: impl IntoIterator<Item = &'a Self>) -> Vec<Write<'a>> {
        let writes = layers.into_iter().flat_map(|layer| &layer.writes);
        let newest: HashMap<_, _> = writes.map(|(address, page)| (address.as_slice(), page.as_deref())).collect();
        let mut writes = Vec::from_iter(newest);
        writes.sort_unstable_by_key(|&(address, _)| address);
        writes
    }
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<PageName, Kept> for ByMemory {
    fn weight(&self, _: &PageName, page: &Kept) -> u64 {
        let memory = match page {
            Kept::Sealed(page) => page.memory(),
            Kept::Bare(page) => page.bytes().len(),
        };
        (memory + size_of::<(PageName, Kept)>()) as u64
    }
}
