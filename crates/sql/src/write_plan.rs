//! A write with `ON CONFLICT` or `RETURNING`, or one that is [computed from a query](source). Validators know none of these, so
//! the client works them out from proven rows.
//!
//! It first reads the rows that the write depends on, as part of its transaction. From those, [`WritePlan::resolve`] makes plain
//! statements and the rows to return. If another write changes what was read, the transaction aborts,
//! unless it can use [`ResolvedWrite::guarded`].
//!
//! Only validators know a row's version, and any value that the client has not [generated](generating). A write that returns
//! those must commit first, and its rows are then read from the table's history: see [`WritePlan::read_of_written`].

mod conflict;
mod generating;
mod guarded;
mod identity;
mod ordering;
mod source;
mod trial;
mod upserts;
mod written;

use std::sync::Arc;

use troth_model::{
    Catalogue, Cell, Column, ColumnId, Condition, Datum, Expression, Height, Order, Rows, Rules, Statement, Table,
    TableId, Timestamp, Type, Value, Versions, row,
};

use crate::writer::Writer;
use crate::{
    Command, ErrorKind, Formula, Heading, Kind, Meaning, Operand, Plan, Provenance, SqlError, ValueError, Writes,
};

pub(crate) use conflict::{Assignment, DoUpdate, Holders, OnConflict};
pub use generating::Generation;
pub(crate) use identity::greatest_id;
pub(crate) use source::{Layout, Source};

/// The hidden columns, and then the declared ones.
pub(crate) type Row = Vec<Value>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WritePlan {
    pub table_id: TableId,
    pub(crate) table: Table,
    pub(crate) rules: &'static Rules,
    /// The INSERT, UPDATE or DELETE without either clause.
    pub statement: Statement,
    pub(crate) on_conflict: Option<OnConflict>,
    pub(crate) source: Option<Source>,
    /// Whether the rows of its INSERT have come from tables.
    pub(crate) has_read_tables: bool,
    /// Its INSERT with the rows that its query has given, once it has. They decide the order of the rows that it returns.
    pub computed_insert: Option<Arc<Statement>>,
    /// Empty without `RETURNING`.
    pub headings: Vec<Heading>,
    /// One for each heading.
    pub(crate) outputs: Vec<Formula>,
    /// See [`Plan::labels_as_text`].
    pub labels_as_text: Vec<Type>,
    pub(crate) provenance: Option<Provenance>,
    pub meaning: Meaning,
    /// Whether it must fail rather than be planned again with other objects for its names.
    pub(crate) has_fixed_names: bool,
    /// The time that the client has filled in, if it has.
    pub stamped_at: Option<Timestamp>,
    /// See [`Self::for_effect`].
    pub(crate) is_for_effect: bool,
    /// See [`Self::for_generating`].
    pub(crate) is_in_transaction: bool,
    /// See [`Self::foresee`].
    pub(crate) foreseen_block: Option<(Height, Timestamp)>,
}

/// What a write comes to, given the rows that it has read.
#[derive(Debug, Default)]
pub struct ResolvedWrite {
    pub statements: Vec<Statement>,
    /// Statements that can take their place, and for which the read need not be reported.
    pub guarded: Option<Vec<Statement>>,
    pub returned: Vec<Vec<Datum>>,
    /// How many rows it inserts, updates or deletes.
    pub count: u64,
}

impl WritePlan {
    /// One that has no clause of its own yet.
    pub(crate) fn new(table_id: TableId, table: &Table, rules: &'static Rules, statement: Statement) -> Self {
        Self {
            table_id,
            table: table.clone(),
            rules,
            statement,
            on_conflict: None,
            source: None,
            has_read_tables: false,
            computed_insert: None,
            headings: Vec::new(),
            outputs: Vec::new(),
            labels_as_text: Vec::new(),
            provenance: None,
            meaning: Meaning::EMPTY,
            has_fixed_names: false,
            stamped_at: None,
            is_for_effect: false,
            is_in_transaction: false,
            foreseen_block: None,
        }
    }

    /// The same write under `catalogue`. It is `None` if this one is for that catalogue already, or has no [`Provenance`].
    pub fn replanned(&self, catalogue: &Catalogue) -> Option<Result<Arc<Self>, SqlError>> {
        let provenance = self.provenance.as_ref()?;
        let command = provenance.replanned(catalogue)?;
        let names = if self.has_fixed_names { self.meaning.check_under(catalogue) } else { Ok(()) };
        let fresh = names.and(command).map(|command| match command {
            // Under newer rules validators can compute what the client had to. It still reads, since its caller counts the rows.
            Command::PlannedWrite(plan) if self.is_for_effect => {
                let plan = plan.with_fallible_outputs();
                Self { is_for_effect: self.is_plain() || !plan.is_plain(), ..plan }
            }
            Command::PlannedWrite(plan) => Arc::unwrap_or_clone(plan),
            Command::Write(Writes { mut statements, meaning }) => {
                let statement = statements.pop().expect("a write of rows is one statement");
                let id = statement.written_table().expect("it writes rows");
                let table = catalogue.table(id).expect("it was bound to that table");
                let plan = Self::new(id, table, catalogue.rules(), statement);
                Self { provenance: Some(provenance.under(catalogue)), meaning, ..plan }
            }
            _ => unreachable!("the text alone decides whether it is a write"),
        });
        let (has_fixed_names, computed_insert) = (self.has_fixed_names, self.computed_insert.clone());
        Some(fresh.map(|fresh| Self { has_fixed_names, computed_insert, ..fresh }.into()))
    }

