//! `ON CONFLICT`. As in PostgreSQL, the proposed rows are taken in order, and each meets the table as those before it left it.

use std::collections::BTreeMap;

use troth_model::{ColumnId, Condition, Derived, Expression, RuleKind, Statement, Table, Value, wire};

use super::ordering::{self, Step};
use super::{Row, WritePlan, reads, with_hidden};
use crate::{ErrorKind, Formula, ValueError, keys};

/// Servers test each key that is spelt out at every node that they visit.
const SPELT_KEYS_BYTES_MAX: usize = 2 << 10;

const AFFECTED_TWICE: ValueError = ValueError::Invalid(
    ErrorKind::TooManyRows,
    "ON CONFLICT DO UPDATE cannot affect a row a second time; propose each key only once",
);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OnConflict {
    /// The unique keys on which a conflict counts. One on any other key rejects the transaction.
    pub arbiters: Vec<Vec<ColumnId>>,
    /// Whether a proposal could change those. It cannot if the statement names the primary key.
    pub rests_on_constraints: bool,
    /// The columns in which any proposed row has a placeholder.
    pub generated: Vec<ColumnId>,
    /// `None` for `DO NOTHING`.
    pub update: Option<DoUpdate>,
}

/// Its formulas read the existing row, followed by the proposed one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DoUpdate {
    pub set: Vec<(ColumnId, Assignment)>,
    pub filter: Formula,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Assignment {
    ByClient(Formula),
    /// A constant, or a value that needs the block's time.
    ByValidators(Expression),
}

/// The row that holds each value of each arbiter: its place among the rows found, or `None` if this statement wrote it.
pub type Holders = BTreeMap<(usize, Vec<Value>), Option<usize>>;

impl OnConflict {
    /// True of every row that one of the `proposed` could conflict with.
    pub(super) fn candidates(&self, proposed: &[Vec<Value>]) -> Condition {
        let proposed = Vec::from_iter(proposed.iter().map(|values| with_hidden(values)));
        let of_arbiter = |columns: &Vec<ColumnId>| {
            // A sort would add to what a browser downloads.
            let mut sorted = Holders::new();
            proposed.iter().filter_map(|row| self.key(columns, row)).for_each(|key| _ = sorted.insert((0, key), None));
            let keys = Vec::from_iter(sorted.into_keys().map(|(_, key)| key));
            let of_column = |(n, &column): (usize, &ColumnId)| match &keys[..] {
                [only] => Condition::equal(column, only[n].clone()),
                _ => Condition::among(column, keys.iter().map(|key| key[n].clone()).collect()),
            };
            // The columns' lists alone would cover every combination of their values.
            let parts = match wire::encode(&keys).len() {
                _ if columns.len() == 1 || keys.len() == 1 => None,
                ..=SPELT_KEYS_BYTES_MAX => Some(keys.len()),
                bytes => (bytes <= keys::BYTES_MAX).then_some(keys::PARTS_MAX),
            };
            let narrower = parts.map(|parts| keys::covering(columns, &Vec::from_iter(&keys), parts));
            (!keys.is_empty())
                .then(|| Condition::And(columns.iter().enumerate().map(of_column).chain(narrower).collect()))
        };
        let alternatives = Vec::from_iter(self.arbiters.iter().filter_map(of_arbiter));
        <[_; 1]>::try_from(alternatives).map_or_else(Condition::Or, |[only]| only)
    }

    /// Adds the statements that do the work to `statements`, and returns the rows that they write.
    /// It adds their [guarded form](super::guarded) to `guarded`, or makes that `None`.
    pub(super) fn resolve(
        &self,
        plan: &WritePlan,
        proposed: &[Vec<Value>],
        found: Vec<Row>,
        statements: &mut Vec<Statement>,
        guarded: &mut Option<Vec<Statement>>,
    ) -> Result<Vec<Row>, ValueError> {
        let (mut holders, mut written, table) = (self.holders(&found), Vec::new(), plan.table_id);
        let mut steps = Vec::new();
        for values in proposed {
            let mut row = with_hidden(values);
            let holder = self.keys(&row).find_map(|key| Some((*holders.get(&key)?, key.0)));
            // PostgreSQL applies each CHECK before it looks for a conflict. Validators will reject such a row's INSERT.
            let holder = holder.filter(|_| !breaks_a_check(&plan.table, &row));
            if let (Some(guarded), Some((Some(place), arbiter))) = (&mut *guarded, holder) {
                guarded.push(plan.guard_of(self, &found[place], &self.arbiters[arbiter]));
            }
            match (holder.map(|(place, _)| place), &self.update) {
                (None, _) => {
                    *guarded = None;
                    steps.push(Step { statement: Statement::Insert { table, rows: vec![values.clone()] }, old: None })
                }
                (Some(_), None) => continue,
                (Some(None), Some(_)) => return Err(AFFECTED_TWICE),
                (Some(Some(place)), Some(update)) => {
                    let old = &found[place];
                    let both = [&old[..], &row].concat();
                    let Some(set) = update.set_for(plan, &both)? else { continue };
                    row = plan.updated(old, &set)?;
                    self.keys(old).for_each(|key| _ = holders.remove(&key));
                    let condition = plan.same_row(old, &[]);
                    *guarded = guarded.take().and_then(|mut guarded| {
                        let set = plan.relative_set(update, set.clone(), &both)?;
                        // Validators' arithmetic on digits can overflow where the client's does not.
                        plan.updated(old, &set).ok().filter(|same| *same == row)?;
                        guarded.push(Statement::Update { table, set, condition: condition.clone() });
                        Some(guarded)
                    });
                    steps.push(Step { statement: Statement::Update { table, set, condition }, old: Some(old) });
                }
            }
            holders.extend(self.keys(&row).map(|key| (key, None)));
            written.push(row);
        }
        statements.extend(ordering::statements(plan, &steps, &written));
        Ok(written)
    }

