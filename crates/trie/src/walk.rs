//! Reading a trie a node at a time. A reader sees only branches and rows, and not where the segments begin.

mod held;
mod uncached;

pub(crate) use uncached::{PostOrder, visit_run};

use crate::{
    BarePage, CombEffort, Root, Shape, Storage, StoreError,
    comb::{Comb, OpenComb},
    expanded::{Expanded, Kind, NodeRef, Nodes, PaddedRow},
    interior::{Pins, Tree},
    read_budget,
    segment::Segment,
    storage::{Access, enter_page_of},
    with_stack,
};
use held::Held;
use smallvec::SmallVec;
use std::{cell::Cell, sync::Arc};
use troth_model::{proof, seal};

/// A read budget counts this many branches of the interior as one page.
const BRANCHES_PER_PAGE: usize = 16;
/// The same for the rows of a subtree that is visited whole, which are neither judged nor hashed.
const COPIED_ROWS_PER_PAGE: usize = 96;
/// A page is pruned bare so many times before its nodes are made and cached.
const BARE_VISITS_MAX: u8 = 6;
/// The node that is made for a side of a comb, apart from its seal.
const SIDE_BYTES: usize = 256;

/// Keeps alive the parts of segments that one reader has opened, so that nodes can be plain references.
pub struct Walk<'a> {
    pub(crate) access: Access<'a>,
    opened: Held<Arc<Expanded>, 16>,
    pages: Held<Nodes, 16>,
    combs: Held<OpenComb, 0>,
    sides: Held<Segment, 0>,
    interior_pages: Pins,
    opened_bytes: Cell<usize>,
    branches_opened: Cell<usize>,
    /// Whether every node of the trie weighs 1.
    is_light: bool,
}

#[derive(Clone, Copy)]
pub struct Node<'a>(Place<'a>);

#[derive(Clone, Copy)]
enum Place<'a> {
    Interior(&'a Tree),
    Link { comb: &'a Comb, open: &'a OpenComb, link: u16 },
    Side { comb: &'a Comb, open: &'a OpenComb, link: u16 },
    InSegment { segment: &'a Segment, part: &'a Arc<Expanded>, node: NodeRef<'a> },
}

pub enum Opened<'a> {
    Row(&'a [u8]),
    Branch { left: Node<'a>, right: Node<'a> },
}

/// Nodes that follow each other in pre-order: either one branch, or any number of branches and then a leaf.
#[derive(Clone, Copy)]
pub struct Stretch<'a> {
    pub branches: usize,
    pub row: Option<PaddedRow<'a>>,
    /// The [`proof::weight`] of them all.
    pub weight: usize,
}

impl Root {
    /// The top of the trie, or `None` if it has no rows.
    pub fn node(&self) -> Option<Node<'_>> {
        self.0.as_ref().map(|tree| Node(Place::Interior(tree)))
    }
}

impl<'a> Node<'a> {
    /// The node's hash and summary. Knowing them takes no read.
    #[inline(always)]
    pub fn seal(self) -> &'a [u8] {
        match self.0 {
            Place::Interior(tree) => tree.label().seal,
            Place::Link { open, link, .. } => open.links.seal(link),
            Place::Side { open, link, .. } => open.links.side_seal(link),
            Place::InSegment { node, .. } => node.seal(),
        }
    }

    /// The segment whose top this is, unless that is a side of a comb.
    pub(crate) fn segment(self) -> Option<&'a Segment> {
        if let Place::Interior(Tree::Segment(segment)) = self.0 { Some(segment) } else { None }
    }

    /// Whether the node is a branch whose children are at hand.
    #[inline(always)]
    fn is_branch(self) -> bool {
        match self.0 {
            Place::InSegment { node, .. } => node.kind() == Kind::Branch,
            place => matches!(place, Place::Interior(Tree::Branch(_)) | Place::Link { .. }),
        }
    }

    /// Whether the node is a segment, a base, or above the segments.
    #[inline]
    pub fn spans_a_base(self) -> bool {
        !matches!(self.0, Place::InSegment { node, .. } if node.kind() != Kind::Base)
    }

    /// Whether the node is the top of a page, whose other nodes are not at hand.
    #[inline(always)]
    pub fn is_closed_page(self) -> bool {
        matches!(self.0, Place::InSegment { node, .. } if node.kind() == Kind::Page)
    }

    /// The bit of the keys that tells the node's left side from its right, if it is a branch above the segments.
    pub fn interior_bit(self) -> Option<usize> {
        match self.0 {
            Place::Interior(Tree::Branch(branch)) => Some(branch.label().prefix_bits),
            Place::Interior(Tree::Comb(comb)) => Some(comb.label().prefix_bits),
            Place::Interior(Tree::Page(page)) => Some(page.label().prefix_bits),
            Place::Link { open, link, .. } => Some(open.links.bit(link)),
            _ => None,
        }
    }

    /// If the node is a segment, the bytes that going below it may have to read. This follows from the rows alone, and
    /// not from what this server has in memory, so execution may charge for it.
    #[inline]
    pub fn segment_bytes(self) -> Option<u32> {
        match self.0 {
            Place::Interior(Tree::Segment(segment)) => Some(segment.base.bytes),
            Place::Side { comb, .. } => Some(comb.stored.base.bytes / u32::from(comb.spine().facts.links)),
            _ => None,
        }
    }

    /// If the node is the top of a comb, what going below it may take. This too follows from the rows alone.
    #[inline]
    pub fn comb_effort(self) -> Option<CombEffort> {
        match self.0 {
            Place::Interior(Tree::Comb(comb)) => Some(CombEffort::of(comb)),
            _ => None,
        }
    }

    /// Whether the node is the top of a segment, of a comb or of an interior's page that is on the disk. A walk keeps those in
    /// memory once it has opened them. Servers differ in this, so execution must not charge by it.
    #[inline]
    pub fn is_stored(self) -> bool {
        match self.0 {
            Place::Interior(Tree::Page(page)) => !page.is_resident(),
            place => matches!(place, Place::Interior(Tree::Segment(_) | Tree::Comb(_)) | Place::Side { .. }),
        }
    }
}

