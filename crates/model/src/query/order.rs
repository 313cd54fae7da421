//! Orders of rows, and places in them.

use crate::{Cell, ColumnId, Match, Summary, Table, Value, Versions, row, sorting};
use borsh::{BorshDeserialize, BorshSerialize};
use std::cmp::{Ordering, Reverse};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sort {
    pub column: ColumnId,
    pub descending: bool,
    pub nulls_first: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order(pub Vec<Sort>);

/// Divides a table's rows in two: those up to and including `position` in `order`, and those after it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    pub order: Order,
    pub position: Vec<Value>,
}

/// A value as one [`Sort`] sees it: lesser ranks come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank<'a> {
    First,
    Int(i64),
    Ascending(&'a [u8]),
    Descending(Reverse<&'a [u8]>),
    Last,
}

impl Rank<'_> {
    /// A number that is quicker to compare. Ranks may tie in it, but it never contradicts their order.
    #[inline]
    pub fn lead(self) -> i64 {
        match self {
            Self::First | Self::Ascending(_) | Self::Descending(_) => i64::MIN,
            Self::Int(n) => n,
            Self::Last => i64::MAX,
        }
    }
}

impl Sort {
    pub fn ascending(column: ColumnId) -> Self {
        Self { column, descending: false, nulls_first: false }
    }

    pub fn descending(column: ColumnId) -> Self {
        Self { column, descending: true, nulls_first: true }
    }

    #[inline]
    pub fn rank<'a>(self, cell: Cell<'a>) -> Rank<'a> {
        match cell {
            Cell::Null if self.nulls_first => Rank::First,
            Cell::Null => Rank::Last,
            Cell::Int(n) => Rank::Int(if self.descending { !n } else { n }),
            Cell::Bytes(bytes) if self.descending => Rank::Descending(Reverse(bytes)),
            Cell::Bytes(bytes) => Rank::Ascending(bytes),
        }
    }

    #[inline]
    fn rank_of(self, row: &[Value]) -> Rank<'_> {
        self.rank(row.get(self.column.index()).map_or(Cell::Null, Value::cell))
    }

    /// The value that has `rank`.
    pub fn cell<'a>(self, rank: Rank<'a>) -> Cell<'a> {
        match rank {
            Rank::First | Rank::Last => Cell::Null,
            Rank::Int(n) => Cell::Int(if self.descending { !n } else { n }),
            Rank::Ascending(bytes) | Rank::Descending(Reverse(bytes)) => Cell::Bytes(bytes),
        }
    }

    /// The values that come first and last among the rows of `summary`, or bounds on them.
    #[inline]
    fn ends<'a>(self, summary: &Summary<'a>) -> Option<(Cell<'a>, Cell<'a>)> {
        let bounds = summary.bounds(self.column)?;
        let (first, last) =
            if self.descending { (bounds.greatest, bounds.least) } else { (bounds.least, bounds.greatest) };
        Some(match bounds.nulls {
            0 => (first, last),
            _ if self.nulls_first => (Cell::Null, last),
            _ => (first, Cell::Null),
        })
    }

    /// No row of `summary` ranks before the first of these, nor after the second.
    #[inline]
    pub fn ranks<'a>(self, summary: &Summary<'a>) -> (Rank<'a>, Rank<'a>) {
        self.ends(summary).map_or((Rank::First, Rank::Last), |(first, last)| (self.rank(first), self.rank(last)))
    }
}

impl Order {
    /// `sorts`, then whatever else it takes to tell rows apart. With no ties, a page stays small among equal values.
    pub fn total(sorts: impl IntoIterator<Item = Sort>, table: &Table, versions: Versions) -> Self {
        let version = (versions == Versions::All).then_some(&ColumnId::SINCE);
        let identity = table.primary_key.iter().chain(version).copied().map(Sort::ascending);
        let mut order = Vec::<Sort>::new();
        for sort in sorts.into_iter().chain(identity) {
            if order.iter().all(|earlier| earlier.column != sort.column) {
                order.push(sort);
            }
        }
        Self(order)
    }

    pub fn compare(&self, a: &[Value], b: &[Value]) -> Ordering {
        self.0.iter().map(|sort| sort.rank_of(a)).cmp(self.0.iter().map(|sort| sort.rank_of(b)))
    }

    /// Sorts by one number for each row, and compares whole rows only where that ties.
    pub fn sort(&self, rows: &mut [Vec<Value>]) {
        let leads = Vec::from_iter(rows.iter().map(|row| self.0.first().map(|sort| sort.rank_of(row).lead())));
        let compare = |a: usize, b: usize| leads[a].cmp(&leads[b]).then_with(|| self.compare(&rows[a], &rows[b]));
        let positions = sorting::sorted_positions(rows.len(), &compare);
        sorting::permute(rows, positions);
    }

    pub fn position(&self, row: &[Cell]) -> Vec<Value> {
        self.0.iter().map(|sort| row::cell(row, sort.column).to_value()).collect()
    }
}

impl Cursor {
    /// Whether it may end a piece: it has a value for each sort, and is short enough for the client to send back.
    pub fn is_well_formed(&self) -> bool {
        self.position.len() == self.order.0.len() && crate::wire::encode(self).len() <= 2048
    }

    /// Whether `row` comes no later than the cursor.
    pub fn reaches(&self, row: &[Cell]) -> bool {
        self.is_at_or_after(|sort| sort.rank(row::cell(row, sort.column)))
    }

    /// How many rows of `summary` come no later than the cursor.
    #[inline]
    pub fn judge(&self, summary: &Summary) -> Match {
        if !self.is_at_or_after(|sort| sort.ranks(summary).0) {
            Match::None
        } else if self.is_at_or_after(|sort| sort.ranks(summary).1) {
            Match::All
        } else {
            Match::Some
        }
    }

    /// Whether this cursor is in the same order as `other`, and further along it.
    pub fn passes(&self, other: &Self) -> bool {
        self.order == other.order && self.ranks().gt(other.ranks())
    }

    pub fn ranks(&self) -> impl Iterator<Item = Rank<'_>> {
        self.order.0.iter().zip(&self.position).map(|(sort, value)| sort.rank(value.cell()))
    }

    #[inline]
    fn is_at_or_after<'a>(&self, rank: impl Fn(Sort) -> Rank<'a>) -> bool {
        let mut orderings = self.order.0.iter().zip(self.ranks()).map(|(&sort, own)| own.cmp(&rank(sort)));
        orderings.find(|ordering| ordering.is_ne()) != Some(Ordering::Less)
    }
}

#[test]
fn a_total_order_tells_even_versions_of_one_row_apart() {
    let (table, id) = (&crate::system::tables()[1], crate::system::headers::HEIGHT);
    let total = |versions| Order::total([Sort::descending(id)], table, versions).0;
    assert_eq!(total(Versions::Live), [Sort::descending(id)]);
    assert_eq!(total(Versions::All), [Sort::descending(id), Sort::ascending(ColumnId::SINCE)]);
}
