//! Text functions, LIKE and regular expressions.

use troth_model::{Case, Datum, Derived, Folding, RuleKind, TextFunction, Type, like, regex};

use super::group::place_of;
use super::value::{Typed, mismatch};
use super::write::beyond_servers;
use super::{Binder, chars};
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
        let condition =
            lowering.for_scan(&for_servers(formula), self.dialect).ok_or_else(|| beyond_servers(written.span))?;
        Ok(if derived.is_empty() { RuleKind::Check(condition) } else { RuleKind::TextCheck { derived, condition } })
    }

    #[inline(never)]
    pub(super) fn text_function(&mut self, function: TextFunction, argument: &Expr) -> Checked<Typed> {
        let function = function.within(self.alphabet);
        let (mut text, kind) = self.value(argument, &Kind::TEXT)?;
        match kind {
            Kind::Of(Type::Char { length })
                if function == TextFunction::OctetLength || function.pattern().is_some() =>
            {
                let length = length.try_into().map_err(|_| mismatch(argument.span, &kind, &Kind::TEXT))?;
                text = Formula::Text(TextFunction::Pad(length), text.into());
            }
            _ if kind.is_text() || kind.is_char() => {}
            _ => return Err(mismatch(argument.span, &kind, &Kind::TEXT)),
        }
        // A constant is matched here and now.
        if let (Some((pattern, alphabet)), Ok(Operand::Bytes(bytes))) =
            (function.pattern(), text.evaluate(&[] as &[Operand]))
        {
            self.charge(bytes.len().saturating_mul(regex::size(pattern, alphabet).unwrap_or(0)) / 128, argument.span)?;
        }
        let kind = Kind::Of(function.result());
        Ok((Formula::Text(function, text.into()), kind))
    }

    #[inline(never)]
    pub(super) fn like(
        &mut self,
        value: &Expr,
        pattern: &Expr,
        escape: Option<&Expr>,
        ignores_case: bool,
    ) -> Checked<Formula> {
        let (text, kind) = self.value(value, &Kind::TEXT)?;
        if !matches!(kind, Kind::Of(Type::Text { .. } | Type::Enum { .. } | Type::Char { .. })) {
            return Err(mismatch(value.span, &kind, &Kind::TEXT));
        }
        let alphabet = self.alphabet;
        let lowered = |text: Formula| {
            if ignores_case { Formula::Text(TextFunction::Lower.within(alphabet), text.into()) } else { text }
        };
        if let (varying, Kind::Of(Type::Text { .. })) = self.value(pattern, &Kind::TEXT)?
            && kind.is_text()
            && !varying.is_constant()
            && escape.is_none()
        {
            return Ok(self
                .builtin("#like", vec![(lowered(text), kind), (lowered(varying), Kind::TEXT)], value.span)?
                .0);
        }
        let mut text_of =
            |expr| Ok(Some(Kind::TEXT.show(self.constant(expr, &Kind::TEXT)?)).filter(|text| *text != Datum::Null));
        let (written, escape) = (text_of(pattern)?, escape.map_or(Ok(Some(Datum::Text("\\".into()))), text_of)?);
        let Some((written, escape)) = written.zip(escape) else {
            return Ok(Formula::In(Box::new(text), vec![Operand::Null]));
        };
        let pattern = with_backslashes(&written.to_string(), &escape.to_string()).ok_or_else(|| {
            pattern
                .span
                .mistake("this pattern's escape is wrong", "an escape is one character, and another must follow it")
                .of(ErrorKind::InvalidEscape)
        })?;
        let fold = |text: &str| if ignores_case { Folding(Case::Lower, alphabet).text(text) } else { text.to_owned() };
        let pattern = fold(&pattern);
        if kind.is_char() {
            chars::check_pattern(&pattern, value.span)?;
        }
        // A constant is matched here and now, and at worst the whole pattern is tried at each of its bytes.
        if let Formula::Constant(Operand::Bytes(bytes)) = &text {
            self.charge(bytes.len().saturating_mul(pattern.len()) / 1024, value.span)?;
        }
        self.note_labels_as_text(&kind);
        match kind {
            Kind::Of(Type::Enum { labels, .. }) => {
                self.charge(labels.len(), value.span)?;
                let matching =
                    (0..).zip(labels.iter()).filter(|(_, label)| like::matches(&pattern, fold(label).as_bytes()));
                Ok(self.label_among(text, matching.map(|(place, _)| place), labels.len()))
            }
            _ => Ok(Formula::Like(Box::new(lowered(text)), pattern)),
        }
    }

    #[inline(never)]
    pub(super) fn matches(&mut self, [text, written]: &[Expr; 2], ignores_case: bool) -> Checked<Formula> {
        let Operand::Bytes(pattern) = self.constant(written, &Kind::TEXT)? else {
            return Ok(Formula::In(self.text_function(TextFunction::Lower, text)?.0.into(), vec![Operand::Null]));
        };
        let pattern = String::from_utf8_lossy(&pattern).into_owned();
        let Some(size) = regex::size(&pattern, self.alphabet) else {
            let hint = r"use letters, . [a-z] \d \s \w ( | ) ^ $ and the repetitions * + ? {m,n}, and keep it short";
            return Err(written
                .span
                .mistake("Troth does not take this regular expression", hint)
                .of(ErrorKind::Unsupported));
        };
        self.charge(size, written.span)?;
        Ok(self.text_function(TextFunction::Matches { pattern, ignores_case }, text)?.0)
    }
}

/// A LIKE pattern with the one escape character that matching knows. `None` if `escape` is misused.
pub fn with_backslashes(written: &str, escape: &str) -> Option<String> {
    let mut escapes = escape.chars();
    let (escape, None) = (escapes.next(), escapes.next()) else { return None };
    let (mut pattern, mut letters) = (String::new(), written.chars());
    while let Some(letter) = letters.next() {
        match letter {
            _ if Some(letter) == escape => pattern.extend(['\\', letters.next()?]),
            '\\' => pattern.push_str("\\\\"),
            _ => pattern.push(letter),
        }
    }
    Some(pattern)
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
