//! Whether a materialized view can stand for a scan of its table, and the scan of the view that then gives the same totals.
//!
//! The server says only which view it has used. The view's scan is made here, from the client's own, and its proof is held to
//! the one rule like any other. A wrong "yes" would let a server change an answer, while a wrong "no" only passes a view over.
//!
//! A view stands for a scan if each of its groups lies wholly inside or wholly outside the scan, and within one of the scan's
//! groups, and if no row of the scan is outside the view.

use crate::{
    Bucket, Cell, ColumnId, Comparison, Condition, Era, Group, Grouping, Index, MaterializedView, Measure, Order,
    Period, Requirement, Rows, Scan, Sort, Table, Tally, Totals, Value, Wanted, row, schema::materialized::halves,
};

/// A scan of a view, and the way back from its results to those of the scan that was asked.
pub struct ViewScan<'a> {
    /// It has the id of the base table, but its columns are those of [`MaterializedView::groups`].
    pub scan: Scan,
    view: &'a MaterializedView,
    asked: &'a Totals,
    /// The groupings that were asked for, and the sum of each cell of every figure.
    totals: Totals,
    /// For each measure that was asked for, its place among the view's figures.
    places: Vec<usize>,
    /// The place of the grouping whose values are only counted.
    counted: Option<usize>,
}

impl<'a> Requirement<'a> {
    /// Returns the scan of `view` that stands for this one, if there is any. `table` is the table of both.
    /// If it `is_narrowed`, it shows only what [`Totals::wanted`] asks for.
    #[inline(never)]
    pub fn over(&self, table: &Table, view: &'a MaterializedView, is_narrowed: bool) -> Option<ViewScan<'a>> {
        let asked = self.scan.only_totals()?;
        // A view has no history, so its rows would pass for those of any past height. Nor can a cursor divide its groups.
        let is_whole_present = self.eras() == [Era::Live] && self.scan.after.is_empty();
        if !is_whole_present || !view.groups.indexes[0].is_ready() || !view.condition.follows_from(&self.conditions()) {
            return None;
        }
        let mut conjuncts = Vec::new();
        self.conditions().iter().for_each(|condition| condition.for_each_conjunct(&mut |one| conjuncts.push(one)));
        let mut conditions = Vec::new();
        for conjunct in &conjuncts {
            if conjunct.size() > Index::CONDITION_SIZE_MAX || !conjunct.follows_from(&[&view.condition]) {
                conditions.push(on_keys(conjunct, view)?);
            }
        }
        let mut totals = Totals::default();
        for Grouping { column, bucket } in &asked.group_by {
            let (column, key) = key_of(view, *column).filter(|(_, key)| lies_within(key, bucket))?;
            let bucket = if key.bucket == *bucket { Bucket::Value } else { bucket.clone() };
            totals.group_by.push(Grouping { column, bucket });
        }
        totals
            .measures
            .extend((view.columns_of(0).0.0..view.groups.columns.len() as u8).map(ColumnId).map(Measure::Sum));
        let place = |measure: &Measure| match *measure {
            Measure::Count(column) if !table.columns.get(column.index())?.nullable => Some(0),
            other => view.place_of(other),
        };
        let places = asked.measures.iter().map(place).collect::<Option<_>>()?;
        let scan = Scan::new(self.scan.table, Condition::And(conditions));
        let mut over = ViewScan { scan, view, asked, totals, places, counted: None };
        if is_narrowed {
            over.narrow(&conjuncts)?;
        }
        over.scan.totals = over.scan.rows.is_none().then(|| over.totals.clone());
        Some(over)
    }
}

impl ViewScan<'_> {
    /// This needs one row of the view for each group that was asked for. If a group were spread over several, each could be too
    /// small for the limit or for HAVING while their sum is not, and a count of rows would count the group several times.
    fn narrow(&mut self, conjuncts: &[&Condition]) -> Option<()> {
        let is_exact = |key: &Grouping| {
            let mut asked = self.asked.group_by.iter().filter(|by| by.column == key.column).peekable();
            asked.peek().is_some() && asked.all(|by| by == key) || is_pinned(key, conjuncts)
        };
        if !self.view.totals.group_by.iter().all(is_exact) {
            return None;
        }
        match &self.asked.wanted {
            Wanted::All | Wanted::Percentiles(_) => return None,
            Wanted::Distinct(place) => {
                let place = Some(usize::from(*place)).filter(|&place| place < self.totals.group_by.len())?;
                // This column is NULL in every live row, and every summary says so.
                self.totals.group_by[place] = Grouping { column: ColumnId::UNTIL, bucket: Bucket::Value };
                self.counted = Some(place);
            }
            Wanted::Some { having, first } => {
                let mut conditions = vec![self.scan.condition.clone()];
                for &(value, comparison, n) in having {
                    conditions.push(compare(self.columns_of(value)?, comparison, n));
                }
                let mut sorts = Vec::new();
                for sort in &first.order.0 {
                    let (column, low) = self.columns_of(sort.column)?;
                    sorts.extend([column].into_iter().chain(low).map(|column| Sort { column, ..*sort }));
                }
                let order = Order::total(sorts, &self.view.groups, self.scan.versions);
                self.scan.condition = Condition::And(conditions);
                self.scan.rows = Some(Rows { order, limit: first.limit });
            }
        }
        Some(())
    }

