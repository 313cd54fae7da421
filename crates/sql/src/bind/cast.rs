//! `value::type`. A cast that PostgreSQL has and Troth lacks is refused.

use troth_model::{Operator, Period, Type, time};

use super::arithmetic::{integer, within};
use super::literal::quoted;
use super::value::{Typed, is_unix_time};
use super::{Binder, chars};
use crate::error::{Checked, ErrorKind};
use crate::syntax::{Expr, TypeName};
use crate::{Formula, Kind, Operand, schema};

const PRECISION_MAX: u32 = Type::PRECISION_MAX as u32;

impl Binder<'_> {
    pub(super) fn cast(&mut self, value: &Expr, to: &TypeName, hint: &Kind) -> Checked<Typed> {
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
        self.check_conversion(&typed, &target, value.span)?;
        let common = typed.1.with(&target).or_else(|| is_unix_time(&typed, &target).then_some(Kind::TIME));
        if let (Kind::Of(Type::Char { length }), Some(_)) = (&target, &common) {
            return Ok((chars::cast(typed, *length, value.span)?, target));
        }
        let (formula, kind) = typed;
        let Some(common) = common else {
            let problem = format!("this is of type {kind}, which Troth cannot cast to {target}");
            return Err(value.span.mistake(problem, "select it as it is, or use CASE").of(ErrorKind::Unsupported));
        };
        Ok(match (&target, &to.modifiers[..]) {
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
                (moved(Operator::Add, rounded), target)
            }
            _ if kind == Kind::Numeric && target.is_integer() => {
                (within(&target, Formula::Rounded(0, Box::new(formula))), target)
            }
            _ if common != target => (within(&target, formula), target),
            _ => (formula, target),
        })
    }

    /// A slot after the tables' own holds an aggregate, which may be any time. So may any slot of a view's groups.
    fn may_have_fraction(&self, time: &Formula) -> bool {
        match time {
            Formula::Scaled(..) | Formula::Constant(Operand::Decimal(_)) => true,
            Formula::Slot(slot) => *slot >= self.width() || self.view.is_some(),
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
