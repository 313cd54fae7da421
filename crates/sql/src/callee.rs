//! What a [`Formula::Call`] calls, and the rewriting of formulas that compound queries need.

use std::cmp::Ordering;
use std::sync::Arc;

use troth_model::{Operator, Undefined};

use crate::builtin::{Builtin, Computed, convert};
use crate::lookup::Lookup;
use crate::relation::{Subquery, WindowCall};
use crate::{Formula, Kind, Operand};

#[derive(Debug, PartialEq, Eq)]
pub enum Callee {
    Builtin(&'static Builtin),
    /// From the first type to the second.
    Cast(Kind, Kind),
    /// `concat_ws`
    Concatenate,
    /// `least` or `greatest`.
    Extreme(Ordering),
    /// A sum divided by a count.
    Mean,
    /// Its one part, which thereby stays out of scans.
    OnClient,
    Host(crate::host::HostFunction),
    /// What a subquery has given.
    Lookup(Lookup),
    /// The date of the block whose state is read.
    Now,
    /// The value with this number among those that a subquery takes from its outer query.
    Argument(usize),
    Subquery(Subquery),
    Window(WindowCall),
}

impl Callee {
    pub(crate) fn of(self, parts: Vec<Formula>) -> Formula {
        Formula::Call(Arc::new(self), parts)
    }

    /// Whether [`crate::Evaluation`] must replace it before it has a value.
    pub(crate) fn is_pending(&self) -> bool {
        matches!(self, Callee::Now | Callee::Argument(_) | Callee::Subquery(_) | Callee::Window(_))
    }

    #[inline(never)]
    pub(crate) fn is_same_as(&self, other: &Callee) -> bool {
        std::ptr::eq(self, other) || self == other
    }

    #[inline(never)]
    pub(crate) fn evaluate(&self, parts: &[Formula], value_of: &dyn Fn(&Formula) -> Computed) -> Computed {
        let mut values = values_of(parts, value_of)?;
        match self {
            Callee::Builtin(builtin) => builtin.apply(&values),
            Callee::Cast(from, to) => convert::cast(&values[0], from, to),
            Callee::Concatenate => convert::concatenated(&values),
            Callee::Extreme(wanted) => {
                let better = |best: Operand, value: Operand| if value.cmp(&best) == *wanted { value } else { best };
                Ok(values.into_iter().filter(|value| !value.is_null()).reduce(better).unwrap_or(Operand::Null))
            }
            Callee::Mean => crate::total::apply(&values[0], Operator::Divide, &values[1]),
            Callee::Host(function) => Ok((function.body)(&values)?.pop().unwrap_or(Operand::Null)),
            Callee::OnClient => Ok(values.remove(0)),
            Callee::Lookup(lookup) => lookup.evaluate(values),
            Callee::Now | Callee::Argument(_) | Callee::Subquery(_) | Callee::Window(_) => {
                Err(Undefined::WrongType.into())
            }
        }
    }
}

impl Formula {
    pub const NULL: Formula = Formula::Constant(Operand::Null);

    pub(crate) fn has_window(&self) -> bool {
        self.has(&|part| matches!(part.callee(), Some(Callee::Window(_))))
    }

    pub(crate) fn has_subquery(&self) -> bool {
        self.has(&|part| matches!(part.callee(), Some(Callee::Subquery(_))))
    }

    /// Whether, as a condition, it should see only the rows that meet all others.
    pub(crate) fn is_late(&self) -> bool {
        self.has_subquery()
            || self.has(&|part| matches!(part.callee(), Some(Callee::Host(function)) if function.is_late))
    }

    pub(crate) fn is_pending(&self) -> bool {
        self.has(&|part| part.callee().is_some_and(Callee::is_pending))
    }

    pub fn conjuncts(self) -> Vec<Formula> {
        let mut conjuncts = Vec::new();
        self.split_into(&mut conjuncts);
        conjuncts
    }

    /// Leaves TRUE in its place.
    pub fn take(&mut self) -> Formula {
        std::mem::replace(self, Formula::TRUE)
    }

    /// Replaces each slot by the formula for it.
    pub(crate) fn substitute(&mut self, formula_for: &dyn Fn(usize) -> Formula) {
        match self {
            Formula::Slot(slot) => *self = formula_for(*slot),
            _ => self.parts_mut().iter_mut().for_each(|part| part.substitute(formula_for)),
        }
    }

    pub(crate) fn for_each_slot(&self, visit: &mut dyn FnMut(usize)) {
        match self {
            Formula::Slot(slot) => visit(*slot),
            _ => self.parts().iter().for_each(|part| part.for_each_slot(visit)),
        }
    }

    /// Whether it is a column, or a period of one. Summaries prune by conditions on those, and they cannot fail.
    pub(crate) fn is_cheap_key(&self) -> bool {
        let column = if let Formula::StartOf(_, time) = self { time } else { self };
        matches!(column.unscaled().0, Formula::Slot(_))
    }
}

/// For one row, or for the arguments of one call.
const ROW_BYTES_MAX: usize = 32 << 20;

pub fn values_of(formulas: &[Formula], value_of: &dyn Fn(&Formula) -> Computed) -> Computed<Vec<Operand>> {
    let (mut values, mut bytes) = (Vec::with_capacity(formulas.len()), 0);
    for formula in formulas {
        bytes += Operand::bytes_of([&*values.push_mut(value_of(formula)?)]);
        if bytes > ROW_BYTES_MAX {
            return Err(crate::ValueError::Invalid(
                crate::ErrorKind::TooComplex,
                "a row or a call may have at most 32 MiB of values",
            ));
        }
    }
    Ok(values)
}
