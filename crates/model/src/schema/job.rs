//! The work that a new index or constraint leaves to be done on the rows that its table already has.
//!
//! Jobs run one at a time, in the order of their numbers. So at most one index is half built, and a constraint is checked only
//! after the index that it needs. A job's progress is a row, since in the catalogue it would lengthen every reply.

use super::change::drop_index;
use crate::{
    Catalogue, Cell, Condition, IndexState, Malformed, Reason, Table, TableId, Value, row,
    system::jobs::{CURSOR, DETAIL, KIND, NUMBER, ROWS_DONE, ROWS_TOTAL, STATUS, SUBJECT, TABLE_ID, TABLE_NAME},
    wire,
};

/// A row of `troth_jobs`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Job {
    pub number: i64,
    pub kind: JobKind,
    /// The name that the table had when the job began.
    pub table: String,
    /// It is `None` under rules 2 and 3, where a table's name cannot change.
    pub table_id: Option<TableId>,
    /// The name of the index, the constraint or the view.
    pub name: String,
    pub status: JobStatus,
    pub rows_done: i64,
    /// How many rows there were to read at the last step.
    pub rows_total: Option<i64>,
    /// A constraint fails without one if the index that it needs could not be built.
    pub failure: Option<Reason>,
    /// The era of the last row that was read, and then its key in the primary index. It is empty before the first.
    /// A constraint that has failed under rules 5 has the [primary key of the row](Self::failed_row) here instead.
    pub cursor: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum JobKind {
    Index,
    Constraint,
    /// A materialized view.
    View,
}

impl JobKind {
    /// Whether the job fills the tries of one of its table's [`Table::indexes`].
    pub fn fills_tries(self) -> bool {
        self != Self::Constraint
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum JobStatus {
    Pending,
    Done,
    /// A row does not fit, so the index or the constraint has been removed.
    Failed,
    /// A later proposal has dropped the index or the constraint.
    Cancelled,
}

impl JobStatus {
    /// Selects the jobs that have this status.
    pub fn condition(self) -> Condition {
        Condition::equal(STATUS, <&str>::from(self).into())
    }
}

impl Job {
    /// The table must exist.
    pub fn new(number: i64, kind: JobKind, catalogue: &Catalogue, table: TableId, name: &str) -> Self {
        Self {
            number,
            kind,
            table: catalogue.tables()[usize::from(table.0)].name.clone(),
            table_id: catalogue.rules().has_permanent_ids.then_some(table),
            name: name.into(),
            status: JobStatus::Pending,
            rows_done: 0,
            rows_total: None,
            failure: None,
            cursor: Vec::new(),
        }
    }

    pub fn from_row(cells: &[Cell]) -> Result<Self, Malformed> {
        const UNSOUND: Malformed = Malformed("job");
        let cell = |column| row::cell(cells, column);
        let text = |column| cell(column).bytes().and_then(|bytes| str::from_utf8(bytes).ok()).ok_or(UNSOUND);
        let failure = cell(DETAIL).bytes().map(|bytes| wire::decode(bytes, Reason::BYTES_MAX, UNSOUND.0));
        Ok(Self {
            number: cell(NUMBER).int().ok_or(UNSOUND)?,
            kind: text(KIND)?.parse().map_err(|_| UNSOUND)?,
            table: text(TABLE_NAME)?.into(),
            table_id: cell(TABLE_ID).int().map(u16::try_from).transpose().map_err(|_| UNSOUND)?.map(TableId),
            name: text(SUBJECT)?.into(),
            status: text(STATUS)?.parse().map_err(|_| UNSOUND)?,
            rows_done: cell(ROWS_DONE).int().ok_or(UNSOUND)?,
            rows_total: cell(ROWS_TOTAL).int(),
            failure: failure.transpose()?,
            cursor: cell(CURSOR).bytes().ok_or(UNSOUND)?.into(),
        })
    }

    /// The encoded failure is kept in `detail`.
    pub fn to_row<'a>(&'a self, since: Cell<'a>, detail: &'a mut Option<Vec<u8>>) -> [Cell<'a>; 13] {
        let text = |text: &'a str| Cell::Bytes(text.as_bytes());
        *detail = self.failure.as_ref().map(wire::encode);
        [
            since,
            Cell::Null,
            Cell::Int(self.number),
            text(self.kind.into()),
            text(&self.table),
            text(&self.name),
            text(self.status.into()),
            Cell::Int(self.rows_done),
            self.rows_total.map_or(Cell::Null, Cell::Int),
            self.failure.as_ref().map_or(Cell::Null, |reason| text(reason.code())),
            detail.as_deref().map_or(Cell::Null, Cell::Bytes),
            Cell::Bytes(&self.cursor),
            self.table_id.map_or(Cell::Null, |id| Cell::Int(id.0.into())),
        ]
    }

    pub fn table_in<'c>(&self, catalogue: &'c Catalogue) -> Result<(TableId, &'c Table), Malformed> {
        let found = match self.table_id {
            Some(id) => catalogue.table(id).map(|table| (id, table)),
            None => catalogue.find(&self.table),
        };
        found.ok_or(Malformed("job: its table does not exist"))
    }

