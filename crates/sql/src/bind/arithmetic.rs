//! The types of `+ - * / %`. A type decides whether division drops the remainder, and where a result overflows.

use troth_model::{Datum, Operator, time};

use super::Binder;
use super::value::{Typed, mismatch};
use crate::error::{Checked, ErrorKind, Span};
use crate::syntax::{Expr, Form};
use crate::{Formula, Kind, Operand};

impl Binder<'_> {
    /// A number that has a type of its own. PostgreSQL would refuse any other, or make it a floating-point number.
    pub(super) fn number(&mut self, expr: &Expr) -> Checked<Typed> {
        let (formula, kind) = self.typed(expr)?;
        if kind.is_number() { Ok((formula, kind)) } else { Err(mismatch(expr.span, &kind, &Kind::INTEGER)) }
    }

    #[inline(never)]
    pub(super) fn signed(&mut self, sign: Operator, number: &Expr, span: Span) -> Checked<Typed> {
        let (number, kind) = match self.typed(number)? {
            typed @ (_, Kind::Float) if sign == Operator::Add => return Ok(typed),
            typed @ (_, Kind::Float | Kind::Interval) if sign == Operator::Subtract => {
                return self.builtin("-", vec![typed], span);
            }
            (_, kind) if !kind.is_number() => return Err(mismatch(number.span, &kind, &Kind::INTEGER)),
            typed => typed,
        };
        combined(sign, (integer(0), kind.clone()), (number, kind), span)
    }

    #[inline(never)]
    pub(super) fn arithmetic(&mut self, operator: Operator, left: &Expr, right: &Expr, span: Span) -> Checked<Typed> {
        let is_swapped = !self.has_own_type(left);
        let (first, second) = if is_swapped { (right, left) } else { (left, right) };
        let first = self.typed(first)?;
        let hint = match (operator, &first.1) {
            (Operator::Multiply | Operator::Divide, Kind::Interval) => &Kind::Float,
            (Operator::Add, Kind::Of(kind)) if kind.is_time() && self.spells_integer(second) => &Kind::INTEGER,
            (Operator::Add, Kind::Of(kind)) if kind.is_time() => &Kind::Interval,
            (_, kind) => kind,
        };
        let (left, right) = if is_swapped {
            (self.deferred(second, hint)?, first)
        } else {
            let second = self.value(second, hint)?;
            (first, second)
        };
        let is_clients = |kind: &Kind| matches!(kind, Kind::Float | Kind::Interval);
        let is_between_times = left.1.is_time() && right.1.is_time() && left.1.with(&right.1) != Some(Kind::Date);
        if is_clients(&left.1) || is_clients(&right.1) || (operator == Operator::Subtract && is_between_times) {
            return self.on_client(operator, left, right, span);
        }
        combined(operator, left, right, span)
    }

    /// Whether it is quoted text that a time could move by, as seconds.
    fn spells_integer(&self, expr: &Expr) -> bool {
        match &expr.form {
            Form::Text(text) => Kind::INTEGER.read(text).is_some(),
            Form::Parameter(number) if let Some(Datum::Text(text)) = self.parameters.get(number.wrapping_sub(1)) => {
                Kind::INTEGER.read(text).is_some()
            }
            _ => !self.is_untyped_parameter(expr),
        }
    }

    /// Arithmetic with intervals or floating-point numbers.
    fn on_client(&mut self, operator: Operator, left: Typed, right: Typed, span: Span) -> Checked<Typed> {
        use Operator::*;
        let (name, is_swapped) = match operator {
            Add => ("+", right.1.is_time()),
            Subtract => ("-", false),
            Multiply => ("*", right.1 == Kind::Interval),
            Divide => ("/", false),
            Remainder => ("%", false),
        };
        let undefined = not_defined(&left.1, &right.1, span);
        let (left, right) = if is_swapped { (right, left) } else { (left, right) };
        let moves_time = left.1.is_time() && self.knows_time;
        let call = self.builtin(name, vec![left, right], span);
        let (formula, kind) =
            call.map_err(|mistake| if mistake.kind() == ErrorKind::UnknownFunction { undefined } else { mistake })?;
        // Servers have no intervals, but one without months is a number of seconds.
        if let ([time, Formula::Constant(Operand::Interval(by))], true) = (formula.parts(), moves_time)
            && let (0, Ok(micros)) = (by.months, by.length().try_into())
        {
            let seconds = Formula::Constant(time::from_micros(micros).into());
            return Ok((Formula::Arithmetic(operator, [time.clone(), seconds].into()), kind));
        }
        Ok((formula, kind))
    }
}

fn not_defined(left: &Kind, right: &Kind, span: Span) -> crate::error::Mistake {
    let hint = "use two numbers, or move a time by an interval, as in at + n * INTERVAL '1 day'";
    span.mistake(format!("this arithmetic is not defined for {left} and {right}"), hint).of(ErrorKind::UnknownOperator)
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
        // An extension: a time moves by a number of seconds.
        (Add | Subtract, _) if left_kind.is_time() && left_kind != Kind::Date && right_kind.is_integer() => {
            (of(operator, left, right), left_kind)
        }
        _ => return Err(not_defined(&left_kind, &right_kind, span)),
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
