//! Proving a scan's totals from a materialized view, where that takes fewer bytes than any index.

use super::{Gathered, Piece};
use crate::{
    choose,
    prove::{Budget, plan::Plan, trie::unless_over_budget},
};
use troth_model::{Condition, MaterializedView, Requirement, Table};
use troth_trie::StoreError;

/// A proof that is no larger than this comes from an index. A browser loads the code for views only once it meets one.
const SMALL_PROOF_BYTES: usize = 8 << 10;
/// So many of the views that fit are tried within so many bytes, round by round. A poor one thus costs little while there is a
/// good one, and a table with many views does not multiply the work of a query that none serves well.
const ROUNDS: [(usize, usize); 2] = [(8, 64 << 10), (2, usize::MAX)];

/// A view that can stand for the scan.
struct Candidate<'a> {
    view: &'a MaterializedView,
    trie: usize,
    is_narrowed: bool,
    groups: u64,
}

/// A whole piece, and the rows that later scans are linked to.
type Proof = (Vec<u8>, Gathered);

impl Piece<'_> {
    /// Writes the whole piece if one of the views of `table` can stand for it. If an index is better, it may write nothing.
    pub(super) fn prove_by_view(
        &self,
        table: &Table,
        budget: Budget,
        out: &mut Vec<u8>,
    ) -> Result<Option<Gathered>, StoreError> {
        let Self { state, requirement, .. } = self;
        let (scan, small) = (requirement.scan, SMALL_PROOF_BYTES.min(budget.bytes));
        if scan.only_totals().is_none() || state.0.schema.views(scan.table).is_empty() {
            return Ok(None);
        }
        // This is quicker than finding out which views fit.
        if let Some(rows) = self.prove_by_plain_index(Budget { bytes: small, ..budget }, out)? {
            return Ok(Some(rows));
        }
        let candidates = self.candidates(table)?;
        if candidates.is_empty() || Plan::is_within(state, requirement, small)? {
            return Ok(None);
        }
        for (views, bytes_max) in ROUNDS {
            let mut best: Option<Proof> = None;
            for candidate in candidates.iter().take(views) {
                let bytes = best.as_ref().map_or(bytes_max.min(budget.bytes), |(proof, _)| proof.len());
                let proof = self.proof_by(table, candidate, Budget { bytes, ..budget })?;
                best = proof.filter(|(proof, _)| proof.len() < bytes).or(best);
            }
            let Some((proof, rows)) = best else { continue };
            if proof.len() > SMALL_PROOF_BYTES && Plan::is_within(state, requirement, proof.len())? {
                break;
            }
            out.extend(proof);
            return Ok(Some(rows));
        }
        Ok(None)
    }

    /// Writes the whole piece if an index was plainly made for it and the proof fits. That is quicker than pricing it.
    fn prove_by_plain_index(&self, budget: Budget, out: &mut Vec<u8>) -> Result<Option<Gathered>, StoreError> {
        let is_whole = self.requirement.scan.after.is_empty();
        let Some(index) = choose::plain_index_to_prove(self.state, &self.requirement).filter(|_| is_whole) else {
            return Ok(None);
        };
        let mut piece = Piece { requirement: self.requirement.clone(), ..*self };
        unless_over_budget(piece.prove_whole(&Plan::whole(index), budget, out))
    }

    /// The views that fit, with the most promising first: those that can leave groups out, and then the smallest.
    fn candidates(&self, table: &Table) -> Result<Vec<Candidate<'_>>, StoreError> {
        let mut candidates = Vec::new();
        for &(trie, ref view) in self.state.0.schema.views(self.requirement.scan.table) {
            let fits = |is_narrowed| self.requirement.over(table, view, is_narrowed).is_some();
            if fits(false) {
                // A later scan is linked to all the groups.
                let is_narrowed = !self.gathers && fits(true);
                candidates.push(Candidate { view, trie, is_narrowed, groups: self.state.rows_in(trie)? });
            }
        }
        candidates.sort_by_key(|candidate| (!candidate.is_narrowed, candidate.groups));
        Ok(candidates)
    }

    /// It is `None` if the proof is over the budget.
    fn proof_by(&self, table: &Table, candidate: &Candidate, budget: Budget) -> Result<Option<Proof>, StoreError> {
        let Candidate { view, trie, is_narrowed, .. } = *candidate;
        // A view's scan copies the values of the links, so only one is held at a time.
        let Some(over) = self.requirement.over(table, view, is_narrowed) else { return Ok(None) };
        let plan = Plan { is_narrowed: Some(is_narrowed), ..Plan::whole(self.state.0.schema.shapes[trie].id.index) };
        let mut piece = Piece { requirement: Requirement::new(&over.scan, Condition::TRUE, None), ..*self };
        let mut proof = Vec::new();
        let rows = piece.prove_whole(&plan, budget, &mut proof);
        Ok(unless_over_budget(rows)?.map(|rows| (proof, rows.iter().map(|row| over.linked_row(row)).collect())))
    }
}
