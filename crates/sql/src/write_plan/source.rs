//! A write that is computed from a query. The query is read as a part of the transaction, and its rows become plain statements.
//!
//! An INSERT first takes its rows from the query, and then goes on like any other. An UPDATE or a DELETE names each of its rows
//! by the primary key.

use std::collections::BTreeMap;

use troth_model::{ColumnId, Condition, Datum, Expression, RuleKind, Statement, Value, row_rules, sorting};

use super::conflict::Holders;
use super::ordering::{self, Step};
use super::{ResolvedWrite, Row, WritePlan, admitted};
use crate::{ErrorKind, Formula, Interval, Operand, Plan, ValueError, bind, keys, pushdown};

const TOO_MANY_KEYS: ValueError = ValueError::Invalid(
    ErrorKind::TooComplex,
    "this write names too many rows to read them first; send it as several statements",
);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Source {
    /// It shows each value as it was computed, and not in the way of its type.
    pub query: Plan,
    pub layout: Layout,
}

/// What the rows of the query are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Layout {
    /// There is one, whose values go into these rows and columns of the INSERT.
    Cells(Vec<(usize, ColumnId)>),
    /// Each fills in these columns of a copy of the INSERT's only row.
    Rows(Vec<(ColumnId, Formula)>),
    /// Each is a row to replace, then `joined` values for `RETURNING`, and then a new value for each of the `computed` columns.
    /// The write's own statement has the rest of its SET.
    Replaced { joined: usize, computed: Vec<ColumnId> },
}

impl WritePlan {
    /// The query whose rows [`Self::with_inserted_rows`] takes. It is `None` unless this is an INSERT that lacks its rows.
    pub fn read_of_inserted_rows(&self) -> Option<Plan> {
        let source = self.source.as_ref().filter(|source| !matches!(source.layout, Layout::Replaced { .. }))?;
        Some(self.read_of(source))
    }

    pub(super) fn read_of(&self, source: &Source) -> Plan {
        Plan { labels_as_text: self.labels_as_text.clone(), ..source.query.clone() }
    }

    /// The same INSERT, with the rows that its query has found.
    pub fn with_inserted_rows(&self, found: Vec<Vec<Datum>>) -> Result<Self, ValueError> {
        let mut plan = self.clone();
        let (Some(source), Statement::Insert { rows, .. }) = (plan.source.take(), &mut plan.statement) else {
            return Ok(plan);
        };
        let place = |column: ColumnId| column.index() - ColumnId::HIDDEN;
        match &source.layout {
            Layout::Cells(cells) => {
                for (&(row, column), value) in cells.iter().zip(found.into_iter().flatten()) {
                    rows[row][place(column)] = self.stored(&operand(value), column)?;
                }
            }
            Layout::Rows(values) => {
                let defaults = rows.remove(0);
                for selected in found {
                    let selected = Vec::from_iter(selected.into_iter().map(operand));
                    let row = rows.push_mut(defaults.clone());
                    for (column, value) in values {
                        row[place(*column)] = self.stored(&value.evaluate(&selected)?, *column)?;
                    }
                }
            }
            Layout::Replaced { .. } => unreachable!("this is an INSERT"),
        }
        plan.computed_insert = plan.is_for_effect.then(|| plan.statement.clone().into());
        plan.has_read_tables = !source.query.sources.is_empty();
        if pushdown::fits_in_request(&plan.read()) { Ok(plan) } else { Err(TOO_MANY_KEYS) }
    }