    /// The view's columns for one value of a group, which is numbered as in [`Wanted::Some`].
    fn columns_of(&self, value: ColumnId) -> Option<(ColumnId, Option<ColumnId>)> {
        Some(match value.index().checked_sub(self.totals.group_by.len()) {
            None => (self.totals.group_by[value.index()].column, None),
            Some(0) => self.view.columns_of(0),
            Some(measure) => self.view.columns_of(*self.places.get(measure - 1)?),
        })
    }

    /// Turns a row that the view's scan has found into a group that was asked for.
    pub fn group_of_row(&self, row: &[Value]) -> (Vec<Value>, Group) {
        let (key, found) = self.totals.of_row(&row::cells(row));
        (key, self.group(&found))
    }

    /// Turns a group that the view's scan has found into the one that was asked for. Both have the same key.
    pub fn group(&self, found: &Group) -> Group {
        let first = self.view.columns_of(0).0;
        let figures = self.view.figures_in(|column| match found.tallies[column.index() - first.index()] {
            Tally::Sum(Some(sum)) => sum,
            _ => 0,
        });
        let tally = |(measure, &place): (&Measure, &usize)| match measure {
            Measure::Sum(_) => Tally::Sum((!self.view.is_null(&figures, place)).then_some(figures[place])),
            _ => Tally::Count(figures[place] as u64),
        };
        let tallies = self.asked.measures.iter().zip(&self.places).map(tally).collect();
        Group { rows: figures[0] as u64, tallies, distinct: if self.counted.is_some() { found.rows } else { 0 } }
    }

    /// Turns a [`Totals::key_as_row`] of the view's scan into that of the scan that was asked.
    pub fn linked_row(&self, found: &[Value]) -> Vec<Value> {
        self.asked.key_as_row(&Vec::from_iter(self.totals.group_by.iter().map(|by| found[by.column.index()].clone())))
    }
}

/// The view's column for its key on the base table's `column`, and that key.
fn key_of(view: &MaterializedView, column: ColumnId) -> Option<(ColumnId, &Grouping)> {
    (ColumnId::HIDDEN as u8..).map(ColumnId).zip(&view.totals.group_by).find(|(_, key)| key.column == column)
}

