//! Proving one piece of a scan: choose an index, decide how far the piece goes, and prune by the one rule.

use super::{Budget, ProveError, frontier::Survey, prune::Pruning, search};
use crate::{State, choose};
use std::{cell::Cell, rc::Rc};
use troth_model::{
    Era, Layout, Malformed, Order, Requirement, Sort, Summary, Value,
    proof::{PieceHead, ProofWriter},
    wire::{self, Reader},
};
use troth_trie::{Node, Opened, StoreError, Walk};

/// What the last attempt at a piece may open. It must not fail, and it needs no limit of its own: its search stops at half
/// of the usual limit, and beyond that it opens only the paths to the page's ends.
const LAST_OPENED_BYTES_MAX: usize = 128 << 20;

/// Why one attempt at a piece ended early.
pub enum Stop {
    OverBudget,
    Store(StoreError),
}

/// The rows of a piece, if a later scan needs them.
pub type Gathered = Vec<Vec<Value>>;

pub struct Piece<'a> {
    pub state: &'a State,
    pub requirement: Requirement<'a>,
    /// Whether to return the rows as well.
    pub gathers: bool,
    /// Lowers the budget, so that the reply stays within [`troth_model::Query::rows_max`].
    pub nodes_max: usize,
}

impl<'a> Piece<'a> {
    /// Tries the whole scan first. Failing that, it cuts a piece along the query's own order, so that the client can
    /// pass rows on as they come; or along the index's; or at last along the primary key, which always makes progress.
    pub fn prove(mut self, budget: Budget, utmost: Budget, out: &mut Vec<u8>) -> Result<Gathered, ProveError> {
        let (state, scan) = (self.state, self.requirement.scan);
        let table = state.catalogue().table(scan.table).ok_or(ProveError::Unanswerable("it names no table"))?;
        // A large scan costs more at every node and at every byte of text, so it gets fewer of both.
        let size = scan.size().max(32);
        let budget = Budget { nodes: self.nodes_max.min(budget.nodes * 32 / size), bytes: budget.bytes * 32 / size };
        let index = choose::index(state, &self.requirement)?;

        // The budget does not bound memory, since a segment of 100 KB may add only two seals to the proof.
        let opened_bytes = state.0.storage.budget().proof_bytes() as usize;

        let is_limited = scan.rows.as_ref().is_some_and(|rows| rows.limit.is_some());
        if scan.after.is_empty() || is_limited {
            let tries = self.tries(index, opened_bytes);
            let whole =
                self.find_last(&tries, budget).and_then(|survey| self.write(index, &tries, &survey, budget, out));
            if let Some(rows) = unless_over_budget(whole)? {
                return Ok(rows);
            }
        }

        let key = &state.0.schema.shapes[state.0.schema.trie_number(scan.table, index, Era::Live)].key;
        let by_index = Order::total(key.columns().map(Sort::ascending), table, scan.versions);
        let by_primary_key = Order::total([], table, scan.versions);
        let roomy = Budget { nodes: utmost.nodes.min(2 * budget.nodes), bytes: utmost.bytes.min(2 * budget.bytes) };
        let by_query = scan.rows.iter().map(|rows| (index, &rows.order, roomy, opened_bytes));
        let last = (0, &by_primary_key, utmost, LAST_OPENED_BYTES_MAX);
        for (index, order, limit, opened_bytes_max) in by_query.chain([(index, &by_index, roomy, opened_bytes), last]) {
            (self.requirement.end, self.requirement.last) = (None, None);
            // Each step releases what it has opened before the next begins.
            let tries = self.tries(index, opened_bytes_max);
            let end = search::end_of_piece(&tries, &self.requirement, order, budget, limit, opened_bytes / 2);
            drop(tries);
            let Some(end) = unless_over_budget(end)? else { continue };
            self.requirement.end = end;
            // The search may read far more rows than the piece holds. The piece fits even if it shows them all.
            unless_over_budget(self.find_last(&self.tries(index, opened_bytes), limit).map(drop))?;
            let tries = self.tries(index, opened_bytes_max);
            if let Some(rows) = unless_over_budget(self.write(index, &tries, &Survey::default(), limit, out))? {
                return Ok(rows);
            }
        }
        Err(ProveError::Unanswerable("even one page of it is too large"))
    }

