//! The notice that a network gives of each change of its committee. It bounds how long a publisher's check stays true.
//!
//! Only a network that has set a period has the table `troth_notices`. That has at most one row, which the first change to be
//! announced writes. Until then the period is the default of the column `seconds`, so a genesis state needs no row.

use crate::{
    Catalogue, Cell, Column, ColumnId, Condition, Hash, Moment, Order, Query, Rows, Scan, Table, TableId, Type, Value,
    row, system,
};

const NAME: &str = "troth_notices";
const NUMBER: ColumnId = ColumnId(2);
const SECONDS: ColumnId = ColumnId(3);
const PROPOSAL: ColumnId = ColumnId(4);
const DUE_AT: ColumnId = ColumnId(5);
const NEXT_COMMITTEE: ColumnId = ColumnId(6);
const NEXT_SECONDS: ColumnId = ColumnId(7);

/// The row of `troth_notices`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Notice {
    /// How long a change of the validators, of the rules or of this period waits after its `ENACT`.
    pub seconds: u16,
    pub pending: Option<PendingChange>,
}

/// A change that has been enacted, and waits for its notice to run out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PendingChange {
    pub proposal: Hash,
    /// No block that is dated before this second since 1970 makes the change.
    pub due_at: i64,
    /// The [`crate::Committee::hash`] and the period that will hold afterwards.
    pub next_committee: Hash,
    pub next_seconds: u16,
}

impl Notice {
    /// The cells by which the row is found.
    pub const KEY: [Cell<'static>; 3] = [Cell::Null, Cell::Null, Cell::Int(0)];

    /// The table's id, and what holds while it has no row. `None` if the network has never set a period.
    pub fn table_in(catalogue: &Catalogue) -> Option<(TableId, Self)> {
        let (id, table) = catalogue.find(NAME).filter(|_| catalogue.rules().gives_notice)?;
        let seconds = table.columns.get(SECONDS.index())?.default.cell().int()?.try_into().ok()?;
        Some((id, Self { seconds, pending: None }))
    }

    /// Returns `catalogue` with the table, and with this first period. `None` if its rules or its size do not allow that.
    pub fn add_table(catalogue: &Catalogue, seconds: u16) -> Option<Catalogue> {
        let may_add = catalogue.rules().gives_notice && catalogue.find(NAME).is_none();
        let tables = may_add.then(|| [catalogue.tables(), &[table(seconds)]].concat())?;
        catalogue.evolve(catalogue.rules(), tables).ok()
    }

    pub fn query(table: TableId) -> Query {
        let rows = Some(Rows { order: Order(Vec::new()), limit: None });
        let scan = Scan::new(table, Condition::equal(NUMBER, Value::Int(0)));
        Query { as_of: Moment::Now, scans: vec![Scan { rows, ..scan }] }
    }

    pub fn from_row(cells: &[Cell]) -> Option<Self> {
        let hash = |column| row::cell(cells, column).bytes()?.try_into().ok().map(Hash);
        let seconds = |column| row::cell(cells, column).int()?.try_into().ok();
        let pending = match row::cell(cells, DUE_AT).int() {
            None => None,
            Some(due_at) => Some(PendingChange {
                proposal: hash(PROPOSAL)?,
                due_at,
                next_committee: hash(NEXT_COMMITTEE)?,
                next_seconds: seconds(NEXT_SECONDS)?,
            }),
        };
        Some(Self { seconds: seconds(SECONDS)?, pending })
    }

    /// `failure` is the code of the reason for which the last change could not be made when it was due.
    pub fn to_row<'a>(&'a self, since: Cell<'a>, failure: Option<&'a str>) -> [Cell<'a>; 9] {
        let pending = |cell: fn(&'a PendingChange) -> Cell<'a>| self.pending.as_ref().map_or(Cell::Null, cell);
        [
            since,
            Cell::Null,
            Cell::Int(0),
            Cell::Int(self.seconds.into()),
            pending(|change| Cell::Bytes(&change.proposal.0)),
            pending(|change| Cell::Int(change.due_at)),
            pending(|change| Cell::Bytes(&change.next_committee.0)),
            pending(|change| Cell::Int(change.next_seconds.into())),
            failure.map_or(Cell::Null, |code| Cell::Bytes(code.as_bytes())),
        ]
    }
}

/// A block may add this table at any later time, so it must not change once rules 4 are released.
fn table(first_seconds: u16) -> Table {
    let columns = [
        Column::required("number", Type::Integer),
        Column { default: Value::Int(first_seconds.into()), ..Column::required("seconds", Type::Integer) },
        Column::optional("proposal", Type::Bytes),
        Column::optional("due_at", Type::Time),
        Column::optional("next_committee", Type::Bytes),
        Column::optional("next_seconds", Type::Integer),
        Column::optional("failure", Type::Text { chars_max: None }),
    ];
    let mut table = system::table("notices", columns);
    table.set_primary_key(&[NUMBER], &[]);
    table
}