    /// An UPDATE or a DELETE, given the rows of its query. As in PostgreSQL, a row that joins several others takes any one.
    pub(super) fn resolve_replaced(
        &self,
        found: Vec<Vec<Datum>>,
        joined: usize,
        computed: &[ColumnId],
    ) -> Result<ResolvedWrite, ValueError> {
        let width = self.table.columns.len();
        let mut keys = Holders::new();
        let mut replaced = Vec::new();
        let mut written = Vec::new();
        let mut shown = Vec::new();
        // The sort leaves a server no say in which of the joined rows is taken.
        let mut found = Vec::from_iter(found.into_iter().map(|row| Vec::from_iter(row.into_iter().map(operand))));
        sorting::sort(&mut found);
        for mut values in found {
            let old = Vec::from_iter(values[..width].iter().map(|cell| cell.to_value().unwrap_or(Value::Null)));
            if keys.insert((0, self.primary_key(&old)), None).is_some() {
                continue;
            }
            let mut set = if let Statement::Update { set, .. } = &self.statement { set.clone() } else { Vec::new() };
            for (&column, value) in computed.iter().zip(values.drain(width + joined..)) {
                set.push((column, Expression::Value(self.stored(&value, column)?)));
            }
            let mut new = self.updated(&old, &set)?;
            self.fill_in(&mut new);
            values.splice(..width, new.iter().cloned().map(Operand::from));
            shown.push(values);
            written.push(new);
            replaced.push((old, set));
        }
        let statements = match &self.statement {
            _ if replaced.is_empty() => Vec::from_iter(self.revoked_statement(computed)),
            // One statement changes all its rows before any check or cascade, as PostgreSQL does.
            Statement::Update { set, .. } if computed.is_empty() => {
                vec![Statement::Update { table: self.table_id, set: set.clone(), condition: self.with_keys(&keys) }]
            }
            Statement::Update { .. } => self.updates(&replaced, &written),
            _ => vec![Statement::Delete { table: self.table_id, condition: self.with_keys(&keys) }],
        };
        Ok(ResolvedWrite { statements, guarded: None, returned: self.returned(&shown)?, count: shown.len() as u64 })
    }

    /// The write for no row, if a `REVOKE` forbids it. It must then fail, as a plain one does that meets none.
    fn revoked_statement(&self, computed: &[ColumnId]) -> Option<Statement> {
        let (table, condition) = (self.table_id, Condition::Or(Vec::new()));
        let Statement::Update { set, .. } = &self.statement else {
            return row_rules::may_delete(&self.table).is_err().then_some(Statement::Delete { table, condition });
        };
        let unchanged = computed.iter().map(|&column| (column, Expression::Column(column)));
        let set = Vec::from_iter(set.iter().cloned().chain(unchanged));
        row_rules::may_update(&self.table, &set).is_err().then_some(Statement::Update { table, set, condition })
    }

    /// Rows that get the same values share a statement, unless the order of the statements could matter.
    fn updates(&self, replaced: &[(Row, Vec<(ColumnId, Expression)>)], written: &[Row]) -> Vec<Statement> {
        let table = self.table_id;
        let set = &replaced[0].1;
        let is_set = |columns: &[ColumnId]| set.iter().any(|(column, _)| columns.contains(column));
        let is_ordered = |kind: &RuleKind| match kind {
            RuleKind::References { columns, parent, .. } => *parent == table && is_set(columns),
            _ => kind.unique_columns().is_some_and(is_set),
        };
        if is_set(&self.table.primary_key) || self.table.all_rules().any(|rule| is_ordered(&rule.kind)) {
            let steps = replaced.iter().map(|(old, set)| Step {
                statement: Statement::Update { table, set: set.clone(), condition: self.same_row(old, &[]) },
                old: Some(old),
            });
            return ordering::statements(self, &Vec::from_iter(steps), written);
        }
        let mut alike = BTreeMap::<_, (usize, Holders)>::new();
        for (n, ((old, set), new)) in replaced.iter().zip(written).enumerate() {
            let values = Vec::from_iter(set.iter().map(|(column, _)| new[column.index()].clone()));
            alike.entry(values).or_insert((n, Holders::new())).1.insert((0, self.primary_key(old)), None);
        }
        let update = |(n, keys): (usize, Holders)| Statement::Update {
            table,
            set: replaced[n].1.clone(),
            condition: self.with_keys(&keys),
        };
        alike.into_values().map(update).collect()
    }

    /// True of just the rows that have these primary keys.
    fn with_keys(&self, keys: &Holders) -> Condition {
        keys::exactly(&self.table.primary_key, &Vec::from_iter(keys.keys().map(|(_, key)| key)))
    }

    fn primary_key(&self, row: &Row) -> Vec<Value> {
        self.table.primary_key.iter().map(|column| row[column.index()].clone()).collect()
    }

    pub(super) fn stored(&self, value: &Operand, column: ColumnId) -> Result<Value, ValueError> {
        let column = &self.table.columns[column.index()];
        admitted(bind::converted(value, &column.kind), column)
    }
}

/// The reverse of how the query shows a value.
fn operand(shown: Datum) -> Operand {
    match shown {
        Datum::Integer(n) => Operand::Int(n),
        Datum::Decimal(number) => number.into(),
        Datum::Bytes(bytes) => Operand::Bytes(bytes),
        Datum::Text(interval) => Interval::parse(&interval).map_or(Operand::Null, Operand::Interval),
        _ => Operand::Null,
    }
}
