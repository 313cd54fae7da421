//! Text functions and regular expressions.

use troth_model::{Derived, RuleKind, TextFunction, Type, regex};

use super::Binder;
use super::group::place_of;
use super::value::{Typed, mismatch};
use super::write::beyond_servers;
use crate::error::{Checked, ErrorKind};
use crate::pushdown::{Lowering, for_servers};
use crate::syntax::Expr;
use crate::{Formula, Kind, Operand};

impl Binder<'_> {
    /// A CHECK on the one table in sight.
    pub fn check(&mut self, written: &Expr) -> Checked<RuleKind> {
        self.knows_time = true;
        let (mut formula, mut derived) = (self.condition(written)?, Vec::new());
        if self.rules.has_text_rules {
            derive(&mut formula, &mut derived);
        }
        let lowering = Lowering(0..Derived::id(derived.len()).index());
        let condition = lowering.condition(&for_servers(formula)).ok_or_else(|| beyond_servers(written.span))?;
        Ok(if derived.is_empty() { RuleKind::Check(condition) } else { RuleKind::TextCheck { derived, condition } })
    }

    #[inline(never)]
    pub(super) fn text_function(&mut self, function: TextFunction, argument: &Expr) -> Checked<Typed> {
        let (mut text, kind) = self.value(argument, &Kind::TEXT)?;
        match kind {
            Kind::Of(Type::Char { length })
                if matches!(function, TextFunction::OctetLength | TextFunction::Matches { .. }) =>
            {
                let length = length.try_into().map_err(|_| mismatch(argument.span, &kind, &Kind::TEXT))?;
                text = Formula::Text(TextFunction::Pad(length), text.into());
            }
            _ if kind.is_text() || kind.is_char() => {}
            _ => return Err(mismatch(argument.span, &kind, &Kind::TEXT)),
        }
        // A constant is matched here and now.
        if let (TextFunction::Matches { pattern, .. }, Ok(Operand::Bytes(bytes))) =
            (&function, text.evaluate(&[] as &[Operand]))
        {
            self.charge(bytes.len().saturating_mul(regex::size(pattern).unwrap_or(0)) / 128, argument.span)?;
        }
        let kind = Kind::Of(function.result());
        Ok((Formula::Text(function, text.into()), kind))
    }

    #[inline(never)]
    pub(super) fn matches(&mut self, [text, written]: &[Expr; 2], ignores_case: bool) -> Checked<Formula> {
        let Operand::Bytes(pattern) = self.constant(written, &Kind::TEXT)? else {
            return Ok(Formula::In(self.text_function(TextFunction::Lower, text)?.0.into(), vec![Operand::Null]));
        };
        let pattern = String::from_utf8_lossy(&pattern).into_owned();
        let Some(size) = regex::size(&pattern) else {
            let mend = r"use letters, . [a-z] \d \s \w ( | ) ^ $ and the repetitions * + ? {m,n}, and keep it short";
            return Err(written
                .span
                .mistake("Troth does not take this regular expression", mend)
                .of(ErrorKind::Unsupported));
        };
        self.charge(size, written.span)?;
        Ok(self.text_function(TextFunction::Matches { pattern, ignores_case }, text)?.0)
    }
}

/// Replaces each text function of a column by the column that is derived from it.
fn derive(formula: &mut Formula, derived: &mut Vec<Derived>) {
    formula.parts_mut().iter_mut().for_each(|part| derive(part, derived));
    if let Formula::Text(function, text) = formula
        && let Some(argument) = Lowering(0..Derived::id(derived.len()).index()).column(text)
        && derived.len() < Derived::PER_CHECK_MAX
    {
        let place = place_of(Derived { function: function.clone(), argument }, derived);
        *formula = Formula::Slot(Derived::id(place).index());
    }
}
