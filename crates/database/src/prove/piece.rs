//! Proving one piece of a scan: choose an index, decide how far the piece goes, and prune by the one rule.

mod percentiles;
mod view;

use super::{
    Budget, ProveError,
    frontier::Survey,
    plan::{self, Plan},
    prune::{Pruning, Reuse},
    search,
    steps::{Recording, STEPS_BYTES_MAX, Steps},
    subproof::Subproof,
    trie::{Stop, Trie, unless_over_budget},
};
use crate::State;
use troth_model::{
    Era, Order, Part, Requirement, Split, Value,
    proof::{PieceHead, ProofWriter},
    wire,
};
use troth_trie::{Memo, StoreError};

/// What the last attempt at a piece may open. It must not fail, and it needs no limit of its own: its search stops at half
/// of the usual limit, and beyond that it opens only the paths to the page's ends.
const LAST_OPENED_BYTES_MAX: usize = 128 << 20;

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

        if self.prove_by_spans(table, budget, out)? {
            return Ok(Gathered::new());
        }
        if let Some(rows) = self.prove_by_view(table, budget, out)? {
            return Ok(rows);
        }
        let roomy = Budget { nodes: utmost.nodes.min(2 * budget.nodes), bytes: utmost.bytes.min(2 * budget.bytes) };

        // A split is tried first if it promises less. If its parts turn out too large, one index proves it all.
        for later_bytes_max in [budget.bytes / 2, 0] {
            let plan = Plan::new(state, &self.requirement, later_bytes_max)?;
            if let Some(rows) = self.prove_by(&plan, budget, roomy, out)? {
                return Ok(rows);
            } else if plan.split.is_none() {
                break;
            }
        }
        let (plan, by_primary_key) = (Plan::whole(0), Order::total([], table, scan.versions));
        let cut =
            Cut { along: &plan.parts, order: &by_primary_key, limit: utmost, opened_bytes_max: LAST_OPENED_BYTES_MAX };
        self.prove_page(&plan, cut, budget, out)?.ok_or(ProveError::Unanswerable("even one page of it is too large"))
    }

    /// `None` if neither the whole scan nor a page of it fits.
    fn prove_by(
        &mut self,
        plan: &Plan,
        budget: Budget,
        roomy: Budget,
        out: &mut Vec<u8>,
    ) -> Result<Option<Gathered>, StoreError> {
        let (scan, schema, opened_bytes_max) = (self.requirement.scan, &self.state.0.schema, self.opened_bytes_max());
        let is_limited = scan.rows.as_ref().is_some_and(|rows| rows.limit.is_some());
        if scan.after.is_empty() || is_limited {
            (self.requirement.end, self.requirement.last) = (None, None);
            if let Some(rows) = unless_over_budget(self.prove_whole(plan, budget, out))? {
                return Ok(Some(rows));
            }
        }

        let by_index =
            plan::order_of(&schema.shapes[schema.trie_number(scan.table, plan.parts[0].index, Era::Live)], scan);
        let by_query = scan.rows.iter().map(|rows| (&plan.parts[..], &rows.order));
        for (along, order) in by_query.chain([(&plan.parts[..1], &by_index)]) {
            if let Some(rows) =
                self.prove_page(plan, Cut { along, order, limit: roomy, opened_bytes_max }, budget, out)?
            {
                return Ok(Some(rows));
            }
        }
        Ok(None)
    }

    /// Writes all that is left of the scan, or nothing.
    fn prove_whole(&mut self, plan: &Plan, budget: Budget, out: &mut Vec<u8>) -> Result<Gathered, Stop> {
        let tries = self.tries(&plan.parts, self.opened_bytes_max());
        let may_reuse = !self.gathers && plan.split.is_none();
        let memo = may_reuse.then(|| Subproof::memo(self.state, &tries, &self.requirement, budget)).flatten();
        let subproof = memo.as_ref().map_or(Ok(None), |memo| Subproof::of(memo, &tries[0], &self.requirement))?;
        if let Some(subproof @ Subproof { top, path, .. }) = &subproof
            && let Some((last, earlier, is_current)) = subproof.kept()
        {
            self.requirement.last = last;
            if is_current {
                let reuse = Reuse::Replay { top: *top, steps: earlier.bytes };
                return self.write(plan, &tries, path, Some(reuse), budget, out);
            } else if self.write_with_same_rows(plan, &tries, subproof, earlier, budget, out)? {
                return Ok(Gathered::new());
            }
            self.requirement.last = None;
        }
        let (survey, mut recording) = (self.find_last(&tries, budget)?, Recording::default());
        let earlier = Steps::default();
        let reuse =
            subproof.as_ref().map(|subproof| Reuse::Record { top: subproof.top, recording: &mut recording, earlier });
        let rows = self.write(plan, &tries, &survey, reuse, budget, out)?;
        subproof.iter().for_each(|subproof| subproof.keep(&self.requirement.last, &recording));
        memo.iter().for_each(Memo::note_worked_out);
        Ok(rows)
    }

    /// Writes the piece if it shows just the rows of the `earlier` steps, whose last row the requirement has. Returns whether it did.
    fn write_with_same_rows(
        &self,
        plan: &Plan,
        tries: &[Trie],
        subproof: &Subproof,
        earlier: Steps,
        budget: Budget,
        out: &mut Vec<u8>,
    ) -> Result<bool, StoreError> {
        let (start, mut recording) = (out.len(), Recording::default());
        let reuse = Reuse::Record { top: subproof.top, recording: &mut recording, earlier };
        let budget = Budget { bytes: budget.bytes.min(2 * STEPS_BYTES_MAX), ..budget };
        let is_same = unless_over_budget(self.write(plan, tries, &subproof.path, Some(reuse), budget, out))?.is_some()
            && recording.steps().is_some_and(|steps| steps.shows_the_rows_of(earlier));
        if is_same {
            subproof.keep(&self.requirement.last, &recording);
        } else {
            out.truncate(start);
        }
        Ok(is_same)
    }

    fn prove_page(
        &mut self,
        plan: &Plan,
        cut: Cut,
        budget: Budget,
        out: &mut Vec<u8>,
    ) -> Result<Option<Gathered>, StoreError> {
        let (Cut { along, order, limit, opened_bytes_max }, opened_bytes) = (cut, self.opened_bytes_max());
        (self.requirement.end, self.requirement.last) = (None, None);
        // Each step releases what it has opened before the next begins.
        let tries = self.tries(along, opened_bytes_max);
        let end = search::end_of_piece(&tries, &self.requirement, order, budget, limit, opened_bytes / 2);
        drop(tries);
        let Some(end) = unless_over_budget(end)? else { return Ok(None) };
        self.requirement.end = end;
        // The search may read far more rows than the piece holds. The piece fits even if it shows them all.
        unless_over_budget(self.find_last(&self.tries(&plan.parts, opened_bytes), limit).map(drop))?;
        let tries = self.tries(&plan.parts, opened_bytes_max);
        unless_over_budget(self.write(plan, &tries, &Survey::default(), None, limit, out))
    }

    /// The budget does not bound memory, since a segment of 100 KB may add only two seals to the proof.
    fn opened_bytes_max(&self) -> usize {
        self.state.0.storage.budget().proof_bytes() as usize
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
        plan: &Plan,
        tries: &[Trie],
        survey: &Survey,
        mut reuse: Option<Reuse>,
        budget: Budget,
        out: &mut Vec<u8>,
    ) -> Result<Gathered, Stop> {
        let (start, mut gathered) = (out.len(), Gathered::new());
        let last = self.requirement.last.as_ref().map(|last| last.position.clone());
        let index = if plan.split.is_some() { Split::INDEX } else { plan.parts[0].index };
        wire::put(out, &PieceHead { index, end: self.requirement.end.clone(), last });
        plan.split.iter().for_each(|split| split.write(out));
        plan.is_narrowed.iter().for_each(|is_narrowed| wire::put(out, is_narrowed));
        let mut left = Budget { bytes: start + budget.bytes, ..budget };
        for (n, trie) in tries.iter().enumerate() {
            let (writer, gathered) = (ProofWriter::new(trie.layout, out), self.gathers.then_some(&mut gathered));
            let (requirement, left) = (&self.requirement, &mut left);
            let pruning = Pruning { trie, requirement, left, gathered, writer, recording: None, unhashed: None };
            let written = pruning.write(survey, survey.top(n), reuse.take());
            if let Some(mut unhashed) = written.inspect_err(|_| out.truncate(start))? {
                unhashed.complete_proof(out);
            }
            self.state.0.tries.path(trie.position).for_each(|sibling| out.extend_from_slice(&sibling.0));
        }
        self.requirement.scan.rows.iter().for_each(|rows| rows.arrange(&mut gathered));
        Ok(gathered)
    }

    fn tries<'p>(&self, parts: &'p [Part], opened_bytes_max: usize) -> Vec<Trie<'p>>
    where
        'a: 'p,
    {
        Trie::of_parts(self.state, &self.requirement, parts, opened_bytes_max)
    }
}

/// One way to cut a page.
struct Cut<'c> {
    /// The parts whose rows decide where it ends.
    along: &'c [Part],
    order: &'c Order,
    limit: Budget,
    opened_bytes_max: usize,
}
