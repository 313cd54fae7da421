//! An enumeration's labels as text. Rows hold only their places, and a proposal may add a label after a statement is bound.

use troth_model::{Comparison, Condition, Expression, Operator, Table, Type, Value};

use super::{Binder, arithmetic::integer};
use crate::{Formula, Kind, Operand};

impl Binder<'_> {
    /// Call it if the statement depends on the text of every label of `kind`.
    pub(super) fn note_labels_as_text(&self, kind: &Kind) {
        if let (Kind::Of(kind @ Type::Enum { .. }), Some(noted)) = (kind, self.labels_as_text) {
            noted.borrow_mut().push(kind.clone());
        }
    }

    /// Whether `label` is one of those at `places`, among the `count` that are known.
    pub(super) fn label_among(&self, label: Formula, places: impl Iterator<Item = i128>, count: usize) -> Formula {
        // No label is numbered -1: it only keeps the list from being empty.
        let among = Formula::In(label.clone().into(), [-1].into_iter().chain(places).map(Operand::Int).collect());
        if !self.is_write || !matches!(label, Formula::Slot(_)) {
            return among;
        }
        // A signed write cannot be planned again. So it divides by zero, and is rejected, if it meets a later label.
        let is_later = Formula::Compare(Comparison::GreaterOrEqual, [label.clone(), integer(count as i64)].into());
        let undefined = Formula::Arithmetic(Operator::Divide, [label, integer(0)].into());
        let rejection = Formula::Compare(Comparison::Equal, [undefined, integer(0)].into());
        Formula::Or(vec![among, Formula::And(vec![is_later, rejection])])
    }
}

/// Whether the condition of a write was bound before a label was added that `table` has, and is undefined for that label.
pub fn meets_unknown_labels(condition: &Condition, table: &Table) -> bool {
    match condition {
        Condition::And(parts)
            if let [Condition::Compare(column, Comparison::GreaterOrEqual, Value::Int(known)), rejection] =
                &parts[..]
                && let Condition::Formula(Expression::Arithmetic(Operator::Divide, _, divisor), ..) = rejection
                && matches!(**divisor, Expression::Value(Value::Int(0))) =>
        {
            table.columns.get(column.index()).is_some_and(|column| column.kind.labels().len() as i64 > *known)
        }
        Condition::And(parts) | Condition::Or(parts) => parts.iter().any(|part| meets_unknown_labels(part, table)),
        Condition::Not(part) => meets_unknown_labels(part, table),
        _ => false,
    }
}
