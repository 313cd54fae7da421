//! Parameters. A statement can be described before they have values: each is then bound as NULL, and as in PostgreSQL
//! the first type that it meets is its type from there on.

use std::cell::RefCell;

use troth_model::{Datum, Type};

use super::Binder;
use super::literal::literal;
use super::value::{Typed, mismatch};
use crate::error::{Checked, ErrorKind, Span};
use crate::syntax::{Expr, Form, Statement};
use crate::{Command, Kind};

/// As many as PostgreSQL's protocol can count.
const PARAMETERS_MAX: usize = u16::MAX as usize;

/// The types that are known so far, and whether the statement turns an interval into text.
#[derive(Clone)]
pub struct Unbound(RefCell<Vec<Option<Kind>>>, pub std::cell::Cell<bool>);

/// Returns what `bind` makes of a statement whose parameters have no values, and the parameters' types.
pub fn describe<T>(declared: &[Option<Kind>], bind: impl FnOnce(&Unbound) -> Checked<T>) -> Checked<(T, Vec<Kind>)> {
    let unbound = Unbound(RefCell::new(declared.to_vec()), false.into());
    let bound = bind(&unbound)?;
    let kinds = unbound.0.into_inner().into_iter().zip(1..).map(|(kind, number)| {
        let unused = || Span::default().mistake(format!("${number} is not used"), "count from $1, without gaps");
        kind.ok_or_else(|| unused().of(ErrorKind::UnknownParameter))
    });
    Ok((bound, kinds.collect::<Checked<_>>()?))
}

impl Unbound {
    /// Forgets what an attempt that was given up has found.
    pub fn reset_to(&self, earlier: &Unbound) {
        self.0.swap(&earlier.0);
    }

    pub fn known(&self, number: usize) -> Option<Kind> {
        self.0.borrow().get(number.wrapping_sub(1))?.clone()
    }

    /// Returns the parameter's type, which is `hint` if it had none.
    fn meets(&self, number: usize, hint: &Kind, span: Span) -> Checked<Kind> {
        if !(1..=PARAMETERS_MAX).contains(&number) {
            return Err(span
                .mistake("there is no such parameter", format!("count from $1 to ${PARAMETERS_MAX}"))
                .of(ErrorKind::UnknownParameter));
        }
        let mut known = self.0.borrow_mut();
        if known.len() < number {
            known.resize(number, None);
        }
        Ok(known[number - 1].get_or_insert(as_parameter(hint)).clone())
    }
}

/// A parameter's value may have any length, and any number of decimal places.
fn as_parameter(kind: &Kind) -> Kind {
    match kind {
        Kind::WholeNumeric => Kind::Numeric,
        _ if kind.is_text() => Kind::TEXT,
        _ if kind.is_char() => Kind::Of(Type::Char { length: 1 }),
        _ => kind.clone(),
    }
}

impl Binder<'_> {
    /// Whether NULL stands for a parameter's value, which may yet decide what servers can work out. The statement is then only
    /// being described, and is bound again before it runs.
    pub(super) fn lacks_values(&self) -> bool {
        self.unbound.is_some_and(|unbound| !unbound.0.borrow().is_empty())
    }

    pub(super) fn parameter(&self, number: usize, hint: &Kind, span: Span) -> Checked<Typed> {
        let (datum, mut settled) = match self.unbound {
            Some(unbound) => (&Datum::Null, Some(unbound.meets(number, hint, span)?)),
            None => (self.given(number, span)?, self.kinds.get(number - 1).cloned()),
        };
        // The statement may have been described by an older catalogue.
        settled.iter_mut().for_each(|kind| kind.follow_labels(self.all_tables));
        match settled {
            // An extension: drivers are told that labels are text, so text must pass for a label.
            Some(kind) if kind.is_text() && matches!(hint, Kind::Of(Type::Enum { .. })) => literal(datum, hint, span),
            Some(Kind::Float) => {
                Ok((super::cast::widened(literal(datum, &Kind::Float, span)?, &Kind::Float), Kind::Float))
            }
            Some(kind) if kind.is_char() => literal(datum, &kind, span),
            Some(kind) => Ok((literal(datum, &kind, span)?.0, kind)),
            None => literal(datum, hint, span),
        }
    }

    pub(super) fn is_untyped_parameter(&self, expr: &Expr) -> bool {
        matches!((&expr.form, self.unbound), (Form::Parameter(number), Some(all)) if all.known(*number).is_none())
    }

    /// Binds an expression that had no type where it stands, and was left until what follows it had been bound.
    /// If it is a parameter, what follows must not have given it another type than `hint`.
    pub(super) fn deferred(&mut self, expr: &Expr, hint: &Kind) -> Checked<Typed> {
        let (formula, kind) = self.value(expr, hint)?;
        if self.unbound.is_some()
            && matches!(expr.form, Form::Parameter(_))
            && as_parameter(&kind) != as_parameter(hint)
            && !(kind.is_text() && hint.is_char())
        {
            return Err(mismatch(expr.span, &kind, hint));
        }
        Ok((formula, kind))
    }

    pub(super) fn parameter_has_own_type(&self, number: usize) -> bool {
        let place = number.wrapping_sub(1);
        match self.unbound.map_or(self.kinds.get(place).cloned(), |unbound| unbound.known(number)) {
            Some(kind) => !kind.is_text(),
            None => !matches!(self.parameters.get(place), None | Some(Datum::Null | Datum::Text(_))),
        }
    }

    fn given(&self, number: usize, span: Span) -> Checked<&Datum> {
        let problem = || format!("${number} has no value: {} were given", self.parameters.len());
        self.parameters
            .get(number.wrapping_sub(1))
            .ok_or_else(|| span.mistake(problem(), "give one for each, from $1").of(ErrorKind::UnknownParameter))
    }

    /// GRANT, REVOKE and REPLACE take text, and cannot be made of NULLs.
    pub(super) fn sketch_key(mut self, statement: &Statement) -> Checked<Command> {
        if let Statement::Grant { key, .. } | Statement::AlterKey { key, .. } | Statement::Revoke { key } = statement {
            self.constant(key, &Kind::TEXT)?;
        }
        if let Statement::Grant { name, proof, .. } = statement {
            self.constant(name, &Kind::TEXT)?;
            self.constant(proof, &Kind::TEXT)?;
        }
        if let Statement::Grant { scope: Some(scope), .. } | Statement::AlterKey { scope, .. } = statement {
            self.sketch_scope(scope)?;
        }
        if let Statement::Replace { old, new, consents } = statement {
            for text in [old, new].into_iter().chain(consents) {
                self.constant(text, &Kind::TEXT)?;
            }
        }
        Ok(Command::Write(Vec::new().into()))
    }
}
