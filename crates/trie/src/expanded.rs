//! A part of a segment with its nodes and their seals worked out, ready to be walked. This is what the cache holds.
//!
//! Hashing a whole segment would cost ten times as much as reading it, so it is expanded in steps, each only when a reader
//! gets there. One part is the top with the tail, and another is the base, each down to its pages. A page that is opened adds
//! only its [`Nodes`], since its part has its rows. Those stay in the cache for as long as their part does.
//! A base from a packed image also decodes the rows of each page only when they are needed. It then holds them twice, so
//! it is [unpacked](Expanded::unpacked) once it proves busy.

mod nodes;
mod rows;

pub use nodes::{Kind, NodeRef, Nodes};

use crate::{Shape, columnar::Columnar, prefetch, run::Item};
use rows::{RowList, RowSpan, Rows};
use std::sync::{
    Arc, OnceLock, Weak,
    atomic::{AtomicU8, Ordering::Relaxed},
};
use troth_model::Malformed;

pub struct Expanded {
    pub nodes: Nodes,
    rows: Rows,
    /// Otherwise it is a top.
    pub is_base: bool,
    /// The cache owns them, so a reader that holds an evicted base does not hold the pages that others have opened.
    pages: Option<Weak<OpenedPages>>,
    /// About how often each page has been pruned. If there are more pages, they share these.
    visits: [AtomicU8; 32],
}

/// The nodes of each closed page of a part, once some reader has opened it.
pub type OpenedPages = [OnceLock<Nodes>];

/// A row that can be read and copied in pieces of a fixed length, which takes no branch.
#[derive(Clone, Copy)]
pub struct PaddedRow<'a> {
    padded: &'a [u8],
    length: usize,
}

impl<'a> PaddedRow<'a> {
    #[inline(always)]
    pub fn bytes(self) -> &'a [u8] {
        &self.padded[..self.length]
    }

    /// The row and whatever follows it. There are at least [`troth_model::proof::ProofWriter::PADDED_ROW_BYTES`].
    #[inline(always)]
    pub fn padded(self) -> &'a [u8] {
        self.padded
    }
}

impl Expanded {
    /// A base with its pages closed, and the place for those that get opened.
    pub fn base(shape: &Shape, items: &[Item]) -> Result<(Self, Arc<OpenedPages>), Malformed> {
        Ok(Self::with_closed_pages(Nodes::down_to_pages(shape, &[], items)?, Rows::Listed(RowList::new(items)), true))
    }

    /// The same from a packed image, of which it decodes no row.
    pub fn packed_base(shape: &Shape, image: &Arc<Columnar>) -> Result<(Self, Arc<OpenedPages>), Malformed> {
        let pages = image.pages().iter().map(|page| (page.fork, page.rows.len() as u16, image.seal(page)));
        Ok(Self::with_closed_pages(Nodes::of_closed_pages(shape, pages)?, Rows::packed(image.clone()), true))
    }

    fn with_closed_pages((nodes, closed): (Nodes, usize), rows: Rows, is_base: bool) -> (Self, Arc<OpenedPages>) {
        let pages = Arc::from_iter((0..closed).map(|_| OnceLock::new()));
        (Self { nodes, rows, is_base, pages: Some(Arc::downgrade(&pages)), visits: Default::default() }, pages)
    }

    /// A tail with its pages closed, beside its base if `base_seal` is not empty.
    pub fn top(shape: &Shape, base_seal: &[u8], items: &[Item]) -> Result<(Self, Arc<OpenedPages>), Malformed> {
        let nodes = Nodes::down_to_pages(shape, base_seal, items)?;
        Ok(Self::with_closed_pages(nodes, Rows::Listed(RowList::new(items)), false))
    }

    /// The same with all of its nodes, for a packed image, which stores no seals for its tail.
    pub fn packed_top(shape: &Shape, base_seal: &[u8], items: &[Item]) -> Result<Self, Malformed> {
        let nodes = Nodes::down_to_rows(shape, base_seal, items.iter().copied())?;
        Ok(Self {
            nodes,
            rows: Rows::Listed(RowList::new(items)),
            is_base: false,
            pages: None,
            visits: Default::default(),
        })
    }

