//! The name of a selected column that has no alias. Programs read rows by these names, so they are PostgreSQL's.

use troth_model::Type;

use super::Binder;
use crate::Kind;
use crate::syntax::{Call, Expr, Form};

impl Binder<'_> {
    pub(super) fn heading<'a>(&'a self, expr: &'a Expr, kind: &'a Kind) -> &'a str {
        self.inner_name(expr).unwrap_or(match (&expr.form, kind) {
            (Form::Cast(..), Kind::Float) => "float8",
            (Form::Case { .. }, _) => "case",
            (Form::Cast(..), Kind::Of(Type::Integer)) => "int8",
            (Form::Cast(..), Kind::Of(Type::Integer32)) => "int4",
            (Form::Cast(..), Kind::Of(Type::Integer16)) => "int2",
            (Form::Cast(..), Kind::Of(Type::Boolean)) => "bool",
            (Form::Cast(..), Kind::WholeNumeric | Kind::Numeric) => "numeric",
            (Form::Cast(..), Kind::Of(Type::Char { .. })) => "bpchar",
            (Form::Cast(_, to), _) => &to.name.text,
            _ => "?column?",
        })
    }

    /// The name of a column or a function shows through casts, and through the ELSE of a CASE.
    fn inner_name<'a>(&'a self, expr: &'a Expr) -> Option<&'a str> {
        match &expr.form {
            Form::Call(Call { function, .. }) if function.text == "||" || function.text == "^" => None,
            Form::Column { name, .. } | Form::Call(Call { function: name, .. }) => Some(&name.text),
            Form::Cast(inner, _) | Form::Case { otherwise: Some(inner), .. } => self.inner_name(inner),
            Form::Exists(_) => Some("exists"),
            Form::Subquery(select) => self.nesting.as_ref()?.heading_of(select),
            _ => None,
        }
    }
}
