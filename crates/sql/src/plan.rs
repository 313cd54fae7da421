//! A SELECT, ready to run: the scans to have proven, and what the client then does with their rows.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use troth_model::{Catalogue, ColumnId, Condition, Moment, Scan, Table, TableId, Timestamp, Type};

use crate::{Compound, Formula, Kind, Meaning, Operand, Provenance};

/// The fields are in the order in which rows meet them.
///
/// Up to `aggregation`, a formula reads a *joined row*: every table's columns, side by side. After it, a formula reads
/// a group's aggregates followed by its keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    pub as_of: Moment,
    /// In the order in which they are read. Never empty.
    pub sources: Vec<Source>,
    /// The part of WHERE that no scan could take.
    pub filter: Formula,
    pub aggregation: Option<Aggregation>,
    pub windows: Vec<Window>,
    /// One for each heading. A window's is NULL until its total is known.
    pub outputs: Vec<Formula>,
    /// Empty if the rows are for an [`crate::Evaluation`], which takes them as operands.
    pub headings: Vec<Heading>,
    pub distinct: bool,
    /// What the client sorts by. Empty if no order is asked for, or if the only scan's order is all it takes.
    pub order: Vec<SortKey>,
    /// Whether the first source is read in its scan's order, so that rows from a later batch of it sort later.
    pub read_in_order: bool,
    pub offset: u64,
    pub limit: Option<u64>,
    /// If it is present, it is the query. Only `as_of` and `headings` count then, and `sources` lists any tables that it reads.
    pub compound: Option<Arc<Compound>>,
    /// The enumerations whose labels it treats as text, in a LIKE or a cast. It is void once one of them has gained a label.
    pub labels_as_text: Vec<Type>,
    /// It is empty in the plans that a compound query asks for, and in those that no text has made.
    pub meaning: Meaning,
    /// Without this it is never planned again, and goes on reading the columns that it knows.
    pub provenance: Option<Provenance>,
}

/// One table of the FROM clause.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Source {
    pub name: String,
    /// If it asks for totals and no rows, each group stands for its rows: it is read as one row that holds only the
    /// grouped columns, and counts as many times as it has rows.
    pub scan: Scan,
    /// Conditions that the phone applies, as a server would say them. They narrow what a transaction counts as read.
    pub left_to_phone: Vec<Condition>,
    /// Where its columns lie in a joined row.
    pub slots: Range<usize>,
    pub join: Join,
    /// Whether the answer may depend on the versions of its rows, which a row has only once it is committed.
    pub reads_versions: bool,
}

