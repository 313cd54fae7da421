//! What a transaction's checked writes have done to rows.

use std::sync::Arc;

use troth_model::{ColumnId, TableId, Value};

use super::gaps::Gap;
use crate::write_plan::Row;

/// A set of columns, with a bit for each.
pub type Columns = u128;

/// One step for each INSERT, UPDATE and DELETE. A clone shares their rows.
#[derive(Clone, Debug, Default)]
pub struct Effects(pub(super) Vec<Arc<Step>>);

#[derive(Debug)]
pub struct Step {
    pub table: TableId,
    /// The primary keys of the rows that it took out.
    pub removed: Vec<Vec<Value>>,
    /// The rows that it put in, each after its primary key.
    pub added: Vec<(Vec<Value>, Row)>,
    /// The columns in which those rows have values that validators have yet to generate. It is [`Self::UNFORESEEN`] if the
    /// rows themselves depend on such values.
    pub unknown: Columns,
    /// The columns that it sets, if it is an UPDATE whose rows cannot be foreseen.
    pub sets_unforeseen: Columns,
    /// Committed rows of other tables that its check has fetched. Later writes often refer to the same ones.
    pub parents: Vec<(TableId, Row)>,
    /// The tables that its foreign keys' actions may have written to. Their rows cannot be foreseen.
    pub cascades: Vec<TableId>,
    pub gaps: Vec<Gap>,
    /// Whether its check has asked for the holders of keys.
    pub has_asked: bool,
}

impl Step {
    pub const UNFORESEEN: Columns = Columns::MAX;
}

pub fn has(columns: Columns, column: ColumnId) -> bool {
    columns.checked_shr(column.0.into()).is_some_and(|bits| bits & 1 == 1)
}

impl Effects {
    /// How many writes it covers.
    pub fn writes(&self) -> usize {
        self.0.len()
    }

    /// Undoes all but the first `writes`.
    pub fn truncate(&mut self, writes: usize) {
        self.0.truncate(writes);
    }

    /// How many rows the last write has replaced or deleted, unless that depends on generated values.
    pub fn rows_replaced(&self) -> Option<u64> {
        self.0.last().filter(|step| step.unknown != Step::UNFORESEEN).map(|step| step.removed.len() as u64)
    }

    /// Takes the effects that its first writes have at a later height. It returns false, and stays as it is, if they touch
    /// other rows there.
    #[must_use]
    pub fn renew(&mut self, Self(later): Self) -> bool {
        let is_same = self.0.iter().zip(&later).all(|(old, new)| old.removed == new.removed);
        self.0.iter_mut().zip(later).filter(|_| is_same).for_each(|(old, new)| *old = new);
        is_same
    }

    /// `found` are the committed rows that the check of these `steps` has fetched.
    pub(super) fn extend(&mut self, mut steps: Vec<Step>, found: &mut Vec<(TableId, Row)>) {
        if let [step] = &mut steps[..] {
            step.parents.extend(found.drain(..).filter(|(table, _)| *table != step.table));
        }
        self.0.extend(steps.into_iter().map(Arc::new));
    }
}
