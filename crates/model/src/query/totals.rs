//! Counts, sums and extremes of groups of rows, from the rows themselves or from a summary of them.

use crate::{Cell, ColumnId, Comparison, Layout, Percentile, Period, Rows, Summary, Value, row, wire};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;

/// Stands for `Some` before totals that do not want all groups. Servers that lack rules 4 cannot read it.
const NARROWED_TAG: u8 = 144;

/// What to add up. The number of rows in each group always comes too.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    pub group_by: Vec<Grouping>,
    pub measures: Vec<Measure>,
    /// It is encoded with the scan.
    #[borsh(skip)]
    pub wanted: Wanted,
}

/// Which groups the client needs. This is only a permission, and a proof that cannot use it shows them all.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Wanted {
    #[default]
    All,
    /// The values of the grouping at this place need only be counted. See [`Group::distinct`].
    Distinct(u8),
    /// The `first` of the groups that meet every comparison in `having`. Both number a group's values as if it were a row of its
    /// keys, its number of rows and its measures.
    Some { having: Vec<(ColumnId, Comparison, i64)>, first: Rows },
    /// The values of the last grouping need only give these percentiles, within each group of the others. NULLs have no rank.
    /// The rows of one value may then be counted under a lesser one. See [`crate::SpanScan`].
    Percentiles(Vec<Percentile>),
}

/// Encodes the totals of a scan. Unless they are narrowed, the bytes are those of any `Option`.
pub(super) fn write(totals: &Option<Totals>, writer: &mut impl io::Write) -> io::Result<()> {
    match totals {
        Some(totals) if !matches!(totals.wanted, Wanted::All) => write_narrowed(totals, writer),
        _ => totals.serialize(writer),
    }
}

/// It stays a function so that crates/wasm/deferred.txt can name it.
#[inline(never)]
fn write_narrowed(totals: &Totals, writer: &mut impl io::Write) -> io::Result<()> {
    (NARROWED_TAG, totals, &totals.wanted).serialize(writer)
}

pub(super) fn read(reader: &mut impl io::Read) -> io::Result<Option<Totals>> {
    match u8::deserialize_reader(reader)? {
        0 => Ok(None),
        1 => Totals::deserialize_reader(reader).map(Some),
        NARROWED_TAG => match BorshDeserialize::deserialize_reader(reader)? {
            (_, Wanted::All) => Err(wire::invalid()),
            (totals, wanted) => Ok(Some(Totals { wanted, ..totals })),
        },
        _ => Err(wire::invalid()),
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grouping {
    pub column: ColumnId,
    pub bucket: Bucket,
}

/// Which of a column's values fall into one group. The group's key is the least that could.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Bucket {
    Value,
    Period(Period),
    /// The integers from one of these edges up to the next. They ascend.
    Band(Vec<i64>),
    /// The period of a time that has this many decimal places.
    PrecisePeriod(Period, u8),
}

/// Each passes over NULLs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Measure {
    Count(ColumnId),
    Sum(ColumnId),
    Min(ColumnId),
    Max(ColumnId),
}

/// The totals of one or more rows: one tally for each measure.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    pub rows: u64,
    pub tallies: Vec<Tally>,
    /// Under [`Wanted::Distinct`], a group may stand for so many that differ only in one key, which is then NULL. It is 0 otherwise.
    pub distinct: u64,
}

/// A measure of some rows. A sum or an extreme of nothing but NULLs is NULL.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Tally {
    Count(u64),
    Sum(Option<i128>),
    Min(Value),
    Max(Value),
}

impl Totals {
    /// Roughly how many comparisons and measures it takes at each node.
    pub fn size(&self) -> usize {
        let edges = |by: &Grouping| if let Bucket::Band(edges) = &by.bucket { edges.len() } else { 0 };
        let narrowing = match &self.wanted {
            Wanted::Some { having, first } => 8 * having.len() + 2 * first.order.0.len(),
            Wanted::Percentiles(percentiles) => 2 * percentiles.len(),
            _ => 0,
        };
        self.group_by.iter().map(|by| 1 + edges(by)).sum::<usize>() + self.measures.len() + narrowing
    }

    /// The group that `row` belongs to, and what it adds.
    pub fn of_row(&self, row: &[Cell]) -> (Vec<Value>, Group) {
        let tallies = self.measures.iter().map(|measure| measure.of_row(row)).collect();
        (self.key_of(row), Group { rows: 1, tallies, distinct: 0 })
    }

    pub fn key_of(&self, row: &[Cell]) -> Vec<Value> {
        self.group_by.iter().map(|by| by.of(row::cell(row, by.column)).to_value()).collect()
    }