    /// Becomes the write that a copy of it has been worked out to, under `catalogue`.
    pub fn follow(self: &mut Arc<Self>, catalogue: &Catalogue, computed_insert: Option<Arc<Statement>>) {
        Arc::make_mut(self).computed_insert = computed_insert;
        if let Some(Ok(fresh)) = self.replanned(catalogue) {
            *self = fresh;
        }
    }

    /// It stays a function so that crates/wasm/deferred.txt covers it.
    #[inline(never)]
    pub(crate) fn set_provenance(plan: &mut Arc<Self>, provenance: Option<Provenance>, now: Option<Timestamp>) {
        let plan = Arc::make_mut(plan);
        plan.provenance = provenance;
        plan.source.iter_mut().for_each(|source| source.query.set_now(now));
    }

    /// Whether it would write other rows if its table gained or lost a UNIQUE.
    pub fn rests_on_constraints(&self) -> bool {
        self.on_conflict.as_ref().is_some_and(|conflict| conflict.rests_on_constraints)
    }

    /// Takes on the labels that its enumerations have gained in `tables`.
    pub fn follow_labels(&mut self, tables: &[Table]) {
        self.headings.iter_mut().for_each(|heading| heading.kind.follow_labels(tables));
        self.table.follow_labels(tables);
    }

    /// The query whose rows [`Self::resolve`] takes.
    pub fn read(&self) -> Plan {
        match (&self.statement, &self.on_conflict) {
            _ if let Some(source) = &self.source => self.read_of(source),
            (Statement::Insert { rows, .. }, Some(conflict)) => self.reading(conflict.candidates(rows), Versions::Live),
            (Statement::Update { condition, .. } | Statement::Delete { condition, .. }, _) => {
                self.reading(condition.clone(), Versions::Live)
            }
            _ => Plan { limit: Some(0), ..self.reading(Condition::Or(Vec::new()), Versions::Live) },
        }
    }

