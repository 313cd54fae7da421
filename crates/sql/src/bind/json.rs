//! `json_build_array` and `json_agg`, by which an ORM fetches rows together with those that refer to them.
//!
//! A JSON value is just its text, so both become concatenations, with the spaces that PostgreSQL puts in. Nothing reads JSON.

use troth_model::Type;

use super::Binder;
use super::value::Typed;
use crate::callee::Callee;
use crate::error::{Checked, Span};
use crate::kind::is_empty_json;
use crate::syntax::{Expr, Form};
use crate::{Formula, Kind};

impl Binder<'_> {
    #[inline(never)]
    pub(super) fn json_array(&mut self, items: &[Expr], span: Span) -> Checked<Typed> {
        let mut parts = vec![separator()];
        for item in items {
            parts.push(self.json_text(item)?);
        }
        self.bracketed(Callee::Concatenate.of(parts), span)
    }

    /// The array of the `items` in a text. It is NULL if that is.
    #[inline(never)]
    pub(super) fn bracketed(&mut self, items: Formula, span: Span) -> Checked<Typed> {
        let opened = self.builtin("||", vec![text("["), (items, Kind::TEXT)], span)?;
        Ok((self.builtin("||", vec![opened, text("]")], span)?.0, Kind::Json))
    }

    /// A value of any type as the text of JSON, which is never NULL.
    #[inline(never)]
    pub(super) fn json_text(&mut self, value: &Expr) -> Checked<Formula> {
        let (typed, span) = (self.value(value, &Kind::TEXT)?, value.span);
        let json = match typed.1.clone() {
            Kind::Json => typed.0,
            Kind::Of(Type::Boolean) => self.converted(typed, Kind::TEXT, &[], span)?.0,
            kind if kind.is_number() || kind == Kind::Float => self.printed(typed, span)?,
            kind => {
                let mut printed = (self.printed(typed, span)?, Kind::TEXT);
                if kind.is_time() {
                    printed = self.builtin("replace", vec![printed, text(" "), text("T")], span)?;
                    printed = self.builtin("replace", vec![printed, text("+00"), text("+00:00")], span)?;
                }
                self.builtin("#json_string", vec![printed], span)?.0
            }
        };
        Ok(Formula::Coalesce(vec![json, text("null").0]))
    }
}

/// `value::json`
#[inline(never)]
pub fn constant(value: &Expr) -> Checked<Typed> {
    match &value.form {
        Form::Text(written) if is_empty_json(written) => Ok((text(written).0, Kind::Json)),
        _ => Err(value.span.unsupported("only '[]' and '{}' can be cast to JSON", "use json_build_array or json_agg")),
    }
}

pub fn separator() -> Formula {
    text(", ").0
}

fn text(text: &str) -> Typed {
    (Formula::Constant(text.into()), Kind::TEXT)
}
