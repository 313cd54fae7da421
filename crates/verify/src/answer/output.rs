//! The last steps: the select list, totals OVER (), DISTINCT, ORDER BY, OFFSET and LIMIT.

use std::collections::BTreeSet;
use std::mem;

use troth_model::{Cursor, Datum, Group, sorting};
use troth_sql::{Operand, Plan, SortKey, Total, ValueError};

use super::groups::collect_exact;
use super::{AnswerError, budget};

/// A row with more values than this is measured before it is made, since each value can take 64 KiB.
const WIDE_ROW_VALUES: usize = 128;

#[derive(Clone, Debug)]
pub struct Output {
    /// One for each of the plan's windows.
    totals: Vec<Total>,
    /// For DISTINCT, the rows met.
    seen: BTreeSet<Vec<Operand>>,
    /// Rows whose place or totals may still change.
    held: Vec<Held>,
    /// How many rows have got their place, also those that OFFSET skips.
    released: u64,
    shown: u64,
    ready: Vec<Vec<Datum>>,
    /// Instead of those, if the plan has no headings.
    operands: Vec<Vec<Operand>>,
    last_place: Option<Cursor>,
    last_keys: Vec<Operand>,
}

#[derive(Clone, Debug)]
struct Held {
    /// If the plan has no headings, the outputs follow these, and `row` is empty.
    sort_keys: Vec<Operand>,
    row: Vec<Datum>,
    /// See [`super::ReadSetBuilder::place`].
    place: Option<Cursor>,
}

impl Output {
    pub fn new(plan: &Plan) -> Output {
        let totals = vec![Total::NONE; plan.windows.len()];
        Output {
            totals,
            seen: BTreeSet::new(),
            held: Vec::new(),
            released: 0,
            shown: 0,
            ready: Vec::new(),
            operands: Vec::new(),
            last_place: None,
            last_keys: Vec::new(),
        }
    }

    pub fn released(&self) -> u64 {
        self.released
    }

    pub fn shown(&self) -> u64 {
        self.shown
    }

    /// That of the last row released.
    pub fn last_place(&self) -> Option<&Cursor> {
        self.last_place.as_ref()
    }

    /// The sort keys of the last row released, if the client sorts.
    pub fn last_keys(&self) -> &[Operand] {
        &self.last_keys
    }

    /// How many more rows it takes to reach the limit.
    pub fn lacking(&self, plan: &Plan) -> Option<u64> {
        plan.rows_needed().map(|needed| needed - self.released)
    }

    pub fn ready_bytes(&self) -> usize {
        bytes_of_rows(&self.ready)
    }

    pub fn take_operands(&mut self) -> Vec<Vec<Operand>> {
        mem::take(&mut self.operands)
    }

    pub fn take(&mut self) -> Vec<Vec<Datum>> {
        mem::take(&mut self.ready)
    }

    /// Counts the rows of a piece towards the windows, from the totals that came with it.
    pub fn add_totals(&mut self, plan: &Plan, all: &Group, room: &mut usize) -> Result<(), AnswerError> {
        self.count(plan, &[] as &[Operand], Some(all), room)
    }

    /// Takes roughly the memory of the row from `room`, and fails if that is not enough.
    pub fn add(
        &mut self,
        plan: &Plan,
        row: &[impl Clone + Into<Operand>],
        place: Option<Cursor>,
        room: &mut usize,
    ) -> Result<(), AnswerError> {
        if !plan.totals_come_with_rows() {
            self.count(plan, row, None, room)?;
        }
        let values = plan.outputs.iter().map(|output| output.evaluate(row));
        let sort_keys = plan.order.iter().map(|key| key.by.evaluate(row));
        // DISTINCT keeps a second copy.
        let copies = 1 + usize::from(plan.distinct);
        if plan.outputs.len() + plan.order.len() > WIDE_ROW_VALUES {
            let mut left = *room;
            for value in values.clone().chain(sort_keys.clone()) {
                if let Ok(Operand::Bytes(bytes)) = value {
                    budget::spend(&mut left, copies * bytes.len())?;
                }
            }
        }
        if plan.distinct && !self.seen.insert(collect_exact(values.clone())?) {
            return Ok(());
        }
        let mut shown = Vec::with_capacity(plan.headings.len());
        for (heading, value) in plan.headings.iter().zip(values.clone()) {
            shown.push(heading.kind.show_checked(value?)?);
        }
        let mut sort_keys = collect_exact(sort_keys)?;
        if plan.headings.is_empty() {
            sort_keys.reserve_exact(plan.outputs.len());
            sort_keys.append(&mut collect_exact(values)?);
        }
        budget::spend(room, copies * self.held.push_mut(Held { sort_keys, row: shown, place }).bytes())
    }

    /// Sorts the rows held, and forgets those that can no longer come within the limit.
    pub fn trim(&mut self, plan: &Plan) {
        sorting::sort_by(&mut self.held, |a, b| SortKey::compare(&plan.order, &a.sort_keys, &b.sort_keys));
        self.held.truncate(self.lacking(plan).and_then(|rows| rows.try_into().ok()).unwrap_or(usize::MAX));
    }

    /// Makes the trimmed rows final. The caller knows that the totals are whole, and that no later row sorts earlier.
    pub fn release(&mut self, plan: &Plan) -> Result<(), ValueError> {
        let totals = plan.windows.iter().zip(&self.totals).map(|(window, total)| total.result(&window.aggregate));
        let totals = collect_exact(totals)?;
        for Held { mut row, place, mut sort_keys } in self.held.drain(..) {
            (self.released, self.last_place) = (self.released + 1, place);
            let mut operands = sort_keys.split_off(plan.order.len());
            self.last_keys = sort_keys;
            if self.released <= plan.offset {
                continue;
            }
            for (window, total) in plan.windows.iter().zip(totals.iter().cloned()) {
                match plan.headings.get(window.output) {
                    Some(heading) => row[window.output] = heading.kind.show_checked(total)?,
                    None => operands[window.output] = total,
                }
            }
            if plan.headings.is_empty() {
                self.operands.push(operands);
            } else {
                self.ready.push(row);
            }
            self.shown += 1;
        }
        Ok(())
    }

    /// Roughly the memory taken by all that is not yet final.
    pub fn bytes(&self) -> usize {
        let (seen, totals) =
            (self.seen.iter().map(|row| 64 + Operand::bytes_of(row)), self.totals.iter().map(Total::bytes));
        self.held.iter().map(Held::bytes).chain(seen).chain(totals).sum()
    }

    fn count(
        &mut self,
        plan: &Plan,
        row: &[impl Clone + Into<Operand>],
        group: Option<&Group>,
        room: &mut usize,
    ) -> Result<(), AnswerError> {
        self.totals
            .iter_mut()
            .zip(&plan.windows)
            .try_for_each(|(total, window)| budget::spend(room, total.add(&window.aggregate, row, group)?))
    }
}

impl Held {
    fn bytes(&self) -> usize {
        // The vector that holds them may be half empty.
        2 * mem::size_of::<Held>() + Operand::bytes_of(&self.sort_keys) + row_bytes(&self.row)
    }
}

pub fn bytes_of_rows(rows: &[Vec<Datum>]) -> usize {
    rows.iter().map(|row| mem::size_of_val(row) + row_bytes(row)).sum()
}

fn row_bytes(row: &[Datum]) -> usize {
    let text = |datum: &Datum| match datum {
        Datum::Text(text) => text.len(),
        Datum::Bytes(bytes) => bytes.len(),
        _ => 0,
    };
    mem::size_of_val(row) + row.iter().map(text).sum::<usize>()
}
