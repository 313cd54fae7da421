//! `value::type`. A cast that PostgreSQL has and Troth lacks is refused.

use troth_model::{Comparison, Operator, Period, Type, time};

use super::arithmetic::{integer, within};
use super::literal::quoted;
use super::unix_time::is_unix_time;
use super::value::{Typed, folded};
use super::{Binder, chars};
use crate::callee::Callee;
use crate::error::{Checked, ErrorKind, Span};
use crate::syntax::{Expr, TypeName};
use crate::{Builtin, Dialect, Formula, Kind, Operand, schema};

const PRECISION_MAX: u32 = Type::PRECISION_MAX as u32;

impl Binder<'_> {
    pub(super) fn cast(&mut self, value: &Expr, to: &TypeName, hint: &Kind) -> Checked<Typed> {
        if let ("json", [], true) = (&*to.name.text, &to.modifiers[..], to.is_bare) {
            return super::json::constant(value);
        }
        let target = self.kind_named(to, hint)?;
        let typed = match self.value(value, &target)? {
            (Formula::Constant(Operand::Bytes(text)), kind) if kind.is_text() => {
                let text = String::from_utf8_lossy(&text);
                let typed = quoted(&text, &target, value.span)?;
                self.check_offset(&text, &target, value.span)?;
                typed
            }
            (null @ Formula::Constant(Operand::Null), kind) if kind.is_text() => (null, target.clone()),
            typed => typed,
        };
        self.refuse_unquoted_date(value, &typed, &target)?;
        // A typed literal needs no conversion, which keeps that out of a browser's first download.
        if typed.1 == target && to.modifiers.is_empty() && !target.is_char() {
            return Ok(typed);
        }
        self.converted(typed, target, &to.modifiers, value.span)
    }

    /// `modifiers` are the numbers in brackets after the type's name.
    #[inline(never)]
    pub(super) fn converted(&self, mut typed: Typed, target: Kind, modifiers: &[u32], span: Span) -> Checked<Typed> {
        self.check_conversion(&typed, &target, span)?;
        if typed.1 != target
            && typed.1.with(&target).is_none_or(|common| common == Kind::Float)
            && !is_unix_time(&typed, &target)
        {
            typed = self.reformed(typed, &target, span)?;
        }
        let common = typed.1.with(&target).or_else(|| is_unix_time(&typed, &target).then_some(Kind::TIME));
        if let (Kind::Of(Type::Char { length }), Some(_)) = (&target, &common) {
            return Ok((chars::cast(typed, *length, span)?, target));
        }
        let (formula, kind) = typed;
        let Some(common) = common else {
            let problem = format!("this is of type {kind}, which Troth cannot cast to {target}");
            return Err(span.mistake(problem, "select it as it is, or use CASE").of(ErrorKind::Unsupported));
        };
        Ok(match (&target, modifiers) {
            (Kind::Numeric, []) if kind != Kind::Numeric => (formula, Kind::WholeNumeric),
            (Kind::Numeric, [precision, scale @ ..]) => {
                let most = 10i128.pow(*precision) - 1;
                let rounded = Formula::Rounded(scale.first().map_or(0, |scale| *scale as i8), Box::new(formula));
                (Formula::Within(-most..=most, Box::new(rounded)), target)
            }
            (Kind::Of(Type::Text { .. }), [length]) => (Formula::Truncated(*length, Box::new(formula)), target),
            (Kind::Date, _) if common != target => (Formula::StartOf(Period::Day, Box::new(formula)), target),
            (_, [precision @ 0..6]) if target.is_time() && self.may_have_fraction(&formula) => {
                let moved =
                    |operator, time| Formula::Arithmetic(operator, [time, integer(time::POSTGRES_EPOCH)].into());
                let rounded = Formula::Rounded(*precision as i8, moved(Operator::Subtract, formula).into());
                let time = moved(Operator::Add, rounded);
                (if self.dialect >= Dialect::V4 { Formula::InCalendar(time.into()) } else { time }, target)
            }
            _ if kind == Kind::Numeric && target.is_integer() => {
                (within(&target, Formula::Rounded(0, Box::new(formula))), target)
            }
            _ if common != target => (within(&target, formula), target),
            _ => (formula, target),
        })
    }

    /// Casts between types whose values are held differently. What is left to do is a cast within one family of types.
    #[inline(never)]
    fn reformed(&self, (formula, kind): Typed, target: &Kind, span: Span) -> Checked<Typed> {
        let text = |text: &str| Formula::Constant(text.into());
        let (formula, reached) = match (&kind, target) {
            (&Kind::BOOLEAN, &Kind::INTEGER_32) => (Callee::OnClient.of(vec![formula]), target),
            (&Kind::INTEGER_32, &Kind::BOOLEAN) => {
                (Formula::Compare(Comparison::NotEqual, [formula, integer(0)].into()), target)
            }
            (&Kind::BOOLEAN, _) if target.is_text() || target.is_char() => {
                let printed = self.printed((formula, kind), span)?;
                let replace = Builtin::all_named("replace", 3).next().expect("it is built in");
                let spelt =
                    |printed, (letter, word)| Callee::Builtin(replace).of(vec![printed, text(letter), text(word)]);
                ([("t", "true"), ("f", "false")].into_iter().fold(printed, spelt), &Kind::TEXT)
            }
            _ if target.is_text() || target.is_char() => (self.printed((formula, kind), span)?, &Kind::TEXT),
            _ if kind.is_text() => {
                self.refuse_outside_utc(*target == Kind::TIME, span)?;
                self.note_labels_as_text(target);
                (Callee::Cast(Kind::TEXT, target.clone()).of(vec![formula]), target)
            }
            (Kind::Float, _) if target.is_number() => {
                (Callee::Cast(kind, target.clone()).of(vec![formula]), &Kind::Numeric)
            }
            (_, Kind::Float) if kind.is_number() => (widened((formula, kind), target), target),
            _ => return Ok((formula, kind)),
        };
        Ok((folded(formula, span)?, reached.clone()))
    }

    /// A value as the text that PostgreSQL prints for it.
    pub(super) fn printed(&self, (formula, kind): Typed, span: Span) -> Checked<Formula> {
        self.refuse_outside_utc(kind == Kind::TIME, span)?;
        self.note_labels_as_text(&kind);
        self.unbound.iter().filter(|_| kind == Kind::Interval).for_each(|unbound| unbound.1.set(true));
        Ok(if kind.is_text() { formula } else { Callee::Cast(kind, Kind::TEXT).of(vec![formula]) })
    }

    /// A slot after the tables' own holds an aggregate, which may be any time. So may a subquery's column.
    fn may_have_fraction(&self, time: &Formula) -> bool {
        match time {
            Formula::Call(..) | Formula::Scaled(..) | Formula::Constant(Operand::Decimal(_)) => true,
            Formula::Slot(slot) => *slot >= self.width() || self.nesting.is_some(),
            _ => time.parts().iter().any(|part| self.may_have_fraction(part)),
        }
    }

    /// An enumeration is known by the column that it is meant for, or by any other.
    fn kind_named(&self, to: &TypeName, hint: &Kind) -> Checked<Kind> {
        let meant = if let Kind::Of(kind) = hint { Some(kind) } else { None };
        let tables = self.tables.iter().map(|named| named.table).chain(self.all_tables);
        let known = tables.flat_map(|table| &table.columns).map(|column| &column.kind);
        let is_named = |kind: &&Type| matches!(kind, Type::Enum { name, .. } if *name == to.name.text);
        Ok(match (to.name.text.as_str(), &to.modifiers[..]) {
            ("interval", []) if to.is_bare => Kind::Interval,
            ("float8" | "float", []) if to.is_bare => Kind::Float,
            ("date", []) if to.is_bare => Kind::Date,
            ("numeric" | "decimal", [] | [1..=PRECISION_MAX] | [1..=PRECISION_MAX, 0..=PRECISION_MAX])
                if to.is_bare =>
            {
                Kind::Numeric
            }
            (_, []) if let Some(enumeration) = meant.into_iter().chain(known).find(is_named) => {
                Kind::Of(enumeration.clone())
            }
            _ => Kind::of(&schema::built_in_type(to)?),
        })
    }
}

/// Converts a value to a type that covers its own. Only floating-point numbers are held differently for that.
#[inline(never)]
pub fn widened((formula, kind): Typed, wider: &Kind) -> Formula {
    match formula {
        _ if *wider != Kind::Float || kind == Kind::Float => formula,
        Formula::Constant(number) => Formula::Constant(number.float().map_or(Operand::Null, Operand::Float)),
        _ => Callee::Cast(Kind::Numeric, Kind::Float).of(vec![formula]),
    }
}

#[inline(never)]
pub fn all_floats(values: Vec<Typed>) -> Vec<Typed> {
    values.into_iter().map(|typed| (widened(typed, &Kind::Float), Kind::Float)).collect()
}