    /// The same base with all its rows decoded, if that would take much less memory than it does now.
    #[inline]
    pub fn unpacked(&self) -> Result<Option<Self>, Malformed> {
        let with_rows = |rows| Self {
            nodes: self.nodes.clone(),
            is_base: self.is_base,
            rows,
            pages: self.pages.clone(),
            visits: Default::default(),
        };
        Ok(self.rows.unpacked()?.map(with_rows))
    }

    /// Decodes the rows of one page of this base, unless they are at hand. Returns the memory that this has added.
    #[inline]
    pub fn decode(&self, page: NodeRef) -> Result<usize, Malformed> {
        self.rows.decode(page)
    }

    /// All the nodes of one page of this part.
    pub fn page(&self, shape: &Shape, page: NodeRef) -> Result<Nodes, Malformed> {
        self.decode(page)?;
        let items = self.decoded_below(page).rows().map(|(entry, row)| Item::new(row.bytes(), entry.fork));
        Nodes::down_to_rows(shape, &[], items)
    }

    /// Counts a visit to a page of this part, and returns about how many it has had.
    #[inline]
    pub fn note_visit(&self, page: NodeRef) -> u8 {
        const VISITS_MAX: u8 = 32;
        let count = &self.visits[page.page_number() % self.visits.len()];
        let visits = count.load(Relaxed) + 1;
        // A busy page's count is only read, so that threads do not contend for it.
        if visits < VISITS_MAX {
            count.store(visits, Relaxed);
        }
        visits
    }

    /// `None` unless this part has closed pages and is in the cache.
    #[inline]
    pub fn opened_pages(&self) -> Option<Arc<OpenedPages>> {
        self.pages.as_ref()?.upgrade()
    }

    /// Starts to fetch all that a reader needs before it gets to a page or a row.
    #[inline]
    pub fn prefetch(&self) {
        self.nodes.prefetch();
        self.rows.prefetch();
        if let Some(pages) = self.pages.as_ref().map(Weak::as_ptr) {
            prefetch::range(pages.cast(), pages.len() * size_of::<OnceLock<Nodes>>());
        }
    }

    #[inline]
    pub fn root(&self) -> NodeRef<'_> {
        self.nodes.root()
    }

    /// The seal of the base, if this is the top of a segment that has one.
    pub fn base_seal(&self) -> Option<&[u8]> {
        let [left, _] = (self.root().kind() == Kind::Branch).then(|| self.root().children())?;
        (left.kind() == Kind::Base).then(|| left.seal())
    }

    /// The row of a leaf.
    #[inline]
    pub fn row(&self, leaf: NodeRef) -> &[u8] {
        self.decoded_below(leaf).bytes()
    }

    /// The rows below a node, each with the number of branches that come just before it in pre-order. This needs no
    /// hashing. It returns `None` if some of the rows are in another part, or are not in one decoded page of a packed base.
    #[inline(always)]
    pub fn pre_order(&self, node: NodeRef) -> Option<impl ExactSizeIterator<Item = (u16, PaddedRow<'_>)> + use<'_>> {
        let span = self.rows.below(node).filter(|span| span.entries.len() > 1)?;
        prefetch::start_of(span.bytes());
        // The first row's own count includes branches above the node.
        let mut above = node.left_turns();
        Some(span.rows().map(move |(entry, row)| (entry.branches - std::mem::take(&mut above), row)))
    }

    #[inline]
    pub fn prefetch_rows(&self, node: NodeRef) {
        self.rows.below(node).into_iter().for_each(|span| prefetch::start_of(span.bytes()));
    }

    /// The only row of this part that could have `key`, and the memory that decoding it has added.
    pub fn candidate(&self, key: &[u8]) -> Result<(&[u8], usize), Malformed> {
        self.rows.candidate(self.is_base.then(|| self.root()), key)
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.nodes.memory_bytes() + self.rows.memory_bytes()
    }

    #[inline(always)]
    fn decoded_below(&self, node: NodeRef) -> RowSpan<'_> {
        self.rows.below(node).expect("a page is decoded before it is opened")
    }
}
