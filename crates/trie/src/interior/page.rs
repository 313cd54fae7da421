//! The interior is divided into *pages*, each of which is either in memory or on the disk.
//!
//! Going up from the segments, a branch starts a page once it has about 32 *entries* below it: segments, combs and other
//! pages. Pages therefore nest, and only the paths to its busy parts need to be in memory.
//!
//! A page goes to the disk in place, for all the versions that share it, and never comes back. A reader gets a copy
//! through the cache. A change takes that copy into the next version, where it becomes a new page.
//!
//! Where pages begin is each server's own affair. No hash and no charge depends on it, as long as no page starts at a
//! [link](Tree::as_link), which the rule for combs would have to look into.
//!
//! ```text
//! page = borsh(the extents that its entries point to) bytes(an entry, as in the journal's `Put`)*
//! ```
//!
//! No charge pays for reading a page. So a page has at most 127 entries, and starts only at a branch with a quarter of
//! its rows or more on each side, which bounds the pages on a path. Keys that are chosen to unbalance a trie can
//! therefore keep most of their interior in memory, and only the quotas bound that.

use super::{Header, InteriorNode, Root, Tree, build_interior};
use crate::{
    Shape, StoreError, Usage,
    file::Location,
    lock,
    segment::{BaseFacts, Contents, Image, Segment, SegmentBody, Spill, Tail, codec},
    shape::LabelBytes,
    storage::Access,
};
use std::{cell::OnceCell, slice, sync::Mutex};
use triomphe::ThinArc;
use troth_model::{
    Malformed, Summary, seal,
    system::headers,
    wire::{self, Reader},
};
use typed_arena::Arena;

/// Entering a page takes a lock, and every thread passes the top of a trie. So larger subtrees start no page, which
/// leaves a few percent of an interior in memory for good. The headers grow even in an idle network, and have no such limit.
const PAGE_ROWS_MAX: u64 = 1 << 18;
/// No charge pays for reading a page, so a writer must not be able to make pages large, or to put many on one path.
/// Where keys would do that, the interior stays in memory.
pub(super) const PAGE_ENTRIES_MAX: u8 = 127;
/// Each child of a page's top has at least one part in this many of its rows. So pages nest at most about 40 deep.
const PAGE_BALANCE: u64 = 4;

pub type InteriorPage = InteriorNode<PageBody>;

pub struct PageBody(Mutex<PagePlace>);

#[derive(Clone)]
pub enum PagePlace {
    /// The branch that the page starts at.
    Memory(Tree),
    /// The journal treats this as it does any segment. Its image is the page.
    Disk(Segment),
}

/// A copy of a page that is on the disk.
#[derive(Clone)]
pub struct OpenPage {
    pub top: Tree,
    pub memory_bytes: usize,
}

/// Keeps alive the pages that a descent has entered, so that nodes can be plain references.
#[derive(Default)]
pub struct Pins {
    /// A usual descent enters no more than these, and so allocates nothing.
    first: [OnceCell<PagePlace>; 4],
    others: OnceCell<Arena<PagePlace>>,
}

impl Tree {
    /// Has a new branch start a page, if it has enough entries.
    #[inline]
    pub fn paged_if_full(self, access: Access) -> Self {
        if self.entries() >= access.storage.budget.page_entries() { self.paged(access.shape) } else { self }
    }

    fn may_start_page(&self, shape: &Shape) -> bool {
        let rows_of = |tree: &Self| Summary::count_in(seal::summary(tree.label().seal)).unwrap_or(0);
        if self.entries() > PAGE_ENTRIES_MAX || self.as_link().is_some() {
            return false;
        }
        let rows = rows_of(self);
        (rows <= PAGE_ROWS_MAX || shape.id.table == headers::TABLE)
            && self.children().iter().all(|child| rows_of(child) * PAGE_BALANCE >= rows)
    }

    fn paged(self, shape: &Shape) -> Self {
        let (Self::Branch(branch), true) = (&self, self.may_start_page(shape)) else { return self };
        let (label, bytes) = (branch.label(), LabelBytes::from_slice(&branch.0.slice));
        let (seal_length, prefix_bits, is_hashed) = (label.seal.len(), label.prefix_bits, branch.is_hashed());
        let header = Header::new(PageBody(PagePlace::Memory(self).into()), seal_length, prefix_bits);
        Self::Page(InteriorNode(ThinArc::from_header_and_slice(Header { is_hashed, ..header }, &bytes)))
    }

    pub fn resident_page(&self) -> Option<&InteriorPage> {
        if let Self::Page(page) = self { Some(page).filter(|page| page.is_resident()) } else { None }
    }

    /// Moves as much as it can of this subtree to the disk. No save may have seen any of its nodes.
    pub fn paged_out(self, access: Access) -> Result<Self, StoreError> {
        let mut tree = self.paged(access.shape);
        tree.hash_branches(access.shape);
        Root(Some(tree.clone())).resident_pages().iter().try_for_each(|page| page.write_out(access).map(drop))?;
        Ok(tree)
    }
}

impl Root {
    /// The pages that are in memory, each after those below it.
    pub(crate) fn resident_pages(&self) -> Vec<InteriorPage> {
        let pins = Pins::default();
        let mut pages = Vec::from_iter(self.nodes(&pins).filter_map(Tree::resident_page).cloned());
        pages.reverse();
        pages
    }
}

impl PageBody {
    pub fn place(&self) -> PagePlace {
        lock(&self.0).clone()
    }

    pub fn is_resident(&self) -> bool {
        matches!(*lock(&self.0), PagePlace::Memory(_))
    }