    /// Finds the last row that the limit lets in, so that later ones can stay sealed.
    fn find_last<'t>(&mut self, tries: &'t [Trie], budget: Budget) -> Result<Survey<'t>, Stop> {
        let (last, survey) = search::last_within_limit(tries, &self.requirement, budget)?;
        self.requirement.last = last;
        Ok(survey)
    }

    /// Writes the piece, or nothing.
    fn write(
        &self,
        index: u8,
        tries: &[Trie],
        survey: &Survey,
        budget: Budget,
        out: &mut Vec<u8>,
    ) -> Result<Gathered, Stop> {
        let (start, mut gathered) = (out.len(), Gathered::new());
        let last = self.requirement.last.as_ref().map(|last| last.position.clone());
        wire::put(out, &PieceHead { index, end: self.requirement.end.clone(), last });
        let mut left = Budget { bytes: start + budget.bytes, ..budget };
        for (n, trie) in tries.iter().enumerate() {
            let (writer, gathered) = (ProofWriter::new(trie.layout, out), self.gathers.then_some(&mut gathered));
            let pruning = Pruning { trie, requirement: &self.requirement, left: &mut left, gathered, writer };
            pruning.write(survey, survey.top(n)).inspect_err(|_| out.truncate(start))?;
            self.state.0.tries.path(trie.position).for_each(|sibling| out.extend_from_slice(&sibling.0));
        }
        self.requirement.scan.rows.iter().for_each(|rows| rows.arrange(&mut gathered));
        Ok(gathered)
    }

    /// Together they open at most about `opened_bytes_max`.
    fn tries(&self, index: u8, opened_bytes_max: usize) -> Vec<Trie<'a>> {
        let room = Rc::new(Cell::new(opened_bytes_max));
        let (state, table) = (self.state, self.requirement.scan.table);
        let open = |&era| {
            let position = state.0.schema.trie_number(table, index, era);
            let walk = state.walk(position);
            let top = state.0.roots[position].node();
            Trie { layout: walk.shape().layout(), walk, top, era, position, room: room.clone(), counted: 0.into() }
        };
        self.requirement.eras().iter().map(open).collect()
    }
}

/// One of the tries that a piece covers.
pub struct Trie<'a> {
    pub walk: Walk<'a>,
    pub top: Option<Node<'a>>,
    pub layout: &'a Layout,
    era: Era,
    position: usize,
    /// How many more bytes the piece's tries may open.
    room: Rc<Cell<usize>>,
    /// How many of the walk's bytes have been taken from that.
    counted: Cell<usize>,
}

impl Trie<'_> {
    #[inline]
    pub fn open<'n>(&'n self, node: Node<'n>) -> Result<Opened<'n>, Stop> {
        let opened = self.walk.open(node)?;
        self.count_opened().map(|()| opened)
    }

    /// [`Walk::visit_all`], within the limit on memory.
    #[inline]
    pub fn visit_all<'n>(
        &'n self,
        top: Node<'n>,
        mut visit: impl FnMut(usize, Option<&'n [u8]>) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        self.walk.visit_all(top, |weight, row| self.count_opened().and_then(|()| visit(weight, row)))
    }

    #[inline]
    fn count_opened(&self) -> Result<(), Stop> {
        let opened_bytes = self.walk.opened_bytes();
        let room = self.room.get().checked_sub(opened_bytes - self.counted.replace(opened_bytes));
        self.room.set(room.ok_or(Stop::OverBudget)?);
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

fn unless_over_budget<T>(attempt: Result<T, Stop>) -> Result<Option<T>, StoreError> {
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
