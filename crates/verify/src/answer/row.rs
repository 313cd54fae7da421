//! A joined row, on its way through a plan.

use troth_model::{Group, Value};
use troth_sql::Source;

use crate::Piece;

/// The sizes of a [`Row`] and a [`Value`] on a 64-bit machine. They decide where an answer is cut into requests, and a saved
/// answer must be cut alike wherever it is checked. So they never change.
const ROW_BYTES: usize = 56;
const VALUE_BYTES: usize = 24;

#[derive(Clone, Debug)]
pub struct Row {
    /// Every table's columns, side by side. Those of tables still to be joined are NULL.
    pub values: Vec<Value>,
    /// Present if it stands for a whole group of one table's rows.
    pub group: Option<Group>,
}

impl Row {
    /// A piece's rows as they are in their table, or its groups if rows were not asked for.
    pub fn all_of(piece: Piece, source: &Source) -> Vec<Row> {
        match source.scan.only_totals() {
            Some(totals) => {
                let as_row =
                    |(key, group): (Vec<Value>, Group)| Row { values: totals.key_as_row(&key), group: Some(group) };
                piece.groups.into_iter().map(as_row).collect()
            }
            None => piece.rows.into_iter().map(|values| Row { values, group: None }).collect(),
        }
    }

    /// Moves a table's row to its slots in a joined row of `width`.
    pub fn widen(&mut self, source: &Source, width: usize) {
        self.values.truncate(source.slots.len());
        self.values.resize(width, Value::Null);
        self.values.rotate_right(source.slots.start);
    }

    /// This joined row, with a row of `source` beside it.
    pub fn beside(&self, partner: &Row, source: &Source) -> Row {
        let mut values = self.values.clone();
        values[source.slots.clone()].iter_mut().zip(&partner.values).for_each(|(slot, value)| slot.clone_from(value));
        Row { values, group: self.group.as_ref().or(partner.group.as_ref()).cloned() }
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        let text = self.values.iter().filter_map(|value| value.cell().bytes()).map(<[u8]>::len);
        ROW_BYTES + VALUE_BYTES * self.values.len() + text.sum::<usize>()
    }
}
