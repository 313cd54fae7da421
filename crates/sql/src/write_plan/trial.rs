//! An error in `RETURNING` must stop the write, but generated values are known only once it has committed.
//!
//! So the expressions are first tried on the values that the write would get in the block after its read. Nothing holds
//! validators to those values, since the write would then abort beside every other.

use troth_model::{ColumnId, Decimal, Height, Operator, Timestamp, Value, Version};

use super::{Row, WritePlan};
use crate::{Formula, callee::Callee};

/// Its text has only digits, so an expression that suits some UUIDs is unlikely to fail on it.
const SOME_UUID: [u8; 16] = [0x41; 16];

impl WritePlan {
    /// Takes the height and the date of the state that was read. Call it before [`Self::resolve`].
    pub fn foresee(&mut self, Height(height): Height, time: Timestamp) {
        if self.is_for_effect && self.outputs.iter().any(|output| self.reads_generated(output)) {
            self.foreseen_block = Some((Height(height + 1), time));
        }
    }

    /// Replaces what validators have yet to generate, if the block is foreseen.
    pub(super) fn fill_in(&self, row: &mut Row) {
        let Some((height, time)) = self.foreseen_block else { return };
        row[ColumnId::SINCE.index()] = Version::new(height, 1).0.into();
        for (value, column) in row.iter_mut().zip(&self.table.columns) {
            if !column.is_placeholder(value.cell()) {
                continue;
            }
            *value = if column.kind.is_time() {
                column.kind.fit(Decimal { digits: time.int().into(), scale: 3 }).unwrap_or(Value::Null)
            } else if column.is_identity() {
                // Only a table's first identity has been numbered.
                Value::Int(1)
            } else {
                Value::Bytes(SOME_UUID.into())
            };
        }
    }
}

/// Whether `output` could fail after passing its trial, if another write changed the row first.
pub(super) fn may_fail_on_other_row(output: &Formula) -> bool {
    use Formula::*;
    output.has(&|part| match part {
        Slot(_) | Constant(_) | Scaled(..) | Text(..) | Truncated(..) | Coalesce(_) | Case(_) => false,
        Compare(..) | In(..) | Like(..) | IsNull(_) | Not(_) | And(_) | Or(_) => false,
        // A cell has 64 bits, so its quotient by a whole number fits in a NUMERIC.
        Numeric(Operator::Divide, sides) => match (sides[0].unscaled().0, &sides[1]) {
            (Slot(_), Constant(divisor)) => divisor.whole().is_none_or(|divisor| divisor == 0),
            _ => true,
        },
        _ => !matches!(part.callee(), Some(Callee::Extreme(_))),
    })
}
