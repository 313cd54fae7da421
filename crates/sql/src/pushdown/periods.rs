//! Servers take a time beyond the calendar for the nearest within it when they find its period. No column holds such a time,
//! but arithmetic can give one.
//!
//! The calendar repeats every 400 years, with its weekdays. So this has servers find the period within one such cycle, and
//! add the whole cycles afterwards.

use troth_model::Operator::{Add, Divide, Multiply, Remainder};
use troth_model::{Condition, Expression, Period, time};

use super::whole_seconds;
use crate::period::CYCLE_SECONDS;

/// Each period repeats its operand, so this bounds how often nested ones can double an expression.
const LEVELS_MAX: usize = 4;

/// It stays a function so that crates/wasm/deferred.txt can name it.
#[inline(never)]
pub fn unclamp(expression: &mut Expression) {
    unclamp_levels(expression, LEVELS_MAX);
}

pub fn make_exact(condition: &mut Condition) {
    match condition {
        Condition::And(parts) | Condition::Or(parts) => parts.iter_mut().for_each(make_exact),
        Condition::Not(inner) => make_exact(inner),
        Condition::Formula(left, _, right) => {
            unclamp(left);
            unclamp(right);
        }
        _ => {}
    }
}

/// The period as it was written, if `expression` is what [`unclamp`] has made of one.
pub fn as_written(expression: &Expression) -> Option<Expression> {
    let Expression::Arithmetic(Add, start, _) = expression else { return None };
    let Expression::StartOf(period, within) = &**start else { return None };
    let time = left_of(within)?;
    (exact_start(*period, time) == *expression).then(|| Expression::StartOf(*period, time.clone().into()))
}

fn unclamp_levels(expression: &mut Expression, levels: usize) {
    match expression {
        Expression::StartOf(period, time) if levels > 0 && is_computed(time) => {
            unclamp_levels(time, levels - 1);
            *expression = exact_start(*period, time);
        }
        Expression::Arithmetic(_, left, right) | Expression::Bounded(.., left, right) => {
            unclamp_levels(left, levels);
            unclamp_levels(right, levels);
        }
        _ => {}
    }
}

fn exact_start(period: Period, time: &Expression) -> Expression {
    let by_cycle = |operator, left| {
        Box::new(Expression::Arithmetic(operator, left, Expression::Value(CYCLE_SECONDS.into()).into()))
    };
    let within = Expression::StartOf(period, by_cycle(Remainder, time.clone().into()));
    Expression::Arithmetic(Add, within.into(), by_cycle(Multiply, by_cycle(Divide, time.clone().into())))
}

/// Dropping a column's decimal places does not count.
fn is_computed(time: &Expression) -> bool {
    match time {
        Expression::Column(_) | Expression::Value(_) => false,
        Expression::StartOf(_, inner) => is_computed(inner),
        _ => {
            let digits = left_of(time).and_then(left_of).and_then(left_of);
            let Some(column @ Expression::Column(_)) = digits else { return true };
            !(1..=time::PRECISION_MAX).any(|scale| whole_seconds(column.clone(), scale).as_ref() == Some(time))
        }
    }
}

fn left_of(expression: &Expression) -> Option<&Expression> {
    if let Expression::Arithmetic(_, left, _) = expression { Some(left) } else { None }
}
