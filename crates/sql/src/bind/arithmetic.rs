//! The types of `+ - * / %`. A type decides whether division drops the remainder, and where a result overflows.

use troth_model::{Operator, time};

use super::Binder;
use super::value::{Typed, mismatch};
use crate::error::{Checked, ErrorKind, Span};
use crate::syntax::Expr;
use crate::{Formula, Kind, Operand};

impl Binder<'_> {
    /// A number that has a type of its own. PostgreSQL would refuse any other, or make it a floating-point number.
    pub(super) fn number(&mut self, expr: &Expr) -> Checked<Typed> {
        let (formula, kind) = self.typed(expr)?;
        if kind.is_number() { Ok((formula, kind)) } else { Err(mismatch(expr.span, &kind, &Kind::INTEGER)) }
    }

    pub(super) fn signed(&mut self, sign: Operator, number: &Expr, span: Span) -> Checked<Typed> {
        let (number, kind) = self.number(number)?;
        combined(sign, (integer(0), kind.clone()), (number, kind), span)
    }

    pub(super) fn arithmetic(&mut self, operator: Operator, [left, right]: &[Expr; 2], span: Span) -> Checked<Typed> {
        let is_swapped = !self.has_own_type(left);
        let (first, second) = if is_swapped { (right, left) } else { (left, right) };
        let first = self.typed(first)?;
        let adds_seconds = operator == Operator::Add && first.1.is_time() && first.1 != Kind::Date;
        let hint = if adds_seconds { &Kind::INTEGER } else { &first.1 };
        if is_swapped {
            combined(operator, self.deferred(second, hint)?, first, span)
        } else {
            let second = self.value(second, hint)?;
            combined(operator, first, second, span)
        }
    }
}

fn combined(operator: Operator, (left, left_kind): Typed, (right, right_kind): Typed, span: Span) -> Checked<Typed> {
    use Operator::*;
    let of = |operator, left, right| Formula::Arithmetic(operator, Box::new([left, right]));
    let counts_days = right_kind.is_integer() && right_kind != Kind::INTEGER;
    Ok(match (operator, left_kind.with(&right_kind).filter(Kind::is_number)) {
        (Remainder, Some(kind)) if kind.is_integer() => (of(operator, left, right), kind),
        (_, Some(kind)) if kind.is_integer() => (within(&kind, of(operator, left, right)), kind),
        (Divide, Some(_)) => (Formula::Numeric(operator, Box::new([left, right])), Kind::Numeric),
        (_, Some(kind)) => (Formula::Numeric(operator, Box::new([left, right])), kind),
        (Add, _) if left_kind.is_integer() && right_kind.is_time() => {
            return combined(Add, (right, right_kind), (left, left_kind), span);
        }
        (Add | Subtract, _) if left_kind == Kind::Date && counts_days => {
            let moved = of(operator, left, of(Multiply, right, integer(time::DAY)));
            (Formula::InCalendar(Box::new(moved)), Kind::Date)
        }
        (Subtract, _) if left_kind == Kind::Date && right_kind == Kind::Date => {
            (of(Divide, of(Subtract, left, right), integer(time::DAY)), Kind::INTEGER_32)
        }
        // An extension: there is no INTERVAL, so a time moves by a number of seconds.
        (Add | Subtract, _) if left_kind.is_time() && left_kind != Kind::Date && right_kind.is_integer() => {
            (of(operator, left, right), left_kind)
        }
        (Subtract, _) if left_kind.is_time() && right_kind.is_time() => {
            let problem = "two times differ by an INTERVAL, which Troth does not have";
            return Err(span
                .mistake(problem, "count the days between them: a::date - b::date")
                .of(ErrorKind::Unsupported));
        }
        _ => {
            let problem = format!("this arithmetic is not defined for {left_kind} and {right_kind}");
            let mend = "use two numbers, or move a date by an INTEGER of days, as in at::date + n::int";
            return Err(span.mistake(problem, mend).of(ErrorKind::UnknownOperator));
        }
    })
}

/// Makes it an error for `number` to be outside the range of `kind`, if that is an integer type.
pub fn within(kind: &Kind, number: Formula) -> Formula {
    match kind {
        Kind::Of(kind) if let Some(range) = kind.integer_range() => {
            Formula::Within((*range.start()).into()..=(*range.end()).into(), Box::new(number))
        }
        _ => number,
    }
}

pub fn integer(n: i64) -> Formula {
    Formula::Constant(Operand::Int(n.into()))
}
