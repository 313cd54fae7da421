//! Whether one server may be asked to go on from the cursors of another.
//!
//! Any cursor gives true rows, but a bad one can make them dear. If a scan asks for totals, a cursor on a column that the
//! index does not summarise forces open every subtree that a summary would have answered for. If it has a limit, such a
//! cursor can put the first remaining rows out of the index's reach. Either way a lookup becomes a full scan.

use super::Answer;
use troth_model::{Catalogue, Cursor, Index, Order, Scan, Sort};

/// An honest page of narrow rows holds about three times as many.
const BATCH_ROWS_MIN: usize = 4096;

/// What an answer's cursors could do to the next server. The variants go from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Handover {
    /// The rest of the answer opens no subtree that the whole would not have opened.
    Harmless,
    /// They are in orders that honest servers use, but they may defeat the index that suits the query.
    Costly,
    /// No honest server cuts like this. A few such cursors make a request too large to be answered.
    Unusable,
}

impl Handover {
    /// Judges one cursor, for a caller that pages through `scan` by itself.
    pub fn of_cursor(cursor: &Cursor, scan: &Scan, catalogue: &Catalogue) -> Self {
        judge(&cursor.order, scan, false, catalogue)
    }
}

impl Answer {
    /// Judges all the cursors that the rest of the answer depends on.
    pub fn handover(&self, catalogue: &Catalogue) -> Handover {
        let mut worst = Handover::Harmless;
        let mut note = |scan: &Scan, cursors: &[Cursor], is_in_order| {
            for cursor in cursors {
                worst = worst.max(judge(&cursor.order, scan, is_in_order, catalogue));
            }
        };
        self.own.search().into_iter().for_each(|scan| note(scan, &scan.after, false));
        self.erasures.counting.iter().for_each(|scan| note(scan, &scan.after, false));
        self.reader.unfinished().into_iter().for_each(|scan| note(scan, &scan.after, self.plan.read_in_order));
        self.waiting.iter().for_each(|batch| note(&self.plan.sources[batch.source].scan, batch.ends(), false));

        // Each batch of a join may cost a scan of the next table. A liar could cut a batch for every row, and leave those
        // scans to the others.
        let has_more_batches = self.waiting.len() > 1 || self.reader.unfinished().is_some();
        let is_fragmented = has_more_batches && self.waiting.iter().any(|batch| batch.len() < BATCH_ROWS_MIN);
        // The partners of a whole batch of an ordered join must fit in memory, and its server chose how large it is.
        let holds_rows_back = !self.plan.order.is_empty() && !self.waiting.is_empty();
        let is_cut = self.steps.as_ref().is_some_and(|steps| steps.carried.is_cut());
        worst.max(if is_fragmented || holds_rows_back || is_cut { Handover::Costly } else { Handover::Harmless })
    }
}

/// A scan that `is_in_order` is given a limit once the rows that wait for their turn fill the memory.
fn judge(order: &Order, scan: &Scan, is_in_order: bool, catalogue: &Catalogue) -> Handover {
    let is_querys = scan.rows.as_ref().is_some_and(|rows| rows.order == *order);
    if !is_querys && !is_order_of_an_index(order, scan, catalogue) {
        return Handover::Unusable;
    }
    let wants_every_row = !is_in_order && scan.rows.as_ref().is_some_and(|rows| rows.limit.is_none());
    if scan.totals.is_none() && (is_querys || wants_every_row) { Handover::Harmless } else { Handover::Costly }
}

/// Only a ready index counts, since no honest server can walk along another.
pub(crate) fn is_order_of_an_index(order: &Order, scan: &Scan, catalogue: &Catalogue) -> bool {
    let Some(table) = catalogue.table(scan.table) else { return false };
    let order_of =
        |index: &Index| Some(Order::total(index.key(table)?.columns().map(Sort::ascending), table, scan.versions));
    table.ready_indexes().any(|(_, index)| order_of(index).as_ref() == Some(order))
}
