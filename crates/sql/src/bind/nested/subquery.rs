//! Subqueries in expressions.

use troth_model::Comparison;

use super::Bound;
use crate::bind::cast::widened;
use crate::bind::value::{Typed, mismatch};
use crate::bind::{Binder, chars};
use crate::callee::Callee;
use crate::error::Checked;
use crate::relation::{Subquery, Test};
use crate::syntax::{Expr, Form, Select};
use crate::{Formula, Heading, Kind};

impl Binder<'_> {
    #[inline(never)]
    pub(in crate::bind) fn scalar_subquery(&mut self, select: &Select) -> Checked<Typed> {
        let Bound { relation, mut headings, arguments } = self.query_of_width(select, 1)?;
        let Heading { name, kind } = headings.remove(0);
        self.nesting().subquery_headings.push((select.span, name));
        Ok((Callee::Subquery(Subquery { relation, test: Test::Value }).of(arguments), kind))
    }

    #[inline(never)]
    pub(in crate::bind) fn has_rows(&mut self, select: &Select) -> Checked<Formula> {
        let Bound { relation, arguments, .. } = self.query(select)?;
        Ok(Callee::Subquery(Subquery { relation, test: Test::Exists }).of(arguments))
    }

    #[inline(never)]
    pub(in crate::bind) fn any(&mut self, tested: &Expr, comparison: Comparison, select: &Select) -> Checked<Formula> {
        let tested = if let Form::Row(values) = &tested.form { &values[..] } else { std::slice::from_ref(tested) };
        if self.nesting.is_none() {
            return Err(select
                .span
                .unsupported("a subquery cannot be used here", "ask it in a query first, and list its values"));
        }
        if tested.len() > 1 && comparison != Comparison::Equal {
            return Err(select.span.unsupported("a row can be tested only with IN or NOT IN", "use EXISTS"));
        }
        let Bound { relation, headings, arguments } = self.query_of_width(select, tested.len())?;
        let mut parts = Vec::new();
        for (value, Heading { kind, .. }) in tested.iter().zip(headings) {
            let typed = self.value(value, &kind)?;
            let shared = typed.1.with(&kind).filter(|shared| *shared != Kind::Float || kind == Kind::Float);
            if shared.ok_or_else(|| mismatch(value.span, &typed.1, &kind))?.is_char() {
                chars::check_meets_char(&typed, value.span)?;
                chars::check_meets_char(&(Formula::TRUE, kind.clone()), select.span)?;
            }
            self.check_conversion(&(Formula::TRUE, typed.1.clone()), &kind, value.span)?;
            parts.push(widened(typed, &kind));
        }
        parts.extend(arguments);
        Ok(Callee::Subquery(Subquery { relation, test: Test::Any(comparison, tested.len()) }).of(parts))
    }

    pub(super) fn query_of_width(&mut self, select: &Select, width: usize) -> Checked<Bound> {
        let bound = self.query(select)?;
        if bound.headings.len() != width {
            let problem = format!("this subquery has {} columns", bound.headings.len());
            return Err(select.span.mistake(problem, format!("select {width}")));
        }
        Ok(bound)
    }
}
