//! Materialized views: the counts and sums of a table's groups, which validators keep exact in every block.
//!
//! A view is to totals what an index is to rows. It makes a proof smaller, and never changes an answer. So the catalogue lists
//! it among its table's indexes, where it has a state, a condition and a trie's number like any other. It has no table id, and
//! therefore no transaction can read it, write it or guard on it.
//!
//! Its live trie holds one row for each group that has a live row, and its history stays empty:
//!
//! ```text
//! _since = 0, _until = NULL, the group's keys, its number of rows, then a count or (high, low) for each measure
//! sum = high × 2^62 + low,   with −2^61 ≤ low < 2^61
//! ```
//!
//! A sum takes two cells, or one member could push a shared group to the limit of 64 bits and have the others' writes rejected.
//! The order of `(high, low)` is that of the sum, and each half adds up from summaries. All of this is part of the rules.

use crate::{
    Bucket, Cell, Column, ColumnId, Condition, Grouping, Index, KeyPart, Measure, Table, Totals, Type, row, row::Cells,
    wire,
};
use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::{SmallVec, smallvec};

const LOW_BITS: u32 = 62;

/// A group's number of rows and then each of the view's measures, or a change of those. A sum of nothing but NULLs is 0 here.
pub type Figures = SmallVec<[i128; 3]>;

/// What `CREATE MATERIALIZED VIEW` declares.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeclaredView {
    pub name: String,
    /// What validators keep.
    pub totals: Totals,
    pub condition: Option<Condition>,
    /// These two make an ordinary [`crate::View`] of the same name. A query that names it is about the base table like any other.
    pub columns: Vec<String>,
    pub query: String,
}

/// A materialized view, whose definition has been checked against its table.
#[derive(Clone, Debug)]
pub struct MaterializedView {
    /// The table that the rows of its trie belong to. Its only index has the view's name and state.
    pub groups: Table,
    /// What it groups by and adds up, in the columns of the base table.
    pub totals: Totals,
    /// It counts only the rows of which this is true.
    pub condition: Condition,
    /// For each figure, its first column in `groups`.
    columns: Vec<ColumnId>,
}

impl Index {
    /// Returns the view that this entry of `table` stands for. It is `None` for an index, and for an unsound definition.
    #[inline(never)]
    pub fn materialized_view(&self, table: &Table) -> Option<MaterializedView> {
        let encoded = self.view.as_ref()?;
        let totals: Totals = wire::decode(encoded, Self::CONDITION_BYTES_MAX, "view").ok()?;
        let condition = self.condition.clone().unwrap_or(Condition::TRUE);
        MaterializedView::check(table, &totals, &condition).ok()?;

        let mut groups = Table::new(&self.name);
        let mut add = |kind, nullable| groups.add_column(Column { nullable, ..Column::required("", kind) });
        let key_type = |by: &Grouping| match table.columns[by.column.index()].kind.holds_bytes() {
            true => Type::Bytes,
            false => Type::Integer,
        };
        let keys = Vec::from_iter(totals.group_by.iter().map(|by| add(key_type(by), false)));
        let mut columns = vec![add(Type::Integer, false)];
        for measure in &totals.measures {
            let is_sum = matches!(measure, Measure::Sum(_));
            let nullable = is_sum && table.columns[measure.column().index()].nullable;
            columns.push(add(Type::Integer, nullable));
            if is_sum {
                add(Type::Integer, nullable);
            }
        }
        groups.set_primary_key(&keys, &Vec::from_iter((columns[0].0..groups.columns.len() as u8).map(ColumnId)));
        groups.indexes[0].name.clone_from(&self.name);
        groups.indexes[0].state = self.state;
        Some(MaterializedView { groups, totals, condition, columns })
    }
}

impl Table {
    /// A materialized view whose condition, groups or measures depend on `column`, even if it is still being built.
    pub fn view_that_reads(&self, column: ColumnId) -> Option<&Index> {
        let reads = |MaterializedView { totals, condition, .. }| {
            condition.mentions(column)
                || totals.group_by.iter().any(|by| by.column == column)
                || totals.measures.iter().any(|measure| measure.column() == column)
        };
        self.materialized_views().map(|(_, view)| view).find(|view| view.materialized_view(self).is_some_and(reads))
    }
}

/// Why validators could not maintain a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnsoundView {
    /// It has no key, too many keys, measures or bands, or one column twice among its keys.
    Size,
    NullableKey(ColumnId),
    /// It reads a version, or groups a column by buckets that do not suit its type.
    Key,
    /// It has a minimum or a maximum, or lacks the count that tells whether a sum is NULL.
    Measure,
}

impl MaterializedView {
    pub const KEYS_MAX: usize = KeyPart::PER_KEY_MAX;
    pub const MEASURES_MAX: usize = 16;

    /// The measures that a view of `table` must keep to give those that are `asked` for. A column has a count of its own only
    /// if it may be NULL, and then its sum needs that too.
    pub fn measures_for(table: &Table, asked: &[Measure]) -> Vec<Measure> {
        let mut kept = Vec::new();
        for measure in asked.iter().flat_map(|&measure| [measure, Measure::Count(measure.column())]) {
            let counts_rows = matches!(measure, Measure::Count(column) if !table.columns[column.index()].nullable);
            kept.extend((!counts_rows && !kept.contains(&measure)).then_some(measure));
        }
        kept
    }

