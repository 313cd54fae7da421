//! Binds a compound query: one with subqueries, WITH, set operations, windows, views, or joins that no single plan has.

mod common;
mod from;
mod mentions;
mod scope;
mod set;
mod subquery;
mod window;
mod write;

use std::mem;
use std::sync::Arc;

use troth_model::{Catalogue, Moment, View};

use self::scope::Scope;
use super::Binder;
use super::select::output_named;
use crate::callee::Callee;
use crate::error::{Checked, ErrorKind, Span};
use crate::relation::{Block, CommonTable, Origin, Relation};
use crate::syntax::{self, Expr, Form, Name, Over, Select};
use crate::{Compound, Formula, Heading, Kind, Plan, SortKey, Source};

/// A query costs as much work as this many operators, which bounds what nested views can expand to.
const QUERY_WORK: usize = 16;

/// What the queries of one statement share, and what the names of the innermost one mean.
pub struct Nesting<'a> {
    catalogue: &'a Catalogue,
    as_of: Moment,
    mentions: mentions::Mentions,
    /// The innermost view whose query is being bound.
    view: Option<&'a View>,
    uses_now: bool,
    /// Each table that is read, once.
    sources: Vec<Source>,
    common: Vec<CommonTable>,
    /// The common tables that are in sight. A later one hides an earlier one of its name.
    common_names: Vec<common::Named>,
    scope: Scope,
    windows: Arc<[(Name, Over)]>,
    /// The name of the column of each subquery that stands for a value.
    subquery_headings: Vec<(Span, String)>,
    /// Where an INSERT selects `gen_random_uuid()` as a whole value.
    pub inserted_uuids: Vec<Span>,
}

type Headed = (Relation, Vec<Heading>);

/// A query, and the values that it takes from the query around it.
struct Bound {
    relation: Relation,
    headings: Vec<Heading>,
    arguments: Vec<Formula>,
}

impl Nesting<'_> {
    pub fn now(&mut self) -> Formula {
        self.uses_now = true;
        Callee::Now.of(Vec::new())
    }

    pub fn heading_of(&self, subquery: &Select) -> Option<&str> {
        self.subquery_headings.iter().rfind(|(span, _)| *span == subquery.span).map(|(_, name)| name.as_str())
    }
}

impl<'a> Binder<'a> {
    #[inline(never)]
    pub(super) fn compound(self, select: &Select, catalogue: &'a Catalogue) -> Checked<Plan> {
        self.compound_of(catalogue, &mut |this| this.query(select))
    }

    fn compound_of(
        mut self,
        catalogue: &'a Catalogue,
        bind: &mut dyn FnMut(&mut Self) -> Checked<Bound>,
    ) -> Checked<Plan> {
        let (mentions, sources, common, common_names, scope, windows, subquery_headings) = Default::default();
        let as_of = Moment::Now;
        self.nesting = Some(Box::new(Nesting {
            catalogue,
            as_of,
            mentions,
            view: None,
            uses_now: false,
            sources,
            common,
            common_names,
            scope,
            windows,
            subquery_headings,
            inserted_uuids: Vec::new(),
        }));
        let Bound { relation: root, headings, .. } = bind(&mut self)?;
        self.nesting().mentions.check()?;
        let Nesting { as_of, uses_now, sources, common, .. } = *self.nesting.take().expect("it was set above");
        if let Relation::Select(block) = &root
            && let Some(plan) = block.flattened(catalogue, self.dialect)
        {
            return Ok(Plan { as_of, headings, ..plan });
        }
        let compound =
            Compound { root, common, catalogue: catalogue.clone(), dialect: self.dialect, uses_now, now: None };
        Ok(Plan { as_of, sources, headings, compound: Some(compound.into()), ..Plan::EMPTY })
    }

