//! A query of a view. The view's own query is planned first, and the outer one is then merged into that plan, so that
//! its conditions, order and limit still go into the scans.

use std::mem;

use troth_model::{Catalogue, View};

use super::Binder;
use super::value::Typed;
use crate::error::{Checked, ErrorKind, Mistake, Span, one_of};
use crate::syntax::{Name, Select, Statement, SystemTime};
use crate::{Dialect, Formula, Heading, Plan, grammar};

/// A view, as one query calls it.
pub struct Visible {
    name: String,
    /// Each formula reads the rows of the view's plan, or its groups if it has any.
    pub columns: Vec<(Heading, Formula)>,
}

/// The names of the columns of a view that is made of `query`.
pub fn columns_of_view(query: &str, catalogue: &Catalogue) -> Checked<Vec<String>> {
    let select = parse(query)?;
    let binder = || Binder { all_tables: catalogue.tables(), ..Binder::under(catalogue.rules()) };
    let plan = binder().plan_of_view(&select, catalogue)?;
    binder().select(&select, catalogue)?;
    let names = Vec::from_iter(plan.headings.into_iter().map(|heading| heading.name));
    match names.iter().enumerate().find(|(n, name)| names[..*n].contains(name)) {
        Some((_, name)) => Err(select
            .span
            .mistake(format!("two columns are called `{name}`"), "rename one with AS")
            .of(ErrorKind::DuplicateColumn)),
        None => Ok(names),
    }
}

pub fn no_column_of_view(view: &View, Name { text, span }: &Name) -> Mistake {
    let known = view.columns.iter().map(String::as_str);
    span.mistake(format!("there is no column `{text}`"), one_of(known)).of(ErrorKind::UnknownColumn)
}

fn parse(query: &str) -> Checked<Select> {
    // A catalogue's text stays in the dialect of the rules that brought views.
    match grammar::statement_in(Dialect::V2, query)? {
        Statement::Select(select) => Ok(select),
        _ => Err(Span::default().mistake("this view is not a query", "ask its tables")),
    }
}

fn unsupported(span: Span, problem: &str, mend: &str) -> Mistake {
    span.mistake(problem, mend).of(ErrorKind::Unsupported)
}

impl Visible {
    /// Fails if `qualifier` names anything but this view.
    pub fn check_qualifier(&self, qualifier: Option<&Name>) -> Checked<()> {
        match qualifier.filter(|name| name.text != self.name) {
            Some(Name { text, span }) => Err(span
                .mistake(format!("no table is called `{text}` here"), one_of([&*self.name]))
                .of(ErrorKind::UnknownTable)),
            None => Ok(()),
        }
    }

    pub fn find(&self, name: &str) -> Option<&(Heading, Formula)> {
        self.columns.iter().find(|(heading, _)| heading.name == name)
    }
}

impl<'a> Binder<'a> {
    #[inline(never)]
    pub(super) fn select_from_view(self, outer: &Select, view: &View, catalogue: &Catalogue) -> Checked<Plan> {
        let span = outer.from.table.span;
        if !outer.joins.is_empty() || matches!(outer.from.time, Some(SystemTime::All)) {
            return Err(unsupported(span, "a view cannot be joined, and has no versions", "ask its tables"));
        }
        let inner = parse(&view.query).map_err(|mistake| mistake.moved_to(span))?;
        let mut binder: Binder = self;
        let mut plan = binder.plan_of_view(&inner, catalogue).map_err(|mistake| mistake.moved_to(span))?;
        binder.as_of(outer.from.time.as_ref(), &mut plan)?;

        let mut columns = Vec::from_iter(mem::take(&mut plan.headings).into_iter().zip(mem::take(&mut plan.outputs)));
        columns.retain(|(heading, _)| view.columns.contains(&heading.name));
        binder.view =
            Some(Visible { name: outer.from.alias.as_ref().unwrap_or(&outer.from.table).text.clone(), columns });
        let (filter, groups, order) =
            (mem::replace(&mut plan.filter, Formula::TRUE), plan.aggregation.take(), mem::take(&mut plan.order));
        plan.distinct = outer.distinct;
        binder.results(outer, &mut plan)?;
        if plan.order.is_empty() && plan.aggregation.is_none() && !plan.distinct {
            plan.order = order;
        }

        let mut on_rows = vec![filter];
        let mut outer_filter = Vec::new();
        mem::replace(&mut plan.filter, Formula::TRUE).split_into(&mut outer_filter);
        match groups {
            None => on_rows.extend(outer_filter),
            Some(_) if plan.aggregation.is_some() => {
                return Err(unsupported(span, "the groups of a view cannot be grouped again", "ask its tables"));
            }
            Some(mut groups) => {
                let mut on_groups = Vec::new();
                mem::replace(&mut groups.having, Formula::TRUE).split_into(&mut on_groups);
                for mut part in outer_filter {
                    // A condition on plain keys holds for a group just if it holds for each of its rows.
                    let key = |slot: usize| groups.keys.get(slot.checked_sub(groups.aggregates.len())?);
                    let is_plain = |slot| key(slot).is_some_and(is_cheap_key);
                    if !groups.keys.is_empty() && part.reads_only(&is_plain) {
                        substitute(&mut part, &key);
                        on_rows.push(part);
                    } else {
                        on_groups.push(part);
                    }
                }
                groups.having = Formula::And(on_groups);
                plan.aggregation = Some(groups);
            }
        }
        plan.filter = Formula::And(on_rows);
        binder.finish(outer, &inner, plan, catalogue)
    }

    fn plan_of_view(&mut self, select: &'a Select, catalogue: &'a Catalogue) -> Checked<Plan> {
        let plan = self.unpushed(select, catalogue)?;
        if plan.distinct || !plan.windows.is_empty() || select.limit.is_some() || select.offset.is_some() {
            let problem = "a view cannot have DISTINCT, OVER (), LIMIT or OFFSET";
            return Err(unsupported(select.span, problem, "use GROUP BY, or leave that to the queries of the view"));
        }
        Ok(plan)
    }

    pub(super) fn column_of_view(&mut self, qualifier: Option<&Name>, name: &Name) -> Checked<Typed> {
        let view = self.view.as_ref().expect("a view is in sight");
        view.check_qualifier(qualifier)?;
        let Some((Heading { kind, .. }, formula)) = view.find(&name.text).cloned() else {
            let known = view.columns.iter().map(|(heading, _)| heading.name.as_str());
            return Err(name
                .span
                .mistake(format!("there is no column `{}`", name.text), one_of(known))
                .of(ErrorKind::UnknownColumn));
        };
        Ok((self.copy(&formula, name.span)?, kind))
    }
}

/// A column, or a period of one.
fn is_cheap_key(key: &Formula) -> bool {
    let column = if let Formula::StartOf(_, time) = key { time } else { key };
    matches!(column.unscaled().0, Formula::Slot(_))
}

fn substitute<'k>(formula: &mut Formula, key: &impl Fn(usize) -> Option<&'k Formula>) {
    match formula {
        Formula::Slot(slot) if let Some(key) = key(*slot) => *formula = key.clone(),
        _ => formula.parts_mut().iter_mut().for_each(|part| substitute(part, key)),
    }
}
