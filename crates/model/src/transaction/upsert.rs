//! `INSERT ... ON CONFLICT` for one row. Validators choose between its two halves, so it needs no read and cannot abort.

use crate::{ColumnId, Condition, Expression, Statement, TableId, Value};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Upsert {
    pub table: TableId,
    pub row: Vec<Value>,
    /// It is true of the rows with which that one conflicts.
    pub key: Condition,
    /// It is empty for `DO NOTHING`. The values of `excluded` are constants in it, and in the filter.
    #[borsh(deserialize_with = "Expression::read_set")]
    pub set: Vec<(ColumnId, Expression)>,
    pub filter: Condition,
}

impl Upsert {
    /// The statement that it comes to, if it does anything.
    pub fn resolved(&self, has_conflict: bool) -> Option<Statement> {
        let table = self.table;
        if !has_conflict {
            return Some(Statement::Insert { table, rows: vec![self.row.clone()] });
        }
        let condition = match &self.filter {
            filter if *filter == Condition::TRUE => self.key.clone(),
            filter => Condition::And(vec![self.key.clone(), filter.clone()]),
        };
        (!self.set.is_empty()).then(|| Statement::Update { table, set: self.set.clone(), condition })
    }
}
