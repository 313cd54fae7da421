//! The file and the cache that all versions of all tries share.
//!
//! Whatever enters the cache has been hashed up to its seal, and is used only for that seal, so nothing is ever stale. A top
//! or a base is filed under its segment's place in the trie, so that it replaces the version before it.
//! The pages of a base that have been opened are part of its entry, so reaching one takes no look-up.
//! A base is hashed from the stored seals of its pages, so until a page is opened, its rows have only a checksum.
//! The cache also holds, briefly, the images of the segments that a block is about to change.

use crate::{
    Shape, Store, StoreError,
    comb::{Comb, Links},
    expanded::{Expanded, NodeRef, Nodes, OpenedPages},
    file::{Extent, File, Location, Pointer},
    interior::{OpenPage, Tree},
    journal::Recovered,
    lock,
    memos::{Memo, Memos},
    newcomers::Newcomers,
    read_budget,
    run::Item,
    segment::{Contents, Image, ImageBytes, Loaded, LoadedImage, Segment, Tail},
    unsaved::Unsaved,
};
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use std::{
    hash::{BuildHasher, RandomState},
    sync::{
        Arc, LazyLock, Mutex, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use troth_model::{Hash, Malformed, TrieId, seal, wire};

/// The share of the cache for parts that were asked for twice, by different [readers](crate::newcomers). A part keeps its standing when a block changes it. The rest
/// must hold what a query or a block has read until it has used it.
const PROVEN_SHARE: f64 = 0.85;
const USUAL_PART_BYTES: u64 = 8 << 10;
/// One part in so many of the cache's memory is for memos. Among the parts of segments they would be evicted as soon as
/// those, which take ten times the room. See `journal/2027-01-10-where-a-querys-time-goes.md`.
const MEMOS_PARTS: u64 = 8;

pub struct Storage {
    pub(crate) file: File,
    pub(crate) budget: MemoryBudget,
    /// The budget's loan, or 0 while that is recalled.
    lent_bytes: AtomicU64,
    pub(crate) unsaved: Unsaved,
    /// The superblock that recovery found, until the first write has made sure of it.
    pub(crate) recovered: Mutex<Option<Recovered>>,
    cache: Cache<(TrieId, Part, Hash), Cached, ByMemory>,
    memos: Memos,
    newcomers: Newcomers,
    generation: Mutex<Generation>,
}

/// Each version of the tries holds the generation in which it was made, so that a scrub can wait for the old versions to go.
#[derive(Clone, Default)]
pub struct Generation(Arc<()>);

/// How much memory the tries may use.
#[derive(Clone, Copy, Debug)]
pub struct MemoryBudget {
    pub cache_bytes: u64,
    /// The memory that the server divides into shares. The interiors, tails and patches are kept within a third of it.
    pub server_bytes: u64,
    /// What they may take beyond that third, out of the server's reserve, until a heavy block needs it.
    pub lent_bytes: u64,
}

/// The look-ups are counted since the store was opened, except those for a segment that has only just been read.
#[derive(Clone, Copy, Debug)]
pub struct CacheStats {
    pub bytes: u64,
    pub capacity_bytes: u64,
    pub hits: u64,
    pub misses: u64,
}

/// One trie's view of the storage.
#[derive(Clone, Copy)]
pub(crate) struct Access<'a> {
    pub shape: &'a Shape,
    pub storage: &'a Storage,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Part {
    Top,
    Base,
    Links,
    InteriorPage,
    Image,
}

#[derive(Clone)]
enum Cached {
    Part {
        part: Arc<Expanded>,
        _pages: Option<Arc<OpenedPages>>,
        /// An entry's weight must not change, so it is replaced whenever a page is opened.
        memory_bytes: usize,
    },
    Links(Arc<Links>),
    /// Its key is where the page is, since two pages with one hash may keep their rows in different places.
    InteriorPage(OpenPage),
    /// Its key is the image's address, which the weak pointer keeps from being reused.
    Image {
        bytes: ImageBytes,
        _image: Weak<Image>,
    },
}

/// A top, or a base with the place for its pages.
type NewPart = (Expanded, Option<Arc<OpenedPages>>);

impl Cached {
    fn part(part: Arc<Expanded>, pages: Option<Arc<OpenedPages>>) -> Self {
        let all = pages.as_deref().unwrap_or_default();
        let opened_bytes: usize = all.iter().filter_map(|page| page.get()).map(Nodes::memory_bytes).sum();
        Self::Part { memory_bytes: part.memory_bytes() + size_of_val(all) + opened_bytes, part, _pages: pages }
    }
}

impl MemoryBudget {
    /// The rest is for the cache, unsaved blocks, connections and the operating system's cache of the file.
    pub const SERVER_BYTES_PER_INDEX_BYTE: u64 = 3;

    /// A budget that limits nothing but the cache.
    pub fn of_cache(cache_bytes: u64) -> Self {
        Self { cache_bytes, server_bytes: u64::MAX, lent_bytes: 0 }
    }

    /// What the interiors, filters, tails and patches may take.
    pub fn index_bytes(self) -> u64 {
        self.server_bytes / Self::SERVER_BYTES_PER_INDEX_BYTE + self.lent_bytes
    }

    /// What the images, tails and patches that are not yet saved may take.
    pub fn unsaved_bytes(self) -> u64 {
        self.server_bytes / 10
    }

    /// How many entries make a page of an interior. Only a budget far below any server's has smaller pages.
    pub(crate) fn page_entries(self) -> u8 {
        (self.server_bytes >> 20).clamp(3, 32) as u8
    }

    /// What the segments that one thread has opened for a proof may take.
    pub fn proof_bytes(self) -> u64 {
        (self.server_bytes / 512).clamp(12 << 20, 128 << 20)
    }
}

impl Storage {
    /// Treats the store as empty. A [`crate::Recovery`] opens one that is not.
    pub fn new(store: Arc<dyn Store>, budget: MemoryBudget) -> Arc<Self> {
        let memos_bytes = budget.cache_bytes / MEMOS_PARTS;
        let options = OptionsBuilder::new()
            .estimated_items_capacity((budget.cache_bytes / USUAL_PART_BYTES).max(1) as usize)
            .weight_capacity(budget.cache_bytes - memos_bytes)
            .hot_allocation(PROVEN_SHARE)
            .build()
            .expect("the options are complete");
        let cache = Cache::with_options(options, ByMemory, Default::default(), Default::default());
        Arc::new(Self {
            file: File::new(store),
            budget,
            lent_bytes: budget.lent_bytes.into(),
            unsaved: Unsaved::default(),
            recovered: None.into(),
            cache,
            memos: Memos::new(memos_bytes),
            newcomers: Newcomers::default(),
            generation: Mutex::default(),
        })
    }

    /// The budget with the loan as it stands now.
    pub fn budget(&self) -> MemoryBudget {
        MemoryBudget { lent_bytes: self.lent_bytes.load(Relaxed), ..self.budget }
    }

    /// Recalls or renews the budget's loan, from the next save on.
    pub fn set_lent(&self, is_lent: bool) {
        self.lent_bytes.store(if is_lent { self.budget.lent_bytes } else { 0 }, Relaxed);
    }

    /// Sets how much of the share for what is unsaved is not for images, tails and patches. Returns whether they still fit.
    pub fn withhold_unsaved(&self, bytes: u64) -> bool {
        self.unsaved.withheld_bytes.store(bytes, Relaxed);
        self.unsaved.held_bytes() + bytes <= self.budget.unsaved_bytes()
    }

    /// The place for what a reader works out about `subject`. It is `None` if there is no room for memos.
    pub fn memo(&self, trie: TrieId, subject: &[u8]) -> Option<Memo<'_>> {
        self.memos.place(trie, subject)
    }

    pub fn cache_stats(&self) -> CacheStats {
        let cache = &self.cache;
        CacheStats {
            bytes: cache.weight() + self.memos.bytes(),
            capacity_bytes: self.budget.cache_bytes,
            hits: cache.hits(),
            misses: cache.misses(),
        }
    }

    /// The bytes of all the images, tails and patches that have been made since the store was opened.
    pub fn made_bytes(&self) -> u64 {
        self.unsaved.made_bytes.load(Relaxed)
    }

    /// Overwrites the file's free space with zeros, from the offset `from` on. It returns where to go on after about
    /// `bytes_max`, or `None` once it has reached the end of the file and synced it. Other work may go on meanwhile.
    ///
    /// A pass from offset 0 erases every extent that was free when the pass began.
    pub fn zero_free_space(&self, from: u64, bytes_max: u64) -> Result<Option<u64>, StoreError> {
        self.prepare_to_write()?;
        self.file.zero_free_space(from, bytes_max)
    }

    pub fn generation(&self) -> Generation {
        crate::lock(&self.generation).clone()
    }

    /// Begins a new generation. The result can be upgraded for as long as anything holds the one that has ended.
    pub(crate) fn end_generation(&self) -> std::sync::Weak<()> {
        Arc::downgrade(&std::mem::take(&mut *crate::lock(&self.generation)).0)
    }

    /// A cached page of an interior owns the extents below it, and so keeps them from becoming free.
    pub(crate) fn forget_interior_pages(&self) {
        self.cache.retain(|(_, part, _), _| *part != Part::InteriorPage);
    }

    /// Writes outside a save, only to free memory.
    pub(crate) fn write_early(&self, bytes: Vec<u8>) -> Result<Extent, StoreError> {
        self.prepare_to_write()?;
        self.file.write_early(bytes, self.budget.unsaved_bytes())
    }

    /// The same for an extent that owns others.
    pub(crate) fn write_list(&self, owned: &[Pointer], body: &[u8]) -> Result<Extent, StoreError> {
        self.prepare_to_write()?;
        self.file.write_list(owned, body, self.budget.unsaved_bytes())
    }

    /// The same for packed images, which share blocks.
    pub(crate) fn write_packed(&self, images: &[&[u8]]) -> Result<Vec<Extent>, StoreError> {
        self.prepare_to_write()?;
        self.file.write_packed(images, self.budget.unsaved_bytes())
    }

    /// Must come before any write to a store that was recovered, since that may reuse the blocks of an older save.
    pub(crate) fn prepare_to_write(&self) -> Result<(), StoreError> {
        let mut recovered = lock(&self.recovered);
        recovered.iter().try_for_each(|recovered| recovered.make_durable(&self.file))?;
        *recovered = None;
        Ok(())
    }
}