    /// Turns each of the `proposed` rows that updated one of the `replaced` into the row that it wrote.
    /// A value that needs the block's time becomes a placeholder.
    pub(super) fn repeat_updates(
        &self,
        plan: &WritePlan,
        proposed: &mut [Row],
        replaced: &[Row],
    ) -> Result<(), ValueError> {
        let Some(update) = &self.update else { return Ok(()) };
        let mut holders = self.holders(replaced);
        for row in proposed {
            let Some(place) = self.keys(row).find_map(|key| *holders.get(&key)?) else { continue };
            let old = &replaced[place];
            let Some(set) = update.set_for(plan, &[&old[..], row].concat())? else { continue };
            *row = plan.updated(old, &set)?;
            for (column, _) in set.iter().filter(|(_, value)| value.mentions(ColumnId::NOW)) {
                row[column.index()] = Value::PLACEHOLDER;
            }
            self.keys(old).for_each(|key| _ = holders.remove(&key));
        }
        Ok(())
    }

    pub(super) fn sets_an_arbiter(&self) -> bool {
        let is_in_arbiter = |column| self.arbiters.iter().any(|key| key.contains(column));
        self.update.iter().flat_map(|update| &update.set).any(|(column, _)| is_in_arbiter(column))
    }

    pub(super) fn sets_to_now(&self, column: ColumnId) -> bool {
        self.update.iter().flat_map(|update| &update.set).any(|(to, assignment)| {
            *to == column && matches!(assignment, Assignment::ByValidators(value) if value.mentions(ColumnId::NOW))
        })
    }

    /// Whether it reads this column of an existing row.
    pub(super) fn reads(&self, column: ColumnId) -> bool {
        let is_reading = |(_, assignment): &(ColumnId, Assignment)| match assignment {
            Assignment::ByClient(formula) => reads(formula, column),
            Assignment::ByValidators(expression) => expression.mentions(column),
        };
        self.update.iter().any(|update| reads(&update.filter, column) || update.set.iter().any(is_reading))
    }

    pub(super) fn holders(&self, found: &[Row]) -> Holders {
        let mut holders = Holders::new();
        for (place, row) in found.iter().enumerate() {
            holders.extend(self.keys(row).map(|key| (key, Some(place))));
        }
        holders
    }

    pub(super) fn keys(&self, row: &Row) -> impl Iterator<Item = (usize, Vec<Value>)> {
        self.arbiters.iter().enumerate().filter_map(|(n, columns)| Some((n, self.key(columns, row)?)))
    }

    /// `None` if the row can conflict with no other, since a part of the key is NULL or is yet to be generated.
    fn key(&self, columns: &[ColumnId], row: &Row) -> Option<Vec<Value>> {
        let part = |column: &ColumnId| match &row[column.index()] {
            Value::Null => None,
            value if *value == Value::PLACEHOLDER && self.generated.contains(column) => None,
            value => Some(value.clone()),
        };
        columns.iter().map(part).collect()
    }
}

/// A CHECK that reads what validators have yet to generate is passed over.
pub(super) fn breaks_a_check(table: &Table, row: &Row) -> bool {
    let generated = (0..row.len()).filter(|&n| table.columns[n].is_placeholder(row[n].cell()));
    let unknown = Vec::from_iter(generated.map(|n| ColumnId(n as u8)).chain([ColumnId::NOW]));
    let is_broken = |check: &Condition, row: &Row| {
        !unknown.iter().any(|&column| check.mentions(column))
            && !matches!(check.strict_truth(&troth_model::row::cells(row)), Ok(None | Some(true)))
    };
    table.rules.iter().any(|rule| match &rule.kind {
        RuleKind::Check(check) => is_broken(check, row),
        RuleKind::TextCheck { derived, condition } => {
            let mut row = row.clone();
            row.resize(Derived::id(0).index(), Value::Null);
            for Derived { function, argument } in derived {
                row.push(row.get(argument.index()).map_or(Value::Null, |value| function.apply(value.cell())));
            }
            is_broken(condition, &row)
        }
        _ => false,
    })
}

impl DoUpdate {
    /// `None` if its WHERE leaves the row as it is.
    pub(super) fn set_for(
        &self,
        plan: &WritePlan,
        both: &[Value],
    ) -> Result<Option<Vec<(ColumnId, Expression)>>, ValueError> {
        if !self.filter.holds(both)? {
            return Ok(None);
        }
        let set = self.set.iter().map(|(id, assignment)| match assignment {
            Assignment::ByValidators(expression) => Ok((*id, expression.clone())),
            Assignment::ByClient(formula) => Ok((*id, Expression::Value(plan.stored(&formula.evaluate(both)?, *id)?))),
        });
        set.collect::<Result<_, _>>().map(Some)
    }
}
