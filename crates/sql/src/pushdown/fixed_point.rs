//! Servers compute only with integers, so arithmetic with decimal places is turned into arithmetic on the digits.
//!
//! This is for writes and rules. There an overflow is an error, whereas a query's scan would take it for NULL.

use std::mem;

use troth_model::Operator::{self, *};
use troth_model::{Type, time};

use crate::callee::Callee;
use crate::{Formula, Operand};

/// A date that moves by no more than this stays within PostgreSQL's calendar, which is wider than Troth's.
const DAYS_MOVED_MAX: i128 = 1_000_000;

/// Each check of a period nests an expression eight levels deeper, and servers decode only so many.
const CHECKED_PERIODS_MAX: usize = 2;

/// Prepares a formula for a write or a rule. The division of NUMERICs stays as it is, and servers cannot do it.
pub fn for_servers(mut formula: Formula) -> Formula {
    for part in formula.parts_mut() {
        *part = for_servers(mem::replace(part, Formula::TRUE));
    }
    match formula {
        Formula::Numeric(Multiply, sides) => {
            let [(left, left_scale), (right, right_scale)] = sides.map(split);
            let product = apply(Multiply, left, right);
            match left_scale.checked_add(right_scale) {
                Some(scale) => Formula::scaled(product, scale),
                // This cannot be lowered.
                None => Formula::scaled(Formula::scaled(product, left_scale), right_scale),
            }
        }
        Formula::Numeric(operator @ (Add | Subtract | Remainder), sides)
        | Formula::Arithmetic(operator @ (Add | Subtract), sides) => {
            let ([left, right], scale) = aligned(*sides);
            Formula::scaled(apply(operator, left, right), scale)
        }
        Formula::Compare(comparison, sides) => {
            let sides = sides.map(without_calendar);
            // A constant is left for `Lowering`, which makes a bound of it that summaries can prune by.
            let has_constant = sides.iter().any(|side| matches!(side, Formula::Constant(_)));
            Formula::Compare(comparison, Box::new(if has_constant { sides } else { aligned(sides).0 }))
        }
        Formula::Case(_) | Formula::Coalesce(_) => with_aligned_choices(formula),
        _ if matches!(formula.callee(), Some(Callee::Extreme(_))) => with_aligned_choices(formula),
        other => other,
    }
}

/// Gives one scale to all the values among which a formula chooses.
fn with_aligned_choices(mut formula: Formula) -> Formula {
    let conditions = if let Formula::Case(parts) = &formula { parts.len() / 2 } else { 0 };
    let parts = formula.parts_mut().iter_mut().enumerate();
    let choices = parts.filter(|(n, _)| n % 2 == 1 || n / 2 >= conditions).map(|(_, part)| (split(part.take()), part));
    let choices = Vec::from_iter(choices);
    let scale = choices.iter().map(|((_, scale), _)| *scale).max().unwrap_or(0);
    choices.into_iter().for_each(|(value, part)| *part = at_scale(value, scale));
    Formula::scaled(formula, scale)
}

/// The digits of both sides at one scale, and that scale.
#[inline(never)]
pub fn aligned(sides: [Formula; 2]) -> ([Formula; 2], u8) {
    let sides = sides.map(split);
    let scale = sides[0].1.max(sides[1].1);
    (sides.map(|side| at_scale(side, scale)), scale)
}

/// What a column is to hold when it is set to `value`. This rounds as [`Type::fit`] does for a constant.
pub fn as_cell(value: Formula, column: &Type) -> Option<Formula> {
    let (digits, scale) = match value {
        Formula::Rounded(places @ 0.., number) => {
            let (digits, scale) = split(for_servers(*number));
            let places = scale.min(places.unsigned_abs());
            (at_scale((digits, scale), places), places)
        }
        other => {
            let mut value = for_servers(without_calendar(other));
            forbid_clamping(&mut value, CHECKED_PERIODS_MAX);
            split(value)
        }
    };
    if scale <= column.scale() || matches!(column, Type::Numeric { .. }) {
        return Some(at_scale((digits, scale), column.scale()));
    }
    let epoch = |scale| at_scale((constant(time::POSTGRES_EPOCH.into()), 0), scale);
    let since = at_scale((apply(Subtract, digits, epoch(scale)), scale), column.scale());
    column.is_time().then(|| apply(Add, since, epoch(column.scale())))
}