    fn nesting(&mut self) -> &mut Nesting<'a> {
        self.nesting.as_mut().expect("this is a compound query")
    }

    fn query(&mut self, select: &Select) -> Checked<Bound> {
        self.within_query(select.span, &mut |this| {
            let common_count = this.nesting().common_names.len();
            this.common_tables(&select.with)?;
            let bound = this.block(select)?;
            this.nesting().common_names.truncate(common_count);
            Ok(bound)
        })
    }

    /// Calls `bind` with a scope of its own, from which the present one is the outer.
    fn within_query(&mut self, span: Span, bind: &mut dyn FnMut(&mut Self) -> Checked<Headed>) -> Checked<Bound> {
        self.depth += 1;
        span.check_depth(self.depth)?;
        self.charge(QUERY_WORK, span)?;
        let outer = (mem::take(&mut self.tables), mem::take(&mut self.width), self.aggregates.take());
        let windows = mem::take(&mut self.nesting().windows);
        self.nesting().scope.enter();
        let (relation, headings) = bind(self)?;
        (self.tables, self.width, self.aggregates) = outer;
        self.nesting().windows = windows;
        self.depth -= 1;
        Ok(Bound { relation, headings, arguments: self.nesting().scope.leave() })
    }

    fn block(&mut self, select: &Select) -> Checked<Headed> {
        if let Some(syntax::Source { origin: syntax::Origin::Set(..), .. }) = select.from
            && let Some(key) = select
                .order_by
                .iter()
                .find(|key| !matches!(key.by.form, Form::Integer(_) | Form::Column { table: None, .. }))
        {
            return Err(key
                .by
                .span
                .unsupported("a set operation can be ordered only by its columns", "use a column's name or number"));
        }
        let mut block = Block { from: self.from(select)?, plan: Plan::EMPTY, distinct_on: 0 };
        self.nesting().windows = select.windows.clone();
        self.check_windows()?;
        block.distinct_on = self.results(select, &mut block.plan)?;
        check_places(&mut block, select.span)?;
        let (headings, dialect) = (mem::take(&mut block.plan.headings), self.dialect);
        if let [only] = block.from.parts()
            && let Origin::Derived { relation, arguments, .. } = &only.origin
            && arguments.is_empty()
        {
            let (inner, number) = match **relation {
                Relation::Common(number) => (&self.nesting().common[number].relation, Some(number)),
                _ => (&**relation, None),
            };
            if let Relation::Select(inner) = inner
                && let Some(mut merged) = block.merged_into(inner, dialect)
                // A copy of a common table must not read further ones, or their uses would be miscounted.
                && (number.is_none() || reads_only_tables(inner))
            {
                number.into_iter().for_each(|number| self.nesting().common[number].uses -= 1);
                self.charge(
                    merged.formulas_mut().iter().map(|formula| formula.size()).sum::<usize>() / 4,
                    select.span,
                )?;
                block = merged;
            }
        }
        Ok((Relation::Select(block.into()), headings))
    }

    /// Sees to it that the order starts with the `keys`, and returns how many sort keys they are.
    #[inline(never)]
    pub(super) fn distinct_on(&mut self, keys: &[Expr], plan: &mut Plan) -> Checked<usize> {
        let mut formulas = Vec::new();
        for key in keys {
            self.charge(keys.len(), key.span)?;
            formulas.push(match output_named(key, plan)? {
                Some(output) => self.copy(&plan.outputs[output], key.span)?,
                None => self.value(key, &Kind::TEXT)?.0,
            });
        }
        let mut count = plan.order.iter().take_while(|key| formulas.contains(&key.by)).count();
        for (by, key) in formulas.into_iter().zip(keys) {
            if plan.order[..count].iter().any(|key| key.by == by) {
                continue;
            }
            if count < plan.order.len() {
                let mistake =
                    key.span.mistake("ORDER BY must start with the values of DISTINCT ON", "put this first there");
                return Err(mistake.of(ErrorKind::InvalidColumnReference));
            }
            plan.order.push(SortKey { by, descending: false, nulls_first: false });
            count += 1;
        }
        Ok(count)
    }
}

fn reads_only_tables(block: &Block) -> bool {
    fn has_derived(input: &crate::relation::Input) -> bool {
        matches!(input.origin, Origin::Derived { .. }) || input.parts().iter().any(has_derived)
    }
    !has_derived(&block.from) && !block.clone().formulas_mut().iter().any(|formula| formula.has_subquery())
}

/// Refuses window functions outside the select list and ORDER BY, and aggregates that belong to an outer query.
fn check_places(block: &mut Block, span: Span) -> Checked<()> {
    let mut early = block.from.formulas_mut();
    early.push(&mut block.plan.filter);
    if let Some(groups) = &mut block.plan.aggregation {
        for aggregate in &mut groups.aggregates {
            let formulas = Vec::from_iter(aggregate.formulas_mut());
            let reads_outer =
                formulas.iter().any(|formula| formula.has(&|part| matches!(part.callee(), Some(Callee::Argument(_)))));
            if reads_outer && formulas.iter().all(|formula| formula.reads_only(&|_| false)) {
                return Err(span.unsupported(
                    "an aggregate here reads only the columns of an outer query",
                    "move it to that query",
                ));
            }
            early.extend(formulas);
        }
        early.extend(groups.keys.iter_mut().chain([&mut groups.having]));
    }
    early.into_iter().try_for_each(|formula| window::forbid(formula, span))
}
