//! Division by zero in a query's `WHERE` or `ON`.
//!
//! A scan takes it for NULL, and so would hide the row. So a condition that may divide by zero stays with the client, which fails
//! as PostgreSQL does. The scan gets a wider one, which also selects the rows whose divisor is zero.

use troth_model::Comparison;

use crate::callee::Callee;
use crate::{Formula, Operand};

/// Only so many conditions are searched for one that rules zero out, or a long query would take quadratic time.
const GUARDS_MAX: usize = 64;

/// `filter` has been through [`Formula::ignore_errors_of_rows`]. It stays a function so that crates/wasm/deferred.txt can name it.
#[inline(never)]
pub(super) fn failing_on_zero(filter: Formula) -> Formula {
    let conjuncts = filter.clone().conjuncts();
    let (mut safe, mut failing) = (Vec::new(), Vec::new());
    for lenient in &conjuncts {
        let (mut strict, mut zeros) = (lenient.clone(), Vec::new());
        restore_errors(&mut strict, &conjuncts, &mut zeros);
        if zeros.is_empty() {
            safe.push(strict);
            continue;
        }
        // No scan could take a call, and a subquery would run twice.
        if !lenient.has(&|part| part.callee().is_some()) {
            zeros.push(lenient.clone());
            safe.push(Formula::Or(zeros));
        }
        failing.push(strict);
    }
    if failing.is_empty() {
        return filter;
    }
    safe.append(&mut failing);
    Formula::And(safe)
}

/// Makes each divisor that may be zero one that no scan takes, and adds to `zeros` the condition that it is zero.
fn restore_errors(formula: &mut Formula, conjuncts: &[Formula], zeros: &mut Vec<Formula>) {
    let divisor = match formula {
        Formula::NullIfZero(divisor) if !is_never_zero(divisor, conjuncts) => Some((**divisor).clone()),
        _ => None,
    };
    formula.parts_mut().iter_mut().for_each(|part| restore_errors(part, conjuncts, zeros));
    if let Some(divisor) = divisor {
        zeros.push(Formula::Compare(Comparison::Equal, [divisor, Formula::Constant(Operand::Int(0))].into()));
        *formula = Callee::OnClient.of(formula.parts().into());
    }
}

/// The value that `condition` keeps from being zero, as `n <> 0` and `n >= 5` do.
fn proven_nonzero(condition: &Formula) -> Option<&Formula> {
    let (Formula::Compare(comparison, _), [value, Formula::Constant(bound)]) = (condition, condition.parts()) else {
        return None;
    };
    (bound.decimal().is_some() && !comparison.holds(Operand::Int(0).cmp(bound))).then_some(value)
}

fn is_never_zero(divisor: &Formula, conjuncts: &[Formula]) -> bool {
    // This is `nullif(value, 0)`.
    if let (Formula::Case(_), [test @ Formula::Compare(Comparison::Equal, _), Formula::Constant(Operand::Null), value]) =
        (divisor, divisor.parts())
        && let [tested, Formula::Constant(Operand::Int(0))] = test.parts()
    {
        return tested == value;
    }
    conjuncts.iter().take(GUARDS_MAX).any(|condition| proven_nonzero(condition) == Some(divisor))
}