/// Returns `condition` in the view's columns, if it has the same truth for a group's keys as for each of the group's rows.
fn on_keys(condition: &Condition, view: &MaterializedView) -> Option<Condition> {
    let all = |parts: &[Condition]| parts.iter().map(|part| on_keys(part, view)).collect::<Option<_>>();
    let column_if = |column: &ColumnId, is_constant: &dyn Fn(&Grouping) -> bool| {
        key_of(view, *column).filter(|(_, key)| key.bucket == Bucket::Value || is_constant(key)).map(|(own, _)| own)
    };
    Some(match condition {
        Condition::And(parts) => Condition::And(all(parts)?),
        Condition::Or(parts) => Condition::Or(all(parts)?),
        Condition::Not(inner) => Condition::Not(on_keys(inner, view)?.into()),
        Condition::Compare(column, comparison, value) => {
            Condition::Compare(column_if(column, &|key| divides(key, *comparison, value))?, *comparison, value.clone())
        }
        Condition::In(column, values) => {
            let is_constant = |key: &Grouping| values.iter().all(|value| divides(key, Comparison::Equal, value));
            Condition::In(column_if(column, &is_constant)?, values.clone())
        }
        Condition::IsNull(column) => Condition::IsNull(column_if(column, &|_| true)?),
        Condition::Like(column, pattern) => Condition::Like(column_if(column, &|_| false)?, pattern.clone()),
        Condition::Formula(..) => return None,
    })
}

/// Whether a comparison with `value` changes its truth only where a bucket of `key` begins.
fn divides(key: &Grouping, comparison: Comparison, value: &Value) -> bool {
    let Value::Int(n) = *value else { return false };
    let (at, after) = (begins_at(key, n), n.checked_add(1).is_some_and(|next| begins_at(key, next)));
    match comparison {
        Comparison::Less | Comparison::GreaterOrEqual => at,
        Comparison::LessOrEqual | Comparison::Greater => after,
        Comparison::Equal | Comparison::NotEqual => at && after,
    }
}

fn begins_at(key: &Grouping, n: i64) -> bool {
    key.of(Cell::Int(n)) == Cell::Int(n)
}

/// Whether each bucket of `key` lies within one that was `asked` for.
fn lies_within(key: &Grouping, asked: &Bucket) -> bool {
    let nests = |own: Period, asked: Period| own == asked || own != Period::Week && (own as u8) < asked as u8;
    match (&key.bucket, asked) {
        (Bucket::Value, _) => true,
        (Bucket::Period(own), Bucket::Period(asked)) => nests(*own, *asked),
        (Bucket::PrecisePeriod(own, places), Bucket::PrecisePeriod(asked, same)) => {
            places == same && nests(*own, *asked)
        }
        (_, Bucket::Band(edges)) => edges.iter().all(|&edge| begins_at(key, edge)),
        _ => false,
    }
}

/// Whether all rows that meet the `conjuncts` lie in one bucket of `key`.
fn is_pinned(key: &Grouping, conjuncts: &[&Condition]) -> bool {
    let (mut least, mut greatest) = (i64::MIN, i64::MAX);
    for conjunct in conjuncts {
        match conjunct {
            Condition::Compare(column, Comparison::Equal, _) if *column == key.column => return true,
            Condition::In(column, values) if *column == key.column && values.len() == 1 => return true,
            Condition::Compare(column, comparison, Value::Int(n)) if *column == key.column => match comparison {
                Comparison::Less => greatest = greatest.min(n.saturating_sub(1)),
                Comparison::LessOrEqual => greatest = greatest.min(*n),
                Comparison::Greater => least = least.max(n.saturating_add(1)),
                Comparison::GreaterOrEqual => least = least.max(*n),
                Comparison::Equal | Comparison::NotEqual => {}
            },
            _ => {}
        }
    }
    key.of(Cell::Int(least)) == key.of(Cell::Int(greatest))
}

/// Compares a count with `n`, or a sum by its two halves.
fn compare((column, low): (ColumnId, Option<ColumnId>), comparison: Comparison, n: i64) -> Condition {
    let Some(low) = low else { return Condition::Compare(column, comparison, n.into()) };
    let [high_half, low_half] = halves(n.into()).map(Value::Int);
    let by_low = vec![Condition::equal(column, high_half.clone()), Condition::Compare(low, comparison, low_half)];
    let by_high = vec![
        Condition::Compare(column, Comparison::NotEqual, high_half.clone()),
        Condition::Compare(column, comparison, high_half),
    ];
    Condition::Or(vec![Condition::And(by_low), Condition::And(by_high)])
}