/// How a source's rows meet the joined rows so far. The first source has no keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Join {
    /// Each column of this source must equal that slot of the joined row.
    pub keys: Vec<(ColumnId, usize)>,
    /// The part of ON that is neither a key nor in the scan.
    pub on: Formula,
    /// Whether a joined row that meets none goes on, with NULLs.
    pub left: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Aggregation {
    /// With no keys there is exactly one group, even of no rows.
    pub keys: Vec<Formula>,
    pub aggregates: Vec<Aggregate>,
    pub having: Formula,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Aggregate {
    pub function: Function,
    /// For `COUNT(*)`, a constant.
    pub argument: Formula,
    pub distinct: bool,
    /// Only the rows that meet this count.
    pub filter: Formula,
    /// Which measures of a scan's totals stand in for the argument. A mean has two: the sum, then the count.
    /// If the argument is a `CASE`, they stand in only for those of its values that are not constants.
    pub measures: Range<usize>,
    /// If the measures are of a column within the argument, that column's slot. They are its least and its greatest, and for a
    /// sum or a mean also its sum and its count.
    pub measured_slot: Option<usize>,
    /// The separator of a concatenation, or the fraction of a percentile.
    pub parameter: Formula,
    /// Only for [`Function::Sorted`].
    pub order: Vec<SortKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Function {
    Count,
    Sum,
    Min,
    Max,
    Mean,
    /// These need all of a group's rows at once, so only a compound query has them.
    Sorted(Sorted),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sorted {
    Concatenation,
    DiscretePercentile,
    ContinuousPercentile,
    Mode,
}

/// `aggregate OVER ()`: a total of all the rows, shown on each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Window {
    pub output: usize,
    pub aggregate: Aggregate,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Heading {
    pub name: String,
    pub kind: Kind,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SortKey {
    pub by: Formula,
    pub descending: bool,
    pub nulls_first: bool,
}

impl Plan {
    /// One that reads nothing and shows nothing.
    pub const EMPTY: Plan = Plan {
        as_of: Moment::Now,
        sources: Vec::new(),
        filter: Formula::TRUE,
        aggregation: None,
        windows: Vec::new(),
        outputs: Vec::new(),
        headings: Vec::new(),
        distinct: false,
        order: Vec::new(),
        read_in_order: false,
        offset: 0,
        limit: None,
        compound: None,
        labels_as_text: Vec::new(),
        meaning: Meaning::EMPTY,
        provenance: None,
    };

    /// Whether the query must be planned again before it reads rows that `catalogue` describes.
    pub fn lacks_labels_of(&self, catalogue: &Catalogue) -> bool {
        self.labels_as_text.iter().any(|kind| kind.grown_in(catalogue.tables()).is_some())
    }

    /// See [`crate::Sql::now`].
    pub(crate) fn set_now(&mut self, now: Option<Timestamp>) {
        if let (Some(compound), Moment::Now) = (self.compound.as_mut().and_then(Arc::get_mut), self.as_of) {
            compound.now = now;
        }
    }

    /// Whether the values in this column of `source` can decide which rows the answer has, or in which order or groups.
    pub fn is_decided_by(&self, source: &Source, column: ColumnId) -> bool {
        let slot = source.slots.start + column.index();
        let reads = |formula: &Formula| source.slots.contains(&slot) && !formula.reads_only(&|own| own != slot);
        let is_in_aggregate = |it: &Aggregate| reads(&it.argument) || reads(&it.filter);
        let joins = || self.sources.iter().map(|source| &source.join);
        let is_in_results = match &self.aggregation {
            Some(it) => it.keys.iter().any(reads) || it.aggregates.iter().any(is_in_aggregate),
            // An evaluation may do anything with the rows that it is given.
            None if self.distinct || self.headings.is_empty() => self.results().any(reads),
            None => self.order.iter().any(|key| reads(&key.by)),
        };
        is_in_results
            || reads(&self.filter)
            || self.windows.iter().any(|window| is_in_aggregate(&window.aggregate))
            || source.join.keys.iter().any(|&(own, _)| own == column)
            || joins().any(|join| reads(&join.on) || join.keys.iter().any(|&(_, other)| other == slot))
    }

    /// The outputs and the sort keys.
    pub(crate) fn results(&self) -> impl Iterator<Item = &Formula> {
        self.outputs.iter().chain(self.order.iter().map(|key| &key.by))
    }

    /// The formulas that read joined rows, and those that read groups. It leaves out those of joins and of `windows`.
    pub(crate) fn formulas_mut(&mut self) -> [Vec<&mut Formula>; 2] {
        let results = self.outputs.iter_mut().chain(self.order.iter_mut().map(|key| &mut key.by));
        let Some(Aggregation { keys, aggregates, having }) = &mut self.aggregation else {
            return [results.chain([&mut self.filter]).collect(), Vec::new()];
        };
        let mut on_rows = Vec::from_iter(keys.iter_mut().chain([&mut self.filter]));
        on_rows.extend(aggregates.iter_mut().flat_map(Aggregate::formulas_mut));
        [on_rows, results.chain([having]).collect()]
    }

    /// How many slots a joined row has.
    pub fn width(&self) -> usize {
        self.sources.iter().map(|source| source.slots.len()).sum()
    }

    /// Whether the windows' totals are proven by the only scan, beside its rows. Otherwise the client adds them up.
    pub fn totals_come_with_rows(&self) -> bool {
        self.sources[0].scan.rows.is_some() && self.sources[0].scan.totals.is_some()
    }

    pub(crate) fn is_window(&self, output: usize) -> bool {
        self.windows.iter().any(|window| window.output == output)
    }

    /// How many rows, from the first, decide the answer.
    pub fn rows_needed(&self) -> Option<u64> {
        self.limit.map(|limit| limit.saturating_add(self.offset))
    }
}

impl Aggregate {
    pub(crate) fn formulas_mut(&mut self) -> impl Iterator<Item = &mut Formula> {
        [&mut self.argument, &mut self.filter, &mut self.parameter]
            .into_iter()
            .chain(self.order.iter_mut().map(|key| &mut key.by))
    }

    pub fn new(function: Function, argument: Formula, filter: Formula) -> Aggregate {
        Aggregate {
            function,
            argument,
            distinct: false,
            filter,
            measures: 0..0,
            measured_slot: None,
            parameter: Formula::NULL,
            order: Vec::new(),
        }
    }
}

impl SortKey {
    /// Compares two rows by their values for the keys of `order`.
    pub fn compare(order: &[SortKey], a: &[Operand], b: &[Operand]) -> Ordering {
        let mut orderings = order.iter().zip(a.iter().zip(b)).map(|(key, (a, b))| {
            // An operand's own order puts NULL first.
            let reversed = if a.is_null() || b.is_null() { !key.nulls_first } else { key.descending };
            if reversed { b.cmp(a) } else { a.cmp(b) }
        });
        orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    }
}

impl Source {
    /// All of a table, whose columns lie in a joined row from `first_slot` on.
    pub(crate) fn new(id: TableId, table: &Table, first_slot: usize) -> Source {
        Source {
            name: table.name.clone(),
            scan: Scan::new(id, Condition::TRUE),
            left_to_phone: Vec::new(),
            slots: first_slot..first_slot + table.columns.len(),
            join: Join { keys: Vec::new(), on: Formula::TRUE, left: false },
            reads_versions: false,
        }
    }

    /// The column of this source that lies at `slot`.
    pub fn column_at(&self, slot: usize) -> Option<ColumnId> {
        self.slots.contains(&slot).then(|| ColumnId((slot - self.slots.start) as u8))
    }
}