    /// The tables whose rows could make it fail.
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        let sources = self.source.iter().flat_map(|source| &source.query.sources);
        sources.map(|source| source.scan.table).chain([self.table_id])
    }

    /// Whether it is just its statement, which needs no read.
    pub fn is_plain(&self) -> bool {
        let has_read = self.is_computed() || self.has_read_tables;
        self.is_for_effect && self.outputs.is_empty() && self.on_conflict.is_none() && !has_read
    }

    /// Whether it can be resolved from no rows.
    pub fn needs_no_read(&self) -> bool {
        self.is_plain() || (!self.reads_own_writes() && self.foreseen_identity().is_none())
    }

    pub fn is_computed(&self) -> bool {
        self.source.is_some()
    }

    /// Whether [`Self::read`] must show the transaction's earlier writes.
    pub fn reads_own_writes(&self) -> bool {
        self.on_conflict.is_some() || !matches!(self.statement, Statement::Insert { .. })
    }

    /// Whether the transaction must abort if what this has read changes. If not, it must report no read at all, since a
    /// transaction that has read also aborts for every changed row that it overwrites.
    pub fn rests_on_read(&self) -> bool {
        match self.statement {
            _ if self.on_conflict.is_some() || self.is_computed() || self.has_read_tables => true,
            Statement::Insert { .. } => !self.is_for_effect && self.foreseen_identity().is_some(),
            _ => {
                !self.is_for_effect
                    || self
                        .outputs
                        .iter()
                        .any(|output| !self.reads_generated(output) && trial::may_fail_on_other_row(output))
            }
        }
    }

    /// `found` is the answer to [`Self::read`]. `last_id` counts only if there is a [`Self::read_of_greatest_id`].
    pub fn resolve(&self, found: Vec<Vec<Datum>>, last_id: i128) -> Result<ResolvedWrite, ValueError> {
        if self.returned_placeholders().next().is_some() {
            return Err(Self::NOT_GENERATED);
        }
        // An error on the foreseen values says more than a refusal does.
        let needs_ids = self.needs_foreseen_ids(&found, last_id);
        let resolved = self.resolve_rows(found, last_id, !self.is_for_effect || needs_ids == Ok(true))?;
        needs_ids.map(|_| resolved)
    }

    fn resolve_rows(
        &self,
        found: Vec<Vec<Datum>>,
        last_id: i128,
        guards_ids: bool,
    ) -> Result<ResolvedWrite, ValueError> {
        if let Some(Source { layout: Layout::Replaced { joined, computed }, .. }) = &self.source {
            return self.resolve_replaced(found, *joined, computed);
        }
        let found = as_rows(found);
        let (mut statements, mut guarded) = (vec![self.statement.clone()], None);
        let mut rows = match (&self.statement, &self.on_conflict) {
            (Statement::Insert { rows, .. }, Some(conflict)) => {
                statements.clear();
                guarded = self.may_be_guarded(conflict, rows.len()).then(Vec::new);
                let upserts = self.as_upserts(conflict, rows, &found);
                let written = conflict.resolve(self, rows, found, &mut statements, &mut guarded)?;
                guarded = upserts.or(guarded);
                written
            }
            (Statement::Insert { rows, .. }, None) => {
                statements.retain(|_| !rows.is_empty());
                rows.iter().map(|values| with_hidden(values)).collect()
            }
            (Statement::Update { set, .. }, _) => {
                found.iter().map(|old| self.updated(old, set)).collect::<Result<_, _>>()?
            }
            _ => found,
        };
        statements.extend(self.number(&mut rows, last_id)?.into_iter().filter(|_| guards_ids));
        rows.iter_mut().for_each(|row| self.fill_in(row));
        Ok(ResolvedWrite { statements, guarded, returned: self.returned(&rows)?, count: rows.len() as u64 })
    }

    /// A column that `RETURNING` reads, and whose value is known only once the write has committed.
    pub fn unforeseeable_column(&self, writer: Option<&Writer>) -> Option<&str> {
        let unknown = self.returned_placeholders().find(|&column| !self.may_generate(column, writer));
        unknown.map(|column| self.table.columns[column.index()].name.as_str())
    }

    /// The columns that `RETURNING` reads before the commit, and whose values are neither known nor foreseen.
    fn returned_placeholders(&self) -> impl Iterator<Item = ColumnId> {
        let unknown = self.generated_columns().filter(|&column| Some(column) != self.foreseen_identity());
        unknown.filter(|&column| !self.is_for_effect && self.returns(column))
    }

    /// The write for a caller that reads its rows after the commit, or not at all. It reads nothing beforehand if it need not.
    ///
    /// Returned expressions are kept to be tried, since an error in one must stop the write.
    pub fn for_effect(&self) -> Command {
        let plan = self.with_fallible_outputs();
        if plan.is_plain() {
            return Command::Write(Writes { statements: vec![plan.statement], meaning: plan.meaning.without_names() });
        }
        Command::PlannedWrite(plan.into())
    }

    fn with_fallible_outputs(&self) -> Self {
        let may_fail =
            |(_, output): &(Heading, Formula)| !matches!(output.unscaled().0, Formula::Slot(_) | Formula::Constant(_));
        let (headings, outputs): (Vec<_>, Vec<_>) =
            self.headings.iter().cloned().zip(self.outputs.iter().cloned()).filter(may_fail).unzip();
        Self { headings, outputs, is_for_effect: true, ..self.clone() }
    }

    /// Those that validators fill in, for any of the rows.
    fn generated_columns(&self) -> impl Iterator<Item = ColumnId> {
        let is_generated = |&id: &ColumnId| match &self.statement {
            Statement::Delete { .. } => false,
            _ if id == ColumnId::SINCE => true,
            Statement::Update { set, .. } => set.iter().any(|(to, value)| *to == id && value.mentions(ColumnId::NOW)),
            Statement::Insert { rows, .. } if let Some(place) = id.index().checked_sub(ColumnId::HIDDEN) => {
                rows.iter().any(|values| self.table.columns[id.index()].is_placeholder(values[place].cell()))
                    || self.on_conflict.as_ref().is_some_and(|conflict| conflict.sets_to_now(id))
            }
            _ => false,
        };
        (0..self.table.columns.len() as u8).map(ColumnId).filter(is_generated)
    }

    fn reads_generated(&self, output: &Formula) -> bool {
        self.generated_columns().any(|column| reads(output, column))
    }

    fn returns(&self, column: ColumnId) -> bool {
        self.outputs.iter().any(|output| reads(output, column))
    }

    fn reads_old_versions(&self) -> bool {
        let since = ColumnId::SINCE;
        match &self.statement {
            Statement::Update { set, condition, .. } => {
                condition.mentions(since) || set.iter().any(|(_, value)| value.mentions(since))
            }
            Statement::Delete { condition, .. } => condition.mentions(since) || self.returns(since),
            _ => self.on_conflict.as_ref().is_some_and(|conflict| conflict.reads(since)),
        }
    }

    fn reading(&self, condition: Condition, versions: Versions) -> Plan {
        let mut plan = whole_rows(self.table_id, &self.table, condition, versions);
        plan.sources[0].reads_versions = self.reads_old_versions();
        Plan { labels_as_text: self.labels_as_text.clone(), ..plan }
    }

    /// A value that depends on the block's time is left NULL, unless that is foreseen.
    fn updated(&self, old: &Row, set: &[(ColumnId, Expression)]) -> Result<Row, ValueError> {
        let (mut cells, mut new) = (row::cells(old), old.clone());
        if let Some((_, time)) = self.foreseen_block {
            cells.resize(ColumnId::NOW.index(), Cell::Null);
            cells.push(Cell::Int(time.int()));
        }
        for (column, expression) in set {
            // A new value has no marks.
            let companions = self.table.erasable(*column).into_iter().flat_map(|erasable| erasable.cells());
            companions.chain([*column]).for_each(|cell| new[cell.index()] = Value::Null);
            if self.foreseen_block.is_some() || !expression.mentions(ColumnId::NOW) {
                let value = expression.evaluate(&cells)?.cell()?.to_value();
                new[column.index()] = admitted(Some(value), &self.table.columns[column.index()])?;
            }
        }
        Ok(new)
    }

    fn returned<T: Clone + Into<Operand>>(&self, rows: &[Vec<T>]) -> Result<Vec<Vec<Datum>>, ValueError> {
        let mut bytes = 0;
        let mut show = |output: &Formula, heading: &Heading, row: &[T]| {
            let value = output.evaluate(row)?;
            bytes += Operand::bytes_of([&value]);
            if bytes > Self::ROWS_BYTES_MAX {
                Err(Self::TOO_MANY_ROWS)
            } else {
                Ok(heading.kind.show_checked(value)?)
            }
        };
        let shown = rows.iter().filter(|_| !self.outputs.is_empty()).map(|row| {
            self.outputs.iter().zip(&self.headings).map(|(output, heading)| show(output, heading, row)).collect()
        });
        shown.collect()
    }

    const NOT_GENERATED: ValueError = ValueError::Invalid(
        ErrorKind::Unsupported,
        "RETURNING reads a value that only validators can generate, as they must for a time that a CHECK ties to now(); \
         give the value, or read it after COMMIT",
    );

    /// The memory for the rows that a write reads, and again for those that it returns.
    pub const ROWS_BYTES_MAX: usize = 64 << 20;
    pub const TOO_MANY_ROWS: ValueError = ValueError::Invalid(
        ErrorKind::TooComplex,
        "the rows of this write take over 64 MiB of memory; write fewer rows in each transaction",
    );
}

