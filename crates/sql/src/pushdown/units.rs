//! Sees through a change of unit, such as `amount / 100.0`, so that a scan can compare and sort by the column itself.

use troth_model::{Decimal, Operator};

use crate::Formula::{self, *};
use crate::Plan;

/// A quotient is rounded to about 16 digits. That cannot take it across a bound that has fewer than these in the column's unit.
const EXACT_DIGITS: u32 = 12;
/// No 64-bit column overflows in a division that gives it at most so many decimal places.
const PLACES_MAX: u8 = 8;

pub fn may_apply(plan: &Plan) -> bool {
    let mut formulas = plan.order.last().map(|key| &key.by).into_iter().chain([&plan.filter]);
    formulas.any(|formula| formula.has(&|part| matches!(part, Numeric(..))))
}

#[inline(never)]
pub fn use_columns(plan: &mut Plan) {
    compare_columns(&mut plan.filter);
    // Huge numbers can round to one quotient. SQL leaves the order of those open only after the last key.
    if let Some(key) = plan.order.last_mut().filter(|_| plan.aggregation.is_none() && !plan.distinct)
        && let Some((digits, _)) = with_point_moved(&key.by)
    {
        key.by = digits;
    }
}

fn compare_columns(condition: &mut Formula) {
    let Compare(_, sides) = condition else { return condition.parts_mut().iter_mut().for_each(compare_columns) };
    if let [number, Constant(bound)] | [Constant(bound), number] = &mut **sides
        && let Some((digits, places)) = with_point_moved(number)
        && let Some(bound) = bound.decimal().and_then(|bound| bound.shifted(places))
        && bound.floor().unsigned_abs() < 10u128.pow(EXACT_DIGITS)
    {
        *number = Formula::scaled(digits, places);
    }
}

/// If `number` is a column with its decimal point moved to the left: the column's slot, and the decimal places that it then has.
fn with_point_moved(number: &Formula) -> Option<(Formula, u8)> {
    let (inner, moved) = match (number, number.parts()) {
        (Slot(_), _) => return Some((number.clone(), 0)),
        (&Rounded(kept, _), [inner]) => {
            return with_point_moved(inner).filter(|(_, places)| (*places as i8..=PLACES_MAX as i8).contains(&kept));
        }
        (&Scaled(scale, _), [digits]) => (digits, scale.into()),
        (Numeric(Operator::Divide, _), [inner, Constant(divisor)]) => (inner, exponent(divisor.decimal()?)?),
        (Numeric(Operator::Multiply, _), [inner, Constant(factor)] | [Constant(factor), inner]) => {
            (inner, -exponent(factor.decimal()?)?)
        }
        _ => return None,
    };
    let (digits @ Slot(_), scale) = inner.unscaled() else { return None };
    let places = u8::try_from(moved).ok()?.checked_add(scale)?;
    (places <= PLACES_MAX).then(|| (digits.clone(), places))
}

/// The power of ten that `number` is, if it is one.
fn exponent(number: Decimal) -> Option<i32> {
    let zeros = number.digits.checked_ilog10()?;
    (number.digits == 10i128.pow(zeros) && number.scale <= PLACES_MAX).then(|| zeros as i32 - i32::from(number.scale))
}
