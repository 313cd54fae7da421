//! The declaration of a view. In a query, a view is a subquery like any other.

use troth_model::{Catalogue, View};

use super::Binder;
use crate::error::{Checked, ErrorKind, Mistake, Span, one_of};
use crate::syntax::{Name, Select, Statement};
use crate::{Dialect, Plan, grammar};

/// The names of the columns of a view that is made of `query`, and its plan.
pub fn declared_view(binder: Binder, query: &str, catalogue: &Catalogue) -> Checked<(Vec<String>, Plan)> {
    let select = parse(Dialect::of_planner(catalogue.rules().dialect_of_views.into()), query)?;
    let plan = Binder { all_tables: catalogue.tables(), ..binder }.select(&select, catalogue)?;
    let names = Vec::from_iter(plan.headings.iter().map(|heading| heading.name.clone()));
    match names.iter().enumerate().find(|(n, name)| names[..*n].contains(name)) {
        Some((_, name)) => Err(select
            .span
            .mistake(format!("two columns are called `{name}`"), "rename one with AS")
            .of(ErrorKind::DuplicateColumn)),
        None => Ok((names, plan)),
    }
}

pub fn no_column_of_view(view: &View, Name { text, span }: &Name) -> Mistake {
    let known = view.columns.iter().map(String::as_str);
    span.mistake(format!("there is no column `{text}`"), one_of(known)).of(ErrorKind::UnknownColumn)
}

/// Parses a view's query in the `dialect` that it was declared in.
pub fn parse(dialect: Dialect, query: &str) -> Checked<Box<Select>> {
    match grammar::statement_in(dialect, query)? {
        Statement::Select(select) => Ok(select),
        _ => Err(Span::default().mistake("this view is not a query", "ask its tables")),
    }
}