impl<'a> Walk<'a> {
    pub fn new(shape: &'a Shape, storage: &'a Storage) -> Self {
        let access = Access { shape, storage };
        Self {
            access,
            opened: Held::default(),
            pages: Held::default(),
            combs: Held::default(),
            sides: Held::default(),
            interior_pages: Pins::default(),
            opened_bytes: Cell::new(0),
            branches_opened: Cell::new(0),
            is_light: proof::is_always_light(shape.layout()),
        }
    }

    /// Runs `read` on another walk of the same trie, whose parts are released when it returns. Detours may be nested as
    /// deeply as combs are.
    pub fn detour<T>(&self, read: impl FnOnce(&Self) -> T) -> T {
        with_stack(|| read(&Self::new(self.access.shape, self.access.storage)))
    }

    /// The memory that this walk keeps alive, even if the cache evicts it. Opening a segment keeps all of its rows,
    /// however few of them are visited, so a reader that opens many segments must limit this.
    pub fn opened_bytes(&self) -> usize {
        self.opened_bytes.get()
    }

    pub fn shape(&self) -> &'a Shape {
        self.access.shape
    }

    #[inline]
    pub fn summary<'n>(&self, node: Node<'n>) -> &'n [u8] {
        seal::summary(node.seal())
    }

    #[inline(always)]
    pub fn open<'n>(&'n self, mut node: Node<'n>) -> Result<Opened<'n>, StoreError> {
        loop {
            match node.0 {
                Place::InSegment { segment, part, node } if node.kind() == Kind::Branch => {
                    let ([left, right], child) =
                        (node.children(), |node| Node(Place::InSegment { segment, part, node }));
                    return Ok(Opened::Branch { left: child(left), right: child(right) });
                }
                Place::InSegment { part, node, .. } if node.kind() == Kind::Row => {
                    return Ok(Opened::Row(part.row(node)));
                }
                Place::Interior(Tree::Branch(branch)) => {
                    if self.branches_opened.replace(self.branches_opened.get() + 1).is_multiple_of(BRANCHES_PER_PAGE) {
                        read_budget::enter_page()?;
                    }
                    let [left, right] = &**branch;
                    left.prefetch();
                    right.prefetch();
                    return Ok(Opened::Branch {
                        left: Node(Place::Interior(left)),
                        right: Node(Place::Interior(right)),
                    });
                }
                Place::Link { comb, open, link } => return Ok(open_link(comb, open, link)),
                _ => node = self.enter(node)?,
            }
        }
    }

    /// A node that stands for something stored gives way to the top of that. Any other is returned as it is.
    fn enter<'n>(&'n self, node: Node<'n>) -> Result<Node<'n>, StoreError> {
        Ok(match node.0 {
            Place::Interior(Tree::Segment(segment)) => self.keep(segment, self.access.open_segment(segment)?)?,
            Place::Interior(Tree::Page(page)) => {
                let (top, memory_bytes) = self.interior_pages.open(self.access, page)?;
                self.count_opened(memory_bytes)?;
                Node(Place::Interior(top))
            }
            Place::Interior(Tree::Comb(comb)) => self.open_comb(comb)?,
            Place::Side { open, link, .. } => self.open_side(open, link)?,
            Place::InSegment { segment, part, node: at } => match at.kind() {
                Kind::Page => self.open_page(segment, part, at)?,
                Kind::Base => self.keep(segment, self.access.open_base(segment, at.seal())?)?,
                Kind::Row | Kind::Branch => node,
            },
            Place::Interior(Tree::Branch(_)) | Place::Link { .. } => node,
        })
    }

    /// Visits a subtree in pre-order, giving each node's [`proof::weight`], and its row if it is a leaf.
    #[inline]
    pub fn visit_all<'n, E: From<StoreError>>(
        &'n self,
        top: Node<'n>,
        mut visit: impl FnMut(usize, Option<&'n [u8]>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.visit_stretches(top, |Stretch { branches, row, weight }| {
            let weight = weight / (branches + usize::from(row.is_some()));
            (0..branches).try_for_each(|_| visit(weight, None))?;
            row.map_or(Ok(()), |row| visit(weight, Some(row.bytes())))
        })
    }

    /// The same in fewer steps. The nodes of a stretch all have the same weight.
    #[inline(always)]
    pub fn visit_stretches<'n, E: From<StoreError>>(
        &'n self,
        top: Node<'n>,
        mut visit: impl FnMut(Stretch<'n>) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut next, mut later) = (Some(top), SmallVec::<[Node; 8]>::new());
        while let Some(node) = next.take().or_else(|| later.pop()) {
            if let Place::InSegment { segment, part, node } = node.0
                && node.kind() == Kind::Page
                && let added_bytes @ 1.. = self.access.decode_page(segment, part, node)?
            {
                self.count_opened(added_bytes)?;
            }
            // If every node weighs 1, no seal is needed, and pages need not be hashed.
            if let Place::InSegment { part, node, .. } = node.0
                && (self.is_light || node.kind() == Kind::Row)
                && let Some(rows) = part.pre_order(node)
            {
                (0..rows.len() / COPIED_ROWS_PER_PAGE).try_for_each(|_| read_budget::enter_page())?;
                let leaf_weight = proof::weight(node.seal());
                for (branches, row) in rows {
                    let branches = usize::from(branches);
                    visit(Stretch { branches, row: Some(row), weight: branches + leaf_weight })?;
                }
            } else if !node.is_branch() {
                next = Some(self.enter(node)?);
            } else if let Opened::Branch { left, right } = self.open(node)? {
                visit(Stretch { branches: 1, row: None, weight: proof::weight(node.seal()) })?;
                later.push(right);
                next = Some(left);
            }
        }
        Ok(())
    }

    /// The rows of a closed page, for a reader that would otherwise open it. It is `None` if the page is so busy that its
    /// nodes are worth keeping, or if some node might weigh more than 1.
    pub fn bare_page<'n>(&'n self, node: Node<'n>) -> Result<Option<BarePage<'n>>, StoreError> {
        let Place::InSegment { segment, part, node } = node.0 else { return Ok(None) };
        if node.kind() != Kind::Page || !self.is_light || part.note_visit(node) > BARE_VISITS_MAX {
            return Ok(None);
        }
        enter_page_of(part)?;
        self.count_opened(self.access.decode_page(segment, part, node)?)?;
        Ok(part.pre_order(node).and_then(BarePage::new))
    }

    fn open_page<'n>(
        &'n self,
        segment: &'n Segment,
        base: &'n Arc<Expanded>,
        page: NodeRef,
    ) -> Result<Node<'n>, StoreError> {
        base.prefetch_rows(page);
        let decoded_bytes = self.access.decode_page(segment, base, page)?;
        let nodes = self.access.open_page(segment, base, page)?;
        self.count_opened(decoded_bytes + nodes.memory_bytes())?;
        let node = self.pages.hold(nodes).root_at(page);
        Ok(Node(Place::InSegment { segment, part: base, node }))
    }

    fn open_comb<'n>(&'n self, comb: &'n Comb) -> Result<Node<'n>, StoreError> {
        (0..usize::from(comb.spine().facts.links).div_ceil(BRANCHES_PER_PAGE))
            .try_for_each(|_| read_budget::enter_page())?;
        let open = self.combs.hold(comb.open(self.access)?);
        self.count_opened(open.links.memory_bytes())?;
        Ok(Node(Place::Link { comb, open, link: open.links.top() }))
    }

    fn open_side<'n>(&'n self, open: &OpenComb, link: u16) -> Result<Node<'n>, StoreError> {
        let rows_bytes_before = open.rows_memory_bytes();
        let side = self.sides.hold(open.side(link)?);
        let part = self.access.open_segment(side)?;
        self.count_opened(SIDE_BYTES + side.label().seal.len() + open.rows_memory_bytes() - rows_bytes_before)?;
        self.keep(side, part)
    }

    fn count_opened(&self, bytes: usize) -> Result<(), StoreError> {
        self.opened_bytes.set(self.opened_bytes.get() + bytes);
        read_budget::hold(bytes)
    }

    fn keep<'n>(&'n self, segment: &'n Segment, part: Arc<Expanded>) -> Result<Node<'n>, StoreError> {
        self.count_opened(part.memory_bytes())?;
        let part = self.opened.hold(part);
        Ok(Node(Place::InSegment { segment, part, node: part.root() }))
    }
}

fn open_link<'n>(comb: &'n Comb, open: &'n OpenComb, link: u16) -> Opened<'n> {
    let side = Node(Place::Side { comb, open, link });
    let below = Node(link.checked_sub(1).map_or(Place::Interior(&comb.hole), |link| Place::Link { comb, open, link }));
    let (left, right) = if open.links.is_side_on_right(link) { (below, side) } else { (side, below) };
    Opened::Branch { left, right }
}
