//! An enumeration's labels as text. Rows hold only their places, and a proposal may add a label after a statement is bound.

use troth_model::{Comparison, Operator, Type};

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
