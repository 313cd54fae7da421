//! Reads the first table of a plan, in order if the plan needs that.
//!
//! A server cuts pieces along whichever index it likes, so the first rows of the order may lie in any piece. The reader
//! therefore works in *rounds*. A round goes through all the pieces and keeps only the first rows it has met: as many as
//! the limit asks, or as fit in memory. The next round starts after the last of those. So a result of any size comes in
//! order, in bounded memory. With an index that suits, a round is one reply.

use std::mem;

use troth_model::{Comparison, Condition, Cursor, Group, Rows, Scan, Sort, Value, row, sorting};
use troth_sql::Plan;

use super::{AnswerBudget, Row, join};
use crate::Piece;

#[derive(Clone, Debug)]
pub struct Reader {
    /// What remains of this round. Its limit is how many rows the round may still yield.
    scan: Scan,
    /// The first rows of this round's pieces so far, in order.
    best: Vec<Row>,
    /// Totals that came with the rows, and have not been taken yet.
    page_totals: Option<Group>,
    /// How many rows it has yielded.
    yielded: u64,
    state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    InRound,
    BetweenRounds,
    Done,
}

impl Reader {
    pub fn new(plan: &Plan) -> Reader {
        let scan = plan.sources[0].scan.clone();
        Reader { scan, best: Vec::new(), page_totals: None, yielded: 0, state: State::InRound }
    }

    pub fn is_done(&self) -> bool {
        self.state == State::Done
    }

    /// Those that wait for the end of the round.
    pub fn rows(&self) -> &[Row] {
        &self.best
    }

    /// What remains to be read.
    pub fn unfinished(&self) -> Option<&Scan> {
        (!self.is_done()).then_some(&self.scan)
    }

    /// Whether some of the rows that match have yet to be counted.
    pub fn is_totalling(&self) -> bool {
        self.scan.totals.is_some() && !self.is_done()
    }

    pub fn take_page_totals(&mut self) -> Option<Group> {
        self.page_totals.take()
    }

    /// What to ask next, given how many rows the answer has so far.
    pub fn scans(&mut self, plan: &Plan, released: u64) -> Vec<Scan> {
        if let (State::BetweenRounds, Some(wanted)) = (self.state, &mut self.scan.rows) {
            // The more rows the rest of the plan has dropped, the more to ask for.
            let spare = self.yielded.saturating_sub(released).saturating_mul(3);
            wanted.limit =
                plan.rows_needed().map(|needed| needed.saturating_sub(released).saturating_add(spare).max(1));
            self.state = State::InRound;
        }
        let mut scan = self.scan.clone();
        let Some(last) = self.best.last() else { return join::followed_by_links(scan, 0, &[], plan) };
        // Rows that sort after a full round's last are of no use, and saying so lets summaries prune them.
        if let (Some(wanted), None) = (&self.scan.rows, &self.scan.totals)
            && wanted.limit == Some(self.best.len() as u64)
        {
            let sort = wanted.order.0[0];
            scan.condition =
                Condition::And(vec![scan.condition, no_later_than(sort, &last.values[sort.column.index()])]);
        }
        vec![scan]
    }

    /// Returns the rows that this piece settles, as joined rows.
    pub fn read(&mut self, mut piece: Piece, plan: &Plan, budget: AnswerBudget) -> Vec<Row> {
        let (source, end) = (&plan.sources[0], piece.end.take());
        if plan.totals_come_with_rows() {
            self.page_totals = mem::take(&mut piece.groups).into_iter().next().map(|(_, all)| all);
        }
        match &end {
            Some(end) => self.scan.resume(end.clone()),
            None => self.state = State::Done,
        }
        let mut rows = Row::all_of(piece, source);
        if plan.read_in_order {
            rows = self.settle(rows, end.as_ref(), budget);
        }
        let width = plan.width();
        rows.iter_mut().for_each(|row| row.widen(source, width));
        self.yielded += rows.len() as u64;
        rows
    }

    fn settle(&mut self, rows: Vec<Row>, end: Option<&Cursor>, budget: AnswerBudget) -> Vec<Row> {
        let wanted = self.scan.rows.as_mut().expect("a scan that is read in order asks for rows");
        keep_best(&mut self.best, rows, wanted);
        if end.is_some() {
            // A quarter, because these rows are copied as they are joined and shown.
            shrink_to(budget.memory_bytes / 4, &mut self.best, wanted);
        }
        let settled = match end {
            None => self.best.len(),
            // A piece that is cut in the very order wanted leaves nothing unseen before its end.
            Some(end) if end.order == wanted.order && self.scan.totals.is_none() => {
                self.best.partition_point(|row| end.reaches(&row::cells(&row.values)))
            }
            Some(_) => 0,
        };
        let unsettled = self.best.split_off(settled);
        let settled = mem::replace(&mut self.best, unsettled);
        wanted.limit = wanted.limit.map(|limit| limit - settled.len() as u64);
        // The round is full, so it may have left out later rows. The next looks at all of those again.
        if let (Some(0), Some(last)) = (wanted.limit, settled.last()) {
            let position = wanted.order.position(&row::cells(&last.values));
            self.scan.after = vec![Cursor { order: wanted.order.clone(), position }];
            self.scan.totals = None;
            self.state = State::BetweenRounds;
        }
        settled
    }
}

fn keep_best(best: &mut Vec<Row>, rows: Vec<Row>, wanted: &Rows) {
    if best.is_empty() {
        *best = rows;
    } else {
        best.extend(rows);
        sorting::sort_by(best, |a, b| wanted.order.compare(&a.values, &b.values));
        best.truncate(wanted.limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX));
    }
}

/// Lowers the round's limit until its rows fit. It keeps at least one, so that every round gets somewhere.
fn shrink_to(bytes: usize, best: &mut Vec<Row>, wanted: &mut Rows) {
    let mut used = 0;
    let overflowing = best.iter().position(|row| {
        used += row.bytes();
        used > bytes
    });
    if let Some(overflowing) = overflowing {
        best.truncate(overflowing.max(1));
        wanted.limit = Some(best.len() as u64);
    }
}

fn no_later_than(sort: Sort, value: &Value) -> Condition {
    let comparison = if sort.descending { Comparison::GreaterOrEqual } else { Comparison::LessOrEqual };
    let reached = Condition::Compare(sort.column, comparison, value.clone());
    match (value, sort.nulls_first) {
        (Value::Null, false) => Condition::TRUE,
        (_, false) => reached,
        (_, true) => Condition::Or(vec![Condition::IsNull(sort.column), reached]),
    }
}
