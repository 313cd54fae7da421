//! The keys by which constraints compare rows, and the conditions that find the rows which hold them.

use troth_model::{ColumnId, Comparison, Condition, Rule, Table, TableId, TextFunction, Value, wire};

use super::{Fetch, JOINT_BYTES_MAX, JOINT_KEYS_BYTES_MAX};
use crate::pushdown::{Lowering, spellings};
use crate::write_plan::Row;
use crate::{Formula, keys};

/// Divided by the number of its columns and two more, this is how many parts a condition on a composite key may have.
const PARTS_BUDGET: usize = 768;

/// Some columns of one table.
#[derive(Clone, Debug, PartialEq)]
pub struct Key {
    pub table: TableId,
    pub columns: Vec<ColumnId>,
    /// Those among them that are compared in one case, each with the function that gives it.
    folded: Vec<(ColumnId, TextFunction)>,
}

impl Key {
    pub fn new(table: TableId, columns: &[ColumnId]) -> Self {
        Self { table, columns: columns.into(), folded: Vec::new() }
    }

    /// `None` unless the rule is a UNIQUE.
    pub fn of_unique(table: TableId, rule: &Rule) -> Option<Self> {
        let folded = rule.kind.foldings().into_iter().map(|(column, folding)| (column, folding.into())).collect();
        Some(Self { folded, ..Self::new(table, rule.kind.unique_columns()?) })
    }

    /// What `row` holds in these columns. It is `None` if a part is NULL or is yet to be generated.
    pub fn value(&self, table: &Table, row: &Row) -> Option<Vec<Value>> {
        let part = |&column: &ColumnId| {
            let is_known =
                |value: &&Value| **value != Value::Null && !table.columns[column.index()].is_placeholder(value.cell());
            let value = row.get(column.index()).filter(is_known)?;
            Some(self.folding(column).map_or_else(|| value.clone(), |function| function.apply(value.cell())))
        };
        self.columns.iter().map(part).collect()
    }

    /// Adds the fetches for the rows that hold any of `values`, which are sorted. Each has this `limit`.
    pub fn fetch(&self, mut values: &[&Vec<Value>], limit: Option<u64>, fetches: &mut Vec<Fetch>) {
        while !values.is_empty() {
            let (condition, bytes_max, count) = if self.folded.is_empty() {
                let count = self.count_in_one_query(values);
                (keys::exactly(&self.columns, &values[..count]), JOINT_KEYS_BYTES_MAX, count)
            } else {
                (self.holding(values[0]), JOINT_BYTES_MAX, 1)
            };
            Fetch { table: self.table, condition, limit, gap: None }.join(fetches, bytes_max);
            values = &values[count..];
        }
    }

    /// True of each row that holds `value`. If case is ignored, it is true of some others too.
    pub fn holding(&self, value: &[Value]) -> Condition {
        let part = |(&column, value): (&ColumnId, &Value)| match self.folding(column) {
            None => Condition::equal(column, value.clone()),
            Some(function) => {
                let folded = Formula::Text(function.clone(), Formula::Slot(column.index()).into());
                let is_equal =
                    Formula::Compare(Comparison::Equal, [folded, Formula::Constant(value.clone().into())].into());
                spellings::implied_by(&is_equal, &Lowering(0..column.index() + 1)).unwrap_or(Condition::TRUE)
            }
        };
        Condition::And(self.columns.iter().zip(value).map(part).collect())
    }

    pub fn ignores_case(&self) -> bool {
        !self.folded.is_empty()
    }

    fn folding(&self, column: ColumnId) -> Option<&TextFunction> {
        self.folded.iter().find(|(folded, _)| *folded == column).map(|(_, function)| function)
    }

    /// How many of the first `values` fit in one condition. It is at least one.
    fn count_in_one_query(&self, values: &[&Vec<Value>]) -> usize {
        let leading = self.columns.len() - 1;
        let mut bytes = 0;
        let mut parts = 1;
        let fitting = values.windows(2).take_while(|pair| {
            bytes += wire::encode(pair[1]).len();
            parts += usize::from(pair[0][..leading] != pair[1][..leading]);
            bytes <= keys::BYTES_MAX / 2 * (1 + usize::from(leading == 0)) && parts <= PARTS_BUDGET / (leading + 3)
        });
        1 + fitting.count()
    }
}