/// A formula's digits, and how many of them are decimal places. Any formula that is left whole is an integer, or else
/// cannot be lowered.
fn split(formula: Formula) -> (Formula, u8) {
    match formula {
        Formula::Scaled(scale, digits) => (*digits, scale),
        Formula::Constant(Operand::Decimal(number)) => (constant(number.trimmed().digits), number.trimmed().scale),
        other => (other, 0),
    }
}

/// Dropping decimal places rounds a half away from zero.
fn at_scale((digits, scale): (Formula, u8), wanted: u8) -> Formula {
    // A power that saturates does not fit in a cell, so it cannot be lowered.
    let power = constant(10i128.saturating_pow(scale.abs_diff(wanted).into()));
    match digits {
        _ if scale == wanted => digits,
        Formula::Constant(number)
            if scale < wanted
                && let Some(shifted) = number.shifted(wanted - scale) =>
        {
            Formula::Constant(shifted)
        }
        _ if scale < wanted => apply(Multiply, digits, power),
        // Adding the remainder once more reaches the next multiple just if the remainder is at least a half.
        _ => apply(Divide, apply(Add, digits.clone(), apply(Remainder, digits, power.clone())), power),
    }
}

/// `due <= issued + 30` needs no check that the sum is a date. If it is stored, its column checks that.
fn without_calendar(date: Formula) -> Formula {
    let is_small = |seconds: &Formula| {
        let seconds = seconds.evaluate(&[] as &[Operand]).ok().filter(|_| seconds.reads_only(&|_| false));
        seconds.and_then(|seconds| seconds.whole()).is_some_and(|n| n.abs() / i128::from(time::DAY) <= DAYS_MOVED_MAX)
    };
    match date {
        Formula::InCalendar(moved) if moved.parts().get(1).is_some_and(is_small) => *moved,
        other => other,
    }
}

/// Servers take a time beyond the calendar for the nearest within it when they find its period. This has them overflow instead.
fn forbid_clamping(formula: &mut Formula, levels: usize) {
    match formula {
        Formula::StartOf(_, time) if levels > 0 && time.has(&|part| matches!(part, Formula::Arithmetic(..))) => {
            forbid_clamping(time, levels - 1);
            let (digits, scale) = split(time.take());
            let unit = 10i128.pow(scale.min(time::PRECISION_MAX).into());
            let (least, most) =
                (i128::from(*time::SECONDS.start()) * unit, i128::from(time::SECONDS.end() + 1) * unit - 1);
            // This centres the range on zero, and stretches it over all of 128 bits by two factors that each fit in a cell.
            let stretch = i128::MAX / (most - least);
            let first = stretch / i128::from(i64::MAX) + 1;
            let steps = [
                (Multiply, Divide, 2),
                (Subtract, Add, least + most),
                (Multiply, Divide, first),
                (Multiply, Divide, stretch / first),
            ];
            let stretched = steps.iter().fold(digits, |value, &(forth, _, by)| apply(forth, value, constant(by)));
            let restored = steps.iter().rfold(stretched, |value, &(_, back, by)| apply(back, value, constant(by)));
            **time = Formula::scaled(restored, scale);
        }
        _ => formula.parts_mut().iter_mut().for_each(|part| forbid_clamping(part, levels)),
    }
}

fn apply(operator: Operator, left: Formula, right: Formula) -> Formula {
    Formula::Arithmetic(operator, Box::new([left, right]))
}

fn constant(n: i128) -> Formula {
    Formula::Constant(Operand::Int(n))
}
