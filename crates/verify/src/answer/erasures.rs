//! Holds an answer to the erasures of the columns that decide it.
//!
//! An erasure changes the past, so it is the one write against which a pinned height is no protection. Between two pages it can
//! move a row behind a cursor, or into another group. And a search for a text cannot show what it would have found before an
//! erasure. So an answer that filters, groups, sorts or is paged by an erasable column ends with one more query, which counts
//! that column's rows in `troth_erasures` as of the newest header that proved a page. If any is later than the oldest such
//! header, the answer fails. Otherwise the count comes with it.

use troth_model::{
    Catalogue, ColumnId, Condition, Height, Measure, Moment, Query, Scan, TableId, Tally, Totals, Value, Version,
    system::erasures,
};
use troth_sql::Plan;

use super::{Answer, AnswerError, budget};
use crate::Piece;

#[derive(Clone, Debug, Default)]
pub struct ErasureCheck {
    /// The lowest and the highest of the headers that have proven a page.
    heights: Option<(Height, Height)>,
    /// Each table that has been read, with how many erasable columns it had then.
    tables: Vec<(TableId, usize)>,
    ledger: Option<TableId>,
    /// The erasable columns that decide the answer.
    columns: Vec<(TableId, ColumnId)>,
    /// What is left to count, once all rows have been read.
    pub counting: Option<Scan>,
    pub count: u64,
}

impl ErasureCheck {
    /// Call it with each reply's catalogue. The reply answers `asked`, which is a query for `plan`.
    pub fn follow(&mut self, plan: &Plan, asked: &Query, catalogue: &Catalogue) -> Result<(), AnswerError> {
        if self.counting.is_some() {
            return Ok(());
        }
        let erasable_in = |id| catalogue.table(id).map_or(0, |table| table.erasable_columns().count());
        for scan in &asked.scans {
            if self.tables.iter().all(|(known, _)| *known != scan.table) {
                self.tables.push((scan.table, erasable_in(scan.table)));
            }
        }
        // Nothing has been noted of a column that a proposal has only just erased.
        if self.tables.iter().any(|&(id, count)| count != erasable_in(id)) {
            return Err(AnswerError::Erased);
        }
        if self.tables.iter().any(|&(_, count)| count > 0) {
            self.note_columns(plan, asked, catalogue);
        }
        Ok(())
    }

    /// It stays a function so that crates/wasm/deferred.txt can name it.
    #[inline(never)]
    fn note_columns(&mut self, plan: &Plan, asked: &Query, catalogue: &Catalogue) {
        self.ledger = catalogue.find(erasures::NAME).map(|(id, _)| id);
        for &(id, _) in &self.tables {
            let decides = |cell| {
                asked.scans.iter().any(|scan| scan.table == id && scan.depends_on(cell))
                    || plan.sources.iter().any(|source| source.scan.table == id && plan.is_decided_by(source, cell))
            };
            for erasable in catalogue.table(id).into_iter().flat_map(|table| table.erasable_columns()) {
                if !self.columns.contains(&(id, erasable.column)) && erasable.cells().any(decides) {
                    self.columns.push((id, erasable.column));
                }
            }
        }
    }

    pub fn note_header(&mut self, height: Height) {
        let (lowest, highest) = self.heights.unwrap_or((height, height));
        self.heights = Some((lowest.min(height), highest.max(height)));
    }

    /// Returns the query that an answer must end with once all its rows have been read, if it needs one.
    pub fn begin(&mut self) -> Option<Query> {
        self.ledger.filter(|_| !self.columns.is_empty()).and_then(|ledger| self.begin_counting(ledger))
    }

    /// It stays a function so that crates/wasm/deferred.txt can name it.
    #[inline(never)]
    fn begin_counting(&mut self, ledger: TableId) -> Option<Query> {
        let of_column = |&(table, column): &(TableId, ColumnId)| {
            let ids = [(erasures::TABLE_ID, i64::from(table.0)), (erasures::COLUMN_ID, column.0.into())];
            Condition::And(ids.map(|(column, id)| Condition::equal(column, id.into())).into())
        };
        let totals = Some(Totals { measures: vec![Measure::Max(ColumnId::SINCE)], ..Totals::default() });
        let condition = Condition::Or(self.columns.iter().map(of_column).collect());
        self.counting = Some(Scan { totals, ..Scan::new(ledger, condition) });
        self.query()
    }

    fn query(&self) -> Option<Query> {
        Some(Query { as_of: Moment::Height(self.heights?.1), scans: vec![self.counting.clone()?] })
    }
}

impl Answer {
    /// How many values have been erased in the columns by which the answer filters, groups or sorts. It is final once the answer
    /// is complete. Unless it is 0, the query may once have had another answer as of the same height.
    pub fn erasures(&self) -> u64 {
        self.erasures.count
    }

    /// Takes the reply to the check's own query. It stays a function so that crates/wasm/deferred.txt can name it.
    #[inline(never)]
    pub(super) fn count_erasures(&mut self, mut pieces: Vec<Piece>) -> Result<(), AnswerError> {
        self.fruitless_bytes += budget::charge(&pieces);
        let (check, piece) = (&mut self.erasures, pieces.remove(0));
        let first_header = Version::end_of(check.heights.map_or(Height(0), |(lowest, _)| lowest));
        for group in piece.groups.values() {
            check.count += group.rows;
            if matches!(group.tallies[..], [Tally::Max(Value::Int(newest))] if newest > first_header.0) {
                return Err(AnswerError::Erased);
            }
        }
        let Some((cursor, scan)) = piece.end.zip(check.counting.as_mut()) else {
            self.query = None;
            return Ok(());
        };
        scan.resume(cursor);
        self.query = check.query();
        self.budget.allow_proof(self.fruitless_bytes)
    }
}