    /// Starts to fetch the branch that the page starts at into the processor's cache.
    pub(crate) fn prefetch_top(&self) {
        if let PagePlace::Memory(top) = &*lock(&self.0) {
            top.prefetch();
        }
    }

    fn set_place(&self, place: PagePlace) {
        *lock(&self.0) = place;
    }

    /// For a page that has not been shared yet.
    pub(super) fn with_new_top<T>(&self, work: impl FnOnce(&mut Tree) -> T) -> T {
        let PagePlace::Memory(top) = &mut *lock(&self.0) else { unreachable!("a new page is in memory") };
        work(top)
    }
}

impl InteriorPage {
    pub fn on_disk(stored: Segment) -> Self {
        let label = stored.label();
        Self::new(PageBody(PagePlace::Disk(stored.clone()).into()), label.seal, label.prefix, label.prefix_bits)
    }

    /// All of the page that is in memory.
    pub fn resident_part(&self) -> Root {
        Root(if let PagePlace::Memory(top) = self.place() { Some(top) } else { None })
    }

    /// Moves a page from memory to the disk, and returns what stands for it there. The pages below it should go first.
    pub fn write_out(&self, access: Access) -> Result<Segment, StoreError> {
        self.write_as(access, &self.resident_part())
    }

    /// The same with `top` as the page's nodes. It may be a copy of a page that is on the disk, whose segments have moved.
    pub fn write_as(&self, access: Access, top: &Root) -> Result<Segment, StoreError> {
        let (Access { shape, storage }, pins) = (access, Pins::default());
        let mut spill = Spill::default();
        for segment in top.segments(&pins) {
            if let contents @ Contents { tail: Tail::Clean(_), .. } = segment.contents() {
                segment.relocate(Contents { tail: Tail::Parked, ..contents });
            }
            spill.try_add(shape, segment)?;
        }
        spill.finish_early(storage)?;

        let mut owned = Vec::new();
        let mut entries = Vec::new();
        for segment in top.segments(&pins) {
            segment.images().try_for_each(|image| image.write_early(storage))?;
            owned.extend(segment.pointers());
            wire::put_bytes(&mut entries, &codec::encode(0, segment));
        }
        let image = Image::on_disk(storage.write_list(&owned, &entries)?, &[]);

        let contents = Contents { image: Some(image), patch: None, tail: Tail::Empty };
        let mut body = SegmentBody::new(0, BaseFacts::default(), contents);
        body.is_page = true;
        body.is_packed_page =
            shape.rules.packs_images && !top.segments(&pins).any(|segment| segment.may_hold_packable());
        let label = self.label();
        let stored = Segment::new(body, label.seal, label.prefix, label.prefix_bits);
        self.set_place(PagePlace::Disk(stored.clone()));
        Ok(stored)
    }
}

impl OpenPage {
    /// The caller must keep the page's extent alive meanwhile, and check the seal.
    pub fn read(access: Access, location: Location) -> Result<Self, StoreError> {
        let file = &access.storage.file;
        let (_, entries) = file.read_list(location)?;
        let mut reader = Reader(&entries);
        let mut segments = Vec::new();
        let mut usage = Usage::default();
        while !reader.0.is_empty() {
            let (_, segment) = codec::decode(reader.bytes()?, |pointer| file.share(pointer))?;
            usage.add(&segment);
            segments.push(segment);
        }
        match build_interior(access.shape, &segments, &|branch| branch)? {
            top @ Tree::Branch(_) => Ok(Self { top, memory_bytes: usage.memory_bytes() as usize }),
            _ => Err(Malformed("page of a crown").into()),
        }
    }
}

impl Pins {
    /// The branch that a page starts at, and the memory that this keeps alive beyond the interior's.
    #[inline]
    pub fn open(&self, access: Access, page: &InteriorPage) -> Result<(&Tree, usize), StoreError> {
        let OpenPage { top, memory_bytes } = match page.place() {
            PagePlace::Memory(top) => OpenPage { top, memory_bytes: 0 },
            PagePlace::Disk(stored) => access.open_interior_page(&stored)?,
        };
        let PagePlace::Memory(top) = self.pin(PagePlace::Memory(top)) else { unreachable!("it was pinned so") };
        Ok((top, memory_bytes))
    }

    #[inline]
    pub fn place(&self, page: &InteriorPage) -> &PagePlace {
        self.pin(page.place())
    }

    /// The children that are in memory. A page's only child is the branch that it starts at.
    #[inline]
    pub fn resident_children<'t>(&'t self, tree: &'t Tree) -> &'t [Tree] {
        match tree {
            Tree::Page(page) => match self.place(page) {
                PagePlace::Memory(top) => slice::from_ref(top),
                PagePlace::Disk(_) => &[],
            },
            _ => tree.children(),
        }
    }

    /// The part of a node that has a record in the journal.
    #[inline]
    pub fn stored<'t>(&'t self, tree: &'t Tree) -> Option<&'t Segment> {
        match tree {
            Tree::Page(page) => match self.place(page) {
                PagePlace::Memory(_) => None,
                PagePlace::Disk(stored) => Some(stored),
            },
            _ => tree.stored(),
        }
    }

    #[inline]
    fn pin(&self, place: PagePlace) -> &PagePlace {
        match self.first.iter().find(|pin| pin.get().is_none()) {
            Some(free) => free.get_or_init(|| place),
            None => self.others.get_or_init(|| Arena::with_capacity(32)).alloc(place),
        }
    }
}
