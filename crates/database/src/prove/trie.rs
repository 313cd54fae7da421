//! The tries that one piece covers, opened within a limit on memory.

use super::ranges::Ranges;
use crate::State;
use std::{cell::Cell, rc::Rc};
use troth_model::{Era, Layout, Malformed, Part, Requirement, Summary, wire::Reader};
use troth_trie::{BarePage, Node, Opened, PackedSummary, StoreError, Stretch, Walk};

/// Why one attempt at a piece ended early.
pub enum Stop {
    OverBudget,
    Store(StoreError),
}

/// One of the tries that a piece covers.
pub struct Trie<'a> {
    pub walk: Walk<'a>,
    pub top: Option<Node<'a>>,
    pub layout: &'a Layout,
    pub part: &'a Part,
    /// Whether its summaries can be read as a [`PackedSummary`].
    pub is_packed: bool,
    /// The scan in its quicker form, if it has one in this trie.
    pub ranges: Option<Ranges>,
    era: Era,
    pub position: usize,
    /// How many more bytes the piece's tries may open.
    room: Rc<Cell<usize>>,
    /// How many of the walk's bytes have been taken from that.
    counted: Cell<usize>,
}

impl<'a> Trie<'a> {
    /// The tries of each part in turn. Together they open at most about `opened_bytes_max`.
    /// While they are used, nothing of `requirement` may change but its last row.
    pub fn of_parts(
        state: &'a State,
        requirement: &Requirement,
        parts: &'a [Part],
        opened_bytes_max: usize,
    ) -> Vec<Self> {
        let room = Rc::new(Cell::new(opened_bytes_max));
        let mut tries = Vec::with_capacity(parts.len() * requirement.eras().len());
        for part in parts {
            for &era in requirement.eras() {
                let position = state.0.schema.trie_number(requirement.scan.table, part.index, era);
                let (walk, top) = (state.walk(position), state.0.roots[position].node());
                let layout = walk.shape().layout();
                let is_packed = PackedSummary::suits(layout);
                let ranges =
                    (is_packed && era == Era::Live).then(|| Ranges::new(requirement, part, walk.shape())).flatten();
                let (room, counted) = (room.clone(), 0.into());
                tries.push(Self { layout, walk, top, part, is_packed, ranges, era, position, room, counted });
            }
        }
        tries
    }

    #[inline(always)]
    pub fn open<'n>(&'n self, node: Node<'n>) -> Result<Opened<'n>, Stop> {
        let opened = self.walk.open(node)?;
        self.count_opened().map(|()| opened)
    }

    /// [`Walk::bare_page`], within the limit on memory.
    pub fn bare_page<'n>(&'n self, node: Node<'n>) -> Result<Option<BarePage<'n>>, Stop> {
        let page = self.walk.bare_page(node)?;
        self.count_opened().map(|()| page)
    }

    /// [`Walk::visit_stretches`], within the limit on memory.
    #[inline(always)]
    pub fn visit_stretches<'n>(
        &'n self,
        top: Node<'n>,
        mut visit: impl FnMut(Stretch<'n>) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        self.walk.visit_stretches(
            top,
            #[inline(always)]
            |stretch| {
                self.count_opened()?;
                visit(stretch)
            },
        )
    }

    #[inline(always)]
    fn count_opened(&self) -> Result<(), Stop> {
        let opened_bytes = self.walk.opened_bytes();
        if opened_bytes > self.counted.get() {
            let room = self.room.get().checked_sub(opened_bytes - self.counted.replace(opened_bytes));
            self.room.set(room.ok_or(Stop::OverBudget)?);
        }
        Ok(())
    }

    #[inline]
    pub fn read<'n>(
        &self,
        node: Node<'n>,
        requirement: &Requirement,
        summary: &mut Summary<'n>,
    ) -> Result<(), Malformed> {
        self.layout.read(&mut Reader(self.walk.summary(node)), summary)?;
        requirement.view_summary(self.era, summary);
        Ok(())
    }
}

pub fn unless_over_budget<T>(attempt: Result<T, Stop>) -> Result<Option<T>, StoreError> {
    match attempt {
        Ok(done) => Ok(Some(done)),
        Err(Stop::OverBudget) => Ok(None),
        Err(Stop::Store(error)) => Err(error),
    }
}

impl From<StoreError> for Stop {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}

impl From<Malformed> for Stop {
    fn from(error: Malformed) -> Self {
        Self::Store(error.into())
    }
}