    /// Records which `row` has broken the constraint, since the reason withholds its text.
    pub fn note_failed_row(&mut self, table: &Table, row: &[Cell]) {
        let key = Vec::from_iter(table.primary_key.iter().map(|&column| row::cell(row, column).to_value()));
        self.cursor = wire::encode(&key);
    }

    /// Selects that row in the job's `table`, if the reason withholds any of its text.
    pub fn failed_row(&self, table: &Table) -> Option<Condition> {
        self.failure.clone().filter(|_| self.kind == JobKind::Constraint)?.has_withheld_text().then_some(())?;
        let key: Vec<Value> = wire::decode(&self.cursor, row::BYTES_MAX, "key of a row").ok()?;
        let equal = |(&column, value)| Condition::equal(column, value);
        Some(Condition::And(table.primary_key.iter().zip(key).map(equal).collect()))
    }

    /// The place of the index that the job builds.
    pub fn index_in(&self, table: &Table) -> Result<u8, Malformed> {
        let mut indexes = table.indexes.iter();
        let place = indexes.position(|index| index.state == IndexState::Building && index.name == self.name);
        place.map(|place| place as u8).ok_or(Malformed("job: its index is not being built"))
    }

    /// The catalogue once the job is done or has failed. A state sync applies this again, so it is part of the rules.
    pub fn conclude(&self, catalogue: &Catalogue) -> Result<Catalogue, Malformed> {
        let is_done = self.status == JobStatus::Done;
        let mut tables = catalogue.tables().to_vec();
        let mut annotations = catalogue.annotations().clone();
        let table = &mut tables[usize::from(self.table_in(catalogue)?.0.0)];
        match self.kind {
            JobKind::Index | JobKind::View => {
                let place = usize::from(self.index_in(table)?);
                table.indexes[place].state = if is_done { IndexState::Ready } else { IndexState::Dropped };
                if self.kind == JobKind::View && !is_done {
                    annotations.drop_view(&self.name);
                }
            }
            JobKind::Constraint => {
                let is_unique =
                    table.unchecked_rules.iter().any(|rule| rule.name == self.name && rule.kind.is_unique());
                let checked = table.unchecked_rules.extract_if(.., |rule| rule.name == self.name);
                table.rules.extend(checked.filter(|_| is_done));
                // A unique index goes with its constraint, unless another has come to need it.
                let own = table.ready_indexes().find(|(_, index)| index.name == self.name).map(|(place, _)| place);
                let mut without = table.clone();
                if is_unique && !is_done && own.is_some_and(|place| drop_index(&mut without, place.into()).is_ok()) {
                    *table = without;
                }
            }
        }
        // The record of a failed view's name can be longer than the name. A job must end even if the catalogue has no room for it.
        let without_record = |tables| {
            let mut annotations = catalogue.annotations().clone();
            annotations.forget_view(&self.name);
            catalogue.evolve_with(catalogue.rules(), tables, annotations)
        };
        let concluded = match catalogue.evolve_with(catalogue.rules(), tables.clone(), annotations) {
            Err(_) if self.kind == JobKind::View && !is_done => without_record(tables),
            concluded => concluded,
        };
        concluded.map_err(|_| Malformed("catalogue after a job"))
    }
}