    /// Checks that a view of `table` can keep these `totals` of the rows that meet `condition`.
    pub fn check(table: &Table, totals: &Totals, condition: &Condition) -> Result<(), UnsoundView> {
        let Totals { group_by, measures, .. } = totals;
        let declared = |id: ColumnId| table.columns.get(id.index()).filter(|_| id.index() >= ColumnId::HIDDEN);
        let is_repeated = |n: usize| group_by[..n].iter().any(|earlier| earlier.column == group_by[n].column);
        if !(1..=Self::KEYS_MAX).contains(&group_by.len())
            || measures.len() > Self::MEASURES_MAX
            || totals.size() > Index::CONDITION_SIZE_MAX
            || (0..group_by.len()).any(is_repeated)
        {
            return Err(UnsoundView::Size);
        }
        for Grouping { column: id, bucket } in group_by {
            let column = declared(*id).ok_or(UnsoundView::Key)?;
            let suits = match bucket {
                Bucket::Value => true,
                Bucket::Period(_) => column.kind.is_time() && column.kind.scale() == 0,
                Bucket::PrecisePeriod(_, precision) => column.kind.is_time() && column.kind.scale() == *precision,
                Bucket::Band(edges) => !column.kind.holds_bytes() && edges.is_sorted(),
            };
            if !suits {
                return Err(UnsoundView::Key);
            } else if column.nullable && !Condition::Not(Condition::IsNull(*id).into()).follows_from(&[condition]) {
                return Err(UnsoundView::NullableKey(*id));
            }
        }
        let is_kept = |measure: &Measure| match (*measure, declared(measure.column())) {
            (Measure::Count(_), Some(_)) => true,
            (Measure::Sum(id), Some(column)) => {
                column.kind.is_number() && (!column.nullable || measures.contains(&Measure::Count(id)))
            }
            _ => false,
        };
        if measures.iter().all(is_kept) { Ok(()) } else { Err(UnsoundView::Measure) }
    }

    /// Returns the row of the group that counts the base table's `row`, up to its last key. It is `None` if no group does.
    pub fn group_of<'a>(&self, row: &[Cell<'a>]) -> Option<Cells<'a>> {
        let keys = self.totals.group_by.iter().map(|by| by.of(row::cell(row, by.column)));
        self.condition.selects(row).then(|| [Cell::Int(0), Cell::Null].into_iter().chain(keys).collect())
    }

    /// The figures of a group that has no rows.
    pub fn no_figures(&self) -> Figures {
        smallvec![0; self.columns.len()]
    }

    /// Adds the base table's `row` to `figures`, or with a `sign` of −1 takes it away.
    pub fn count(&self, figures: &mut Figures, row: &[Cell], sign: i128) {
        figures[0] += sign;
        for (figure, measure) in figures[1..].iter_mut().zip(&self.totals.measures) {
            *figure += match (measure, row::cell(row, measure.column())) {
                (_, Cell::Null) => 0,
                (Measure::Sum(_), Cell::Int(n)) => sign * i128::from(n),
                _ => sign,
            };
        }
    }

    /// Reads the figures of a group from the `cell`s of its row, or those of several groups from the sums of their cells.
    pub fn figures_in(&self, cell: impl Fn(ColumnId) -> i128) -> Figures {
        let figure = |place| match self.columns_of(place) {
            (high, Some(low)) => (cell(high) << LOW_BITS).wrapping_add(cell(low)),
            (count, None) => cell(count),
        };
        (0..self.columns.len()).map(figure).collect()
    }

    /// The figures in a row of the view.
    pub fn figures_of(&self, group: &[Cell]) -> Figures {
        self.figures_in(|column| row::cell(group, column).int().unwrap_or(0).into())
    }

    /// Returns the row of the group that has the keys of `group`, and these `figures`. It is `None` if they count no row.
    pub fn row<'a>(&self, group: &[Cell<'a>], figures: &Figures) -> Option<Cells<'a>> {
        let mut row = Cells::from_slice(&group[..self.columns[0].index()]);
        for (place, &figure) in figures.iter().enumerate() {
            match self.columns_of(place) {
                (_, None) => row.push(Cell::Int(figure as i64)),
                _ if self.is_null(figures, place) => row.extend([Cell::Null; 2]),
                _ => row.extend(halves(figure).map(Cell::Int)),
            }
        }
        (figures[0] != 0).then_some(row)
    }

    /// Whether the figure at `place` is a sum of nothing but NULLs.
    pub(crate) fn is_null(&self, figures: &Figures, place: usize) -> bool {
        let count = self.place_of(Measure::Count(self.totals.measures[place - 1].column()));
        count.is_some_and(|count| figures[count] == 0)
    }

    /// The place of `measure` among the figures.
    pub(crate) fn place_of(&self, measure: Measure) -> Option<usize> {
        self.totals.measures.iter().position(|kept| *kept == measure).map(|n| n + 1)
    }

    /// The column of the figure at `place`. For a sum, that is its high half, and its low half follows.
    pub(crate) fn columns_of(&self, place: usize) -> (ColumnId, Option<ColumnId>) {
        let is_sum = place > 0 && matches!(self.totals.measures[place - 1], Measure::Sum(_));
        (self.columns[place], is_sum.then_some(ColumnId(self.columns[place].0 + 1)))
    }
}

/// The high and the low half of a sum. The high one is at most twice the number of rows, and one more.
pub(crate) fn halves(sum: i128) -> [i64; 2] {
    let high = (sum + (1 << (LOW_BITS - 1))) >> LOW_BITS;
    [high as i64, (sum - (high << LOW_BITS)) as i64]
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn halves_keep_a_sum_and_its_order(a: i64, b: i64, times in 0..1i128 << 40, shift in 0..64) {
        let (a, b) = (i128::from(a >> shift) * times, i128::from(b >> shift) * times);
        let [high, low] = halves(a);
        assert_eq!((i128::from(high) << LOW_BITS) + i128::from(low), a);
        assert_eq!(halves(a).cmp(&halves(b)), a.cmp(&b));
    }
}