/// A query for whole rows, which shows each cell as it is stored.
pub(crate) fn whole_rows(id: TableId, table: &Table, condition: Condition, versions: Versions) -> Plan {
    let mut source = crate::Source::new(id, table, 0);
    source.scan.rows = Some(Rows { order: Order::total([], table, versions), limit: None });
    (source.scan.condition, source.scan.versions) = (condition, versions);
    let heading = |column: &Column| Heading { name: column.name.clone(), kind: Kind::INTEGER };
    Plan {
        outputs: source.slots.clone().map(Formula::Slot).collect(),
        headings: table.columns.iter().map(heading).collect(),
        sources: vec![source],
        ..Plan::EMPTY
    }
}

fn reads(formula: &Formula, column: ColumnId) -> bool {
    !formula.reads_only(&|slot| slot != column.index())
}

pub(crate) fn with_hidden(declared: &[Value]) -> Row {
    [&[const { Value::Null }; ColumnId::HIDDEN], declared].concat()
}

/// The reverse of how [`whole_rows`] shows rows.
pub(crate) fn as_rows(shown: Vec<Vec<Datum>>) -> Vec<Row> {
    let value = |datum| match datum {
        Datum::Integer(n) => Value::Int(n as i64),
        Datum::Bytes(bytes) => Value::Bytes(bytes),
        _ => Value::Null,
    };
    shown.into_iter().map(|row| row.into_iter().map(value).collect()).collect()
}

/// `None` stands for a value that could not be converted to the column's type.
fn admitted(value: Option<Value>, column: &Column) -> Result<Value, ValueError> {
    match value {
        Some(Value::Null) if !column.nullable => {
            Err(ValueError::Invalid(ErrorKind::NotNull, "this sets a column to NULL that may not be NULL"))
        }
        Some(value) if column.kind.admits(value.cell()) => Ok(value),
        _ => {
            Err(ValueError::Invalid(crate::bind::misfit(&column.kind), "a value of this write does not fit its column"))
        }
    }
}