impl Access<'_> {
    /// The part that holds a segment's root: its top, or its base if it has no tail.
    pub fn open_segment(self, segment: &Segment) -> Result<Arc<Expanded>, StoreError> {
        let seal = segment.label().seal;
        if segment.with_contents(|contents| matches!(contents.tail, Tail::Empty)) {
            return self.open_base(segment, seal);
        }
        self.cached(Part::Top, segment, seal, || {
            let contents = segment.contents().with_spilled_tail(self)?;
            if let Some(tail) = contents.tail.resident() {
                let (base_seal, items) = tail.read()?;
                return self.expand_top(base_seal, &items);
            }
            let loaded = contents.load(self)?;
            let (tail, decoded);
            let (base_seal, items) = if let Some(image) = loaded.packed_tail() {
                decoded = image.tail_rows()?.ok_or_else(|| self.damaged())?;
                (decoded.0, decoded.1.items())
            } else {
                tail = loaded.tail(self.shape)?.ok_or_else(|| self.damaged())?;
                tail.read()?
            };
            // A reader nearly always goes on to the base, which would otherwise be read a second time.
            if !base_seal.is_empty() {
                self.cached(Part::Base, segment, base_seal, || self.expand_base(&loaded))?;
            }
            if loaded.packed_tail().is_some() {
                return Ok((Expanded::packed_top(self.shape, base_seal, &items)?, None));
            }
            self.expand_top(base_seal, &items)
        })
    }

    pub fn open_base(self, segment: &Segment, base_seal: &[u8]) -> Result<Arc<Expanded>, StoreError> {
        self.cached(Part::Base, segment, base_seal, || {
            self.expand_base(&Contents { tail: Tail::Empty, ..segment.contents() }.load(self)?)
        })
    }

    pub fn open_page(self, segment: &Segment, base: &Arc<Expanded>, page: NodeRef) -> Result<Nodes, StoreError> {
        enter_page_of(base)?;
        let pages = base.opened_pages();
        if let Some(nodes) = pages.as_ref().and_then(|pages| pages[page.page_number()].get()) {
            nodes.prefetch();
            return Ok(nodes.clone());
        }
        let nodes = base.page(self.shape, page)?;
        if nodes.root().seal() != page.seal() {
            return Err(self.damaged());
        }
        if pages.is_some_and(|pages| pages[page.page_number()].set(nodes.clone()).is_ok()) {
            self.weigh_again(segment, base);
        }
        Ok(nodes)
    }

    /// Decodes the rows of a closed page without hashing them, unless they are at hand. Returns the memory that this has added.
    #[inline]
    pub fn decode_page(self, segment: &Segment, base: &Arc<Expanded>, page: NodeRef) -> Result<usize, StoreError> {
        let added_bytes = base.decode(page)?;
        if added_bytes > 0 {
            self.weigh_again(segment, base);
            read_budget::enter_page()?;
        }
        Ok(added_bytes)
    }

    /// The only row of a segment's part that could have `key`.
    pub fn candidate<'p>(self, segment: &Segment, part: &'p Arc<Expanded>, key: &[u8]) -> Result<&'p [u8], StoreError> {
        let (row, added_bytes) = part.candidate(key)?;
        if added_bytes > 0 {
            self.weigh_again(segment, part);
        }
        Ok(row)
    }

    /// Tells the cache that a base has changed its size. This counts as no further use of the base, and does nothing if that has been evicted.
    fn weigh_again(self, segment: &Segment, base: &Arc<Expanded>) {
        if let pages @ Some(_) = base.opened_pages() {
            let key = (self.shape.id, if base.is_base { Part::Base } else { Part::Top }, place_of(segment));
            drop(self.storage.cache.replace(key, Cached::part(base.clone(), pages), true));
        }
    }

    pub fn open_links(self, comb: &Comb) -> Result<Arc<Links>, StoreError> {
        let seal = comb.label().seal;
        if let Some(Cached::Links(links)) = self.storage.cache.get(&(self.shape.id, Part::Links, seal::hash(seal))) {
            return Ok(links);
        }
        let links = Links::new(self.shape, comb.spine().image.read(self)?, comb.hole.label())?;
        if links.seal(links.top()) != seal {
            return Err(self.damaged());
        }
        Ok(self.cache_links(links))
    }

    /// Every write below a comb gives it a new hash, so a new comb is cached at once, and a busy one is never read.
    pub fn cache_links(self, links: Links) -> Arc<Links> {
        let key = (self.shape.id, Part::Links, seal::hash(links.seal(links.top())));
        let links = Arc::new(links);
        self.storage.cache.insert(key, Cached::Links(links.clone()));
        links
    }

    pub fn open_interior_page(self, stored: &Segment) -> Result<OpenPage, StoreError> {
        read_budget::enter_page()?;
        let (key, location) = self.interior_page_key(stored)?;
        if let Some(Cached::InteriorPage(page)) = self.storage.cache.get(&key) {
            return Ok(page);
        }
        let page = self.read_interior_page(stored, location)?;
        self.storage.cache.insert(key, Cached::InteriorPage(page.clone()));
        Ok(page)
    }

    /// A copy that no other version will get, since the journal marks the nodes that it saves.
    pub fn take_interior_page(self, stored: &Segment) -> Result<Tree, StoreError> {
        let (key, location) = self.interior_page_key(stored)?;
        match self.storage.cache.remove(&key) {
            Some((_, Cached::InteriorPage(page))) => Ok(page.top),
            _ => Ok(self.read_interior_page(stored, location)?.top),
        }
    }

    fn read_interior_page(self, stored: &Segment, location: Location) -> Result<OpenPage, StoreError> {
        let page = OpenPage::read(self, location)?;
        if page.top.label().seal == stored.label().seal { Ok(page) } else { Err(self.damaged()) }
    }

    fn interior_page_key(self, stored: &Segment) -> Result<((TrieId, Part, Hash), Location), Malformed> {
        let location = stored.image_location().ok_or(Malformed("page of a crown"))?;
        let mut key = Hash::default();
        key.0.iter_mut().zip(wire::encode(&location)).for_each(|(place, byte)| *place = byte);
        Ok(((self.shape.id, Part::InteriorPage, key), location))
    }

    /// Caches the image of a segment that a block is about to change, so that its look-up and its change share one read.
    /// Returns false if the cache has no room for it.
    pub fn keep_image(self, image: &Arc<Image>) -> Result<bool, StoreError> {
        let key = self.image_key(image);
        let bytes = self.kept_image(image).map_or_else(|| image.read(self), Ok)?;
        self.storage.cache.insert(key, Cached::Image { bytes, _image: Arc::downgrade(image) });
        Ok(self.storage.cache.contains_key(&key))
    }

    pub fn forget_image(self, image: &Arc<Image>) {
        self.storage.cache.remove(&self.image_key(image));
    }

    pub fn load_image(self, image: &Arc<Image>) -> Result<LoadedImage, StoreError> {
        self.kept_image(image).map_or_else(|| image.load(&self.storage.file), |bytes| Ok(LoadedImage::Shared(bytes)))
    }

    pub fn kept_image(self, image: &Arc<Image>) -> Option<ImageBytes> {
        match self.storage.cache.peek(&self.image_key(image)) {
            Some(Cached::Image { bytes, .. }) => Some(bytes),
            _ => None,
        }
    }

    fn image_key(self, image: &Arc<Image>) -> (TrieId, Part, Hash) {
        let mut address = Hash::default();
        address.0[..size_of::<usize>()].copy_from_slice(&Arc::as_ptr(image).addr().to_ne_bytes());
        (self.shape.id, Part::Image, address)
    }

    fn expand_top(self, base_seal: &[u8], tail: &[Item]) -> Result<NewPart, StoreError> {
        let (top, pages) = Expanded::top(self.shape, base_seal, tail)?;
        Ok((top, Some(pages)))
    }

    fn expand_base(self, loaded: &Loaded) -> Result<NewPart, StoreError> {
        if let Some(image) = loaded.packed_base().filter(|image| !image.pages().is_empty()) {
            let (base, pages) = Expanded::packed_base(self.shape, image)?;
            return Ok((base, Some(pages)));
        }
        let items = loaded.base(self.shape)?;
        if items.is_empty() {
            return Err(self.damaged());
        }
        let (base, pages) = Expanded::base(self.shape, &items)?;
        Ok((base, Some(pages)))
    }

    #[inline]
    fn cached(
        self,
        part: Part,
        segment: &Segment,
        seal: &[u8],
        expand: impl FnOnce() -> Result<NewPart, StoreError>,
    ) -> Result<Arc<Expanded>, StoreError> {
        read_budget::enter_page()?;
        let Storage { cache, newcomers, .. } = self.storage;
        let key @ (.., place) = (self.shape.id, part, place_of(segment));
        let is_newcomer = newcomers.has(place);
        let found = if is_newcomer { cache.peek(&key) } else { cache.get(&key) };
        let is_new = found.is_none();
        if let Some(Cached::Part { part, .. }) = found {
            part.prefetch();
            if part.root().seal() == seal {
                // A base that is asked for again may stay for long, so its smaller form repays the decoding.
                if !is_newcomer && let Some(unpacked) = part.unpacked()? {
                    let unpacked = Arc::new(unpacked);
                    self.weigh_again(segment, &unpacked);
                    return Ok(unpacked);
                }
                return Ok(part);
            }
        }
        let (expanded, pages) = expand()?;
        let expanded = Arc::new(expanded);
        if expanded.root().seal() != seal {
            return Err(self.damaged());
        }
        cache.insert(key, Cached::part(expanded.clone(), pages));
        if is_new {
            newcomers.add(place);
        }
        Ok(expanded)
    }

    fn damaged(self) -> StoreError {
        StoreError::Damaged(format!("a segment of table {} does not match its seal", self.shape.table.name))
    }
}

/// A tail's pages are so small that a read budget counts them all with their top.
#[inline]
pub(crate) fn enter_page_of(part: &Expanded) -> Result<(), StoreError> {
    if part.is_base { read_budget::enter_page() } else { Ok(()) }
}

/// It tells a segment from the others of its trie, and stays the same from one version to the next.
fn place_of(segment: &Segment) -> Hash {
    static SECRET: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    let mut place = Hash::default();
    place.0[..8].copy_from_slice(&SECRET.hash_one(segment.label().position()).to_ne_bytes());
    place
}

#[derive(Clone)]
struct ByMemory;

impl<K> Weighter<K, Cached> for ByMemory {
    fn weight(&self, _: &K, cached: &Cached) -> u64 {
        let bytes = match cached {
            Cached::Part { memory_bytes, .. } => *memory_bytes,
            Cached::Links(links) => links.memory_bytes(),
            Cached::InteriorPage(page) => page.memory_bytes,
            Cached::Image { bytes, .. } => bytes.0.capacity(),
        };
        (size_of::<(K, Cached)>() + bytes) as u64
    }
}
