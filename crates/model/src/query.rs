//! What a client asks of a server: not SQL, but a short chain of scans.
//!
//! A reply proves one *piece* of each scan: all that matches up to some cursor, or simply all. To go on, the client adds
//! that cursor to the scan's `after` and asks again, as of the same height. Each server cuts pieces along whichever
//! order its index suits, so pieces from different servers still fit together without gap or overlap.

pub(crate) mod condition;
pub(crate) mod expression;
pub(crate) mod function;
mod implication;
pub(crate) mod order;
pub(crate) mod over;
pub(crate) mod percentiles;
pub(crate) mod strict;
pub(crate) mod totals;

use crate::{
    Catalogue, ColumnId, Comparison, Condition, Cursor, Height, Order, Sort, Table, TableId, Timestamp, Totals, Value,
    system,
};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Query {
    pub as_of: Moment,
    pub scans: Vec<Scan>,
}

/// Which state the rows are to show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Moment {
    /// That of the header that proves them.
    Now,
    Height(Height),
    /// That of the last block dated no later than this. The header must be dated later, or no such block is final yet.
    Time(Timestamp),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Scan {
    pub table: TableId,
    pub versions: Versions,
    pub condition: Condition,
    /// More conditions, which the rows of earlier scans in the same reply decide.
    pub links: Vec<Link>,
    /// The pieces already seen: only rows after all of these are wanted.
    pub after: Vec<Cursor>,
    /// Present if the rows themselves are wanted.
    pub rows: Option<Rows>,
    /// Present if totals are wanted. They cover the whole piece, whatever the limit on rows.
    #[borsh(serialize_with = "totals::write", deserialize_with = "totals::read")]
    pub totals: Option<Totals>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Versions {
    /// The rows that were live at that moment.
    Live,
    /// Those, and every version that had been replaced by then. An `_until` after that moment reads as NULL.
    All,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rows {
    /// See [`Order::total`].
    pub order: Order,
    /// Only the piece's first rows in that order are wanted.
    pub limit: Option<u64>,
}

/// `column` holds a value that `source_column` holds in some row of the piece of the earlier scan `source`.
/// If that scan asks only for totals, its groups serve as its rows: see [`Totals::key_as_row`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    pub column: ColumnId,
    pub source: u8,
    pub source_column: ColumnId,
}

impl Query {
    pub const SCANS_MAX: usize = 8;

    /// The most rows and groups that one reply may show, in all its pieces. A NULL takes one bit in a reply, but a client
    /// holds each value apart, and makes each row as wide as all the tables of its join.
    pub fn rows_max(&self, catalogue: &Catalogue) -> usize {
        const VALUES_MAX: usize = 1 << 19;
        const ROW_OVERHEAD: usize = 4;
        let width = |scan: &Scan| match scan.only_totals() {
            Some(totals) if totals.group_by.is_empty() => 0,
            totals => {
                let columns = catalogue.table(scan.table).map_or(0, |table| table.columns.len());
                columns + totals.map_or(0, |totals| totals.measures.len())
            }
        };
        VALUES_MAX / (ROW_OVERHEAD + self.scans.iter().map(width).sum::<usize>())
    }

    /// Says why servers refuse this query whatever their state, if they do.
    pub fn check_bounds(&self) -> Result<(), &'static str> {
        if !(1..=Self::SCANS_MAX).contains(&self.scans.len()) {
            return Err("it has no scan, or too many");
        }
        if !self.scans.iter().all(Scan::is_within_bounds) {
            return Err("it has too many conditions, links or sorts; split it");
        }
        Ok(())
    }
}

impl Rows {
    /// Sorts `rows` and applies the limit.
    pub fn arrange(&self, rows: &mut Vec<Vec<Value>>) {
        self.order.sort(rows);
        rows.truncate(self.limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX));
    }
}

impl Scan {
    pub const SIZE_MAX: usize = 2048;
    pub const LINKS_MAX: usize = 16;

    /// Live rows that meet `condition`. Set `rows` or `totals` to say what is wanted of them.
    pub fn new(table: TableId, condition: Condition) -> Self {
        let (links, after) = (Vec::new(), Vec::new());
        Self { table, versions: Versions::Live, condition, links, after, rows: None, totals: None }
    }

    /// The last header dated no later than `time`. It goes before a query's own scans to resolve [`Moment::Time`].
    pub fn last_header_by(time: Timestamp) -> Self {
        use system::headers;
        let dated = Condition::Compare(headers::TIME_MS, Comparison::LessOrEqual, time.int().into());
        let rows = Rows { order: Order(vec![Sort::descending(headers::HEIGHT)]), limit: Some(1) };
        Self { rows: Some(rows), ..Self::new(headers::TABLE, dated) }
    }

    /// Roughly how many comparisons and measures it takes at each node.
    pub fn size(&self) -> usize {
        let sorts = self.after.iter().map(|cursor| &cursor.order).chain(self.rows.iter().map(|rows| &rows.order));
        let totals = self.totals.iter().map(Totals::size);
        self.condition.size()
            + 16 * self.links.len()
            + sorts.map(|order| 1 + order.0.len()).chain(totals).sum::<usize>()
    }

    /// Whether the column can decide which rows it finds, in which order, or with which totals.
    pub fn depends_on(&self, column: ColumnId) -> bool {
        let mut orders = self.after.iter().map(|cursor| &cursor.order).chain(self.rows.iter().map(|rows| &rows.order));
        let is_in_totals = |totals: &Totals| {
            totals.group_by.iter().any(|it| it.column == column)
                || totals.measures.iter().any(|it| it.column() == column)
        };
        self.condition.mentions(column)
            || self.links.iter().any(|link| link.column == column)
            || orders.any(|order| order.0.iter().any(|sort| sort.column == column))
            || self.totals.iter().any(is_in_totals)
    }

    /// Its totals, if it asks for nothing else.
    pub fn only_totals(&self) -> Option<&Totals> {
        self.totals.as_ref().filter(|_| self.rows.is_none())
    }

    /// Servers refuse any other scan. Each link, sort and grouping has them copy a column's values.
    pub fn is_within_bounds(&self) -> bool {
        let columns = ColumnId::HIDDEN + Table::COLUMNS_MAX;
        self.size() <= Self::SIZE_MAX
            && self.links.len() <= Self::LINKS_MAX
            && self.rows.iter().all(|rows| rows.order.0.len() <= columns)
            && self.totals.iter().all(|totals| totals.group_by.len() <= columns)
    }

    /// Leaves out the piece that ended at `cursor`.
    pub fn resume(&mut self, cursor: Cursor) {
        self.after.retain(|earlier| !cursor.passes(earlier));
        self.after.push(cursor);
    }

    /// What the links come to, given the rows that each earlier scan found.
    pub fn linked<'a>(&self, rows_of: impl Fn(usize) -> &'a [Vec<Value>]) -> Condition {
        let condition = |link: &Link| {
            let values = rows_of(link.source.into()).iter().filter_map(|row| row.get(link.source_column.index()));
            Condition::among(link.column, values.filter(|value| **value != Value::Null).cloned().collect())
        };
        Condition::And(self.links.iter().map(condition).collect())
    }
}