    /// A row that holds a group's key in the grouped columns, and NULL in the others.
    pub fn key_as_row(&self, key: &[Value]) -> Vec<Value> {
        let mut row = vec![Value::Null; self.group_by.iter().map(|by| by.column.index() + 1).max().unwrap_or(0)];
        self.group_by.iter().zip(key).for_each(|(by, value)| row[by.column.index()].clone_from(value));
        row
    }

    /// Whether the rows of `summary` are all of one group, and it gives every measure of them exactly.
    pub fn follow_from(&self, layout: &Layout, summary: &Summary) -> bool {
        self.group_by.iter().all(|by| by.of_summary(summary).is_some())
            && self.measures.iter().all(|measure| measure.of_summary(layout, summary).is_some())
    }

    /// That group, and what they add to it.
    pub fn of_summary(&self, layout: &Layout, summary: &Summary) -> Option<(Vec<Value>, Group)> {
        let key = self.group_by.iter().map(|by| by.of_summary(summary).map(Cell::to_value)).collect::<Option<_>>()?;
        let tallies = self.measures.iter().map(|measure| measure.of_summary(layout, summary)).collect::<Option<_>>()?;
        Some((key, Group { rows: summary.count, tallies, distinct: 0 }))
    }
}

impl Grouping {
    /// The key of the bucket that holds `cell`.
    pub(crate) fn of<'a>(&self, cell: Cell<'a>) -> Cell<'a> {
        match (&self.bucket, cell) {
            (Bucket::Period(period), Cell::Int(seconds)) => Cell::Int(period.start(seconds)),
            (Bucket::PrecisePeriod(period, precision), Cell::Int(n)) => {
                let units_per_second = 10i64.saturating_pow((*precision).into());
                Cell::Int(period.start(n.div_euclid(units_per_second)).saturating_mul(units_per_second))
            }
            (Bucket::Band(edges), Cell::Int(n)) => {
                Cell::Int(edges.iter().copied().take_while(|&edge| edge <= n).last().unwrap_or(i64::MIN))
            }
            _ => cell,
        }
    }

    fn of_summary<'a>(&self, summary: &Summary<'a>) -> Option<Cell<'a>> {
        let bounds = summary.bounds(self.column)?;
        let (least, greatest) = (self.of(bounds.least), self.of(bounds.greatest));
        (least == greatest && (bounds.nulls == 0 || least == Cell::Null)).then_some(least)
    }
}

impl Measure {
    pub fn column(self) -> ColumnId {
        let (Self::Count(column) | Self::Sum(column) | Self::Min(column) | Self::Max(column)) = self;
        column
    }

    fn of_row(self, row: &[Cell]) -> Tally {
        let cell = row::cell(row, self.column());
        match self {
            Self::Count(_) => Tally::Count((cell != Cell::Null).into()),
            Self::Sum(_) => Tally::Sum(cell.int().map(i128::from)),
            Self::Min(_) => Tally::Min(cell.to_value()),
            Self::Max(_) => Tally::Max(cell.to_value()),
        }
    }

    fn of_summary(self, layout: &Layout, summary: &Summary) -> Option<Tally> {
        let (slot, bounds) = (layout.slot(self.column())?, summary.bounds(self.column())?);
        match self {
            Self::Count(_) => Some(Tally::Count(summary.count - bounds.nulls)),
            Self::Sum(_) if bounds.least.int().is_none() => Some(Tally::Sum(None)),
            Self::Sum(_) => (slot.summed || bounds.least == bounds.greatest).then_some(Tally::Sum(Some(bounds.sum))),
            Self::Min(_) => slot.is_exact(bounds.least).then(|| Tally::Min(bounds.least.to_value())),
            Self::Max(_) => slot.is_exact(bounds.greatest).then(|| Tally::Max(bounds.greatest.to_value())),
        }
    }
}

// A proof is added up before its root is checked, so these wrap rather than panic. True totals never do either.
impl Group {
    pub fn merge(&mut self, other: Self) {
        self.rows = self.rows.wrapping_add(other.rows);
        self.tallies.iter_mut().zip(other.tallies).for_each(|(tally, more)| tally.merge(more));
    }
}

impl Tally {
    pub fn merge(&mut self, other: Self) {
        match (self, other) {
            (Self::Count(count), Self::Count(more)) => *count = count.wrapping_add(more),
            (Self::Sum(sum), Self::Sum(Some(more))) => *sum = Some(sum.unwrap_or(0).wrapping_add(more)),
            (_, Self::Min(Value::Null) | Self::Max(Value::Null)) => {}
            (Self::Min(least), Self::Min(value)) if *least == Value::Null || value < *least => *least = value,
            (Self::Max(greatest), Self::Max(value)) if value > *greatest => *greatest = value,
            _ => {}
        }
    }
}
