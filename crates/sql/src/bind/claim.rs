//! ASSERT, and rules over sums. Both compare figures that servers work out as a transaction commits.
//!
//! The condition is first bound as a formula whose slots stand for figures, and then cut into one claim for each
//! comparison.

use troth_model::{
    Balance, Catalogue, Claim, ColumnId, Comparison, Condition, Expression, Figure, Guard, Measure, Statement, Table,
    TableId,
};

use super::group::place_of;
use super::value::Typed;
use super::{Binder, find_table};
use crate::error::{Checked, ErrorKind, Mistake, Span};
use crate::formula::opposite;
use crate::pushdown::{Lowering, aligned, for_servers, is_decodable, periods};
use crate::syntax::{Expr, Item, Select};
use crate::{Aggregate, Dialect, Formula, Function, Kind, Operand};

/// Each is a search on every server.
const FIGURES_MAX: usize = 64;

/// What the subqueries of one ASSERT have asked for so far.
pub struct Subqueries<'a> {
    catalogue: &'a Catalogue,
    figures: Vec<(TableId, Figure)>,
}

impl<'a> Binder<'a> {
    pub(super) fn assert(mut self, condition: &Expr, catalogue: &'a Catalogue) -> Checked<Vec<Statement>> {
        self.subqueries = Some(Subqueries { catalogue, figures: Vec::new() });
        let formula = self.condition(condition)?;
        let figures = self.subqueries.take().map_or(Vec::new(), |subqueries| subqueries.figures);
        let claims = claims(&mut self, formula, &figures, |(_, figure)| figure, condition.span)?;
        Ok(claims.into_iter().map(|(claim, figures)| Statement::Guard(Guard { figures, claim })).collect())
    }

    /// `FOR EACH (group_by) CHECK (condition)`
    pub fn balances(self, table: &'a Table, group_by: &[ColumnId], condition: &Expr) -> Checked<Vec<Balance>> {
        let (mut binder, mut figures, span) = (self, Vec::new(), condition.span);
        binder.see(&table.name, table);
        binder.aggregates = Some(Vec::new());
        let mut formula = binder.condition(condition)?;
        binder.scale_figures(&mut formula);
        each_slot(&mut formula, &mut |slot| {
            let figure = binder.figure_at(slot, span)?.filter(is_zero_of_no_rows).ok_or_else(|| {
                span.mistake("a rule over groups can keep only counts and sums", "use columns inside count() or sum()")
                    .of(ErrorKind::Unsupported)
            })?;
            Ok(place_of(figure, &mut figures))
        })?;
        let claims = claims(&mut binder, formula, &figures, |figure| figure, span)?.into_iter();
        Ok(claims.map(|(claim, figures)| Balance { group_by: group_by.to_vec(), figures, claim }).collect())
    }

    /// `(SELECT value FROM table WHERE ...)`
    pub(super) fn subquery(&mut self, select: &Select, hint: &Kind) -> Checked<Typed> {
        let (mut inner, (id, table), rows) = self.enter(select)?;
        let [Item::Value { value, .. }] = &select.items[..] else {
            return Err(select.span.mistake("this subquery must give one value", "select one, such as sum(amount)"));
        };
        inner.aggregates = Some(Vec::new());
        let (mut formula, kind) = inner.value(value, hint)?;
        inner.scale_figures(&mut formula);
        if formula.reads_only(&|_| false) {
            return Err(value
                .span
                .mistake("this value does not depend on the rows", "use EXISTS, or count(*)")
                .of(ErrorKind::Unsupported));
        }
        each_slot(&mut formula, &mut |slot| {
            let Figure { condition, measure } = match inner.figure_at(slot, value.span)? {
                Some(figure) => figure,
                // The least value of at most one row is that row's, or NULL.
                None if pins_primary_key(&rows, table) => {
                    Figure { condition: Condition::TRUE, measure: Some(Measure::Min(ColumnId(slot as u8))) }
                }
                None => {
                    let hint = "give the whole primary key in WHERE, or use count, sum, min or max";
                    return Err(value
                        .span
                        .mistake("this may be the value of more than one row", hint)
                        .of(ErrorKind::Unsupported));
                }
            };
            self.slot_of(id, Figure { condition: Condition::And(vec![rows.clone(), condition]), measure }, value.span)
        })?;
        self.work = inner.work;
        Ok((formula, kind))
    }

    /// `EXISTS (SELECT ... FROM table WHERE ...)`
    pub(super) fn exists(&mut self, select: &Select) -> Checked<Formula> {
        let (mut inner, (id, _), condition) = self.enter(select)?;
        // An aggregate would make a row out of none, so it stays forbidden here.
        for item in &select.items {
            if let Item::Value { value, .. } = item {
                inner.value(value, &Kind::TEXT)?;
            }
        }
        self.work = inner.work;
        let count = Formula::Slot(self.slot_of(id, Figure { condition, measure: None }, select.span)?);
        Ok(Formula::Compare(Comparison::Greater, Box::new([count, Formula::Constant(Operand::Int(0))])))
    }

    /// A binder that sees only the subquery's table, that table, and the condition on its rows.
    fn enter<'s>(&self, select: &'s Select) -> Checked<(Binder<'s>, (TableId, &'s Table), Condition)>
    where
        'a: 's,
    {
        let Some(Subqueries { catalogue, .. }) = self.subqueries else {
            let hint = "ask it in a query first, and give its result as a parameter";
            return Err(select.span.mistake("a subquery cannot be used here", hint).of(ErrorKind::Unsupported));
        };
        let Select {
            with,
            distinct,
            distinct_on,
            items: _,
            from,
            joins,
            filter,
            group_by,
            having,
            windows,
            order_by,
            limit,
            offset,
            span: _,
        } = select;
        let lists = [with.len(), distinct_on.len(), joins.len(), group_by.len(), windows.len(), order_by.len()];
        let is_plain = lists == [0; 6] && !distinct && having.is_none() && limit.is_none() && offset.is_none();
        let from = from.as_ref().filter(|from| is_plain && from.time.is_none());
        let Some((from, name)) = from.and_then(|from| Some((from, from.table()?))) else {
            let problem = "servers check a guard on one table at a time, as it stands at the commit";
            return Err(select
                .span
                .mistake(problem, "write only SELECT value FROM table WHERE condition")
                .of(ErrorKind::Unsupported));
        };
        let (id, table) = find_table(catalogue.tables(), name)?;
        let mut inner = Binder { depth: self.depth, work: self.work, ..self.blank() };
        inner.see(&from.alias.as_ref().unwrap_or(name).text, table);
        let condition = inner.filter(filter.as_ref())?;
        Ok((inner, (id, table), condition))
    }

    fn slot_of(&mut self, table: TableId, figure: Figure, span: Span) -> Checked<usize> {
        let figures = &mut self.subqueries.as_mut().expect("only ASSERT enters a subquery").figures;
        Some(place_of((table, figure), figures)).filter(|&slot| slot < FIGURES_MAX).ok_or_else(|| too_many(span))
    }

    /// Servers add up and compare the digits of a column, so a figure lacks the column's decimal point.
    fn scale_figures(&self, formula: &mut Formula) {
        match formula {
            Formula::Slot(slot) if let Some(aggregate) = self.aggregate_at(*slot) => {
                let scale = if aggregate.function == Function::Count { 0 } else { aggregate.argument.unscaled().1 };
                *formula = Formula::scaled(Formula::Slot(*slot), scale);
            }
            _ => formula.parts_mut().iter_mut().for_each(|part| self.scale_figures(part)),
        }
    }

    fn aggregate_at(&self, slot: usize) -> Option<&Aggregate> {
        self.aggregates.as_ref()?.get(slot.checked_sub(self.width())?)
    }

    /// The aggregate at `slot` as a figure, or `None` if a plain column lies there.
    fn figure_at(&self, slot: usize, span: Span) -> Checked<Option<Figure>> {
        let figure = self.aggregate_at(slot).map(|aggregate| {
            figure(aggregate, &Lowering(0..self.width()), self.dialect).ok_or_else(|| {
                let hint = "use count(*), or count, sum, min or max of a plain column, and choose rows with FILTER";
                span.mistake("servers cannot work this aggregate out", hint).of(ErrorKind::Unsupported)
            })
        });
        figure.transpose()
    }
}

fn figure(
    Aggregate { function, argument, distinct, filter, .. }: &Aggregate,
    table: &Lowering,
    dialect: Dialect,
) -> Option<Figure> {
    let (argument, _) = argument.unscaled();
    let measure = match (function, argument) {
        _ if *distinct => return None,
        (Function::Count, Formula::Constant(constant)) if !constant.is_null() => None,
        (Function::Count, _) => Some(Measure::Count(table.column(argument)?)),
        (Function::Sum, _) => Some(Measure::Sum(table.column(argument)?)),
        (Function::Min, _) => Some(Measure::Min(table.column(argument)?)),
        (Function::Max, _) => Some(Measure::Max(table.column(argument)?)),
        (Function::Mean | Function::Sorted(_), _) => return None,
    };
    Some(Figure { condition: table.for_scan(filter, dialect)?, measure })
}

fn is_zero_of_no_rows(figure: &Figure) -> bool {
    !matches!(figure.measure, Some(Measure::Min(_) | Measure::Max(_)))
}

fn pins_primary_key(condition: &Condition, table: &Table) -> bool {
    let mut pinned = Vec::new();
    condition.for_each_conjunct(&mut |part| {
        if let Condition::Compare(column, Comparison::Equal, _) = part {
            pinned.push(*column);
        }
    });
    table.primary_key.iter().all(|column| pinned.contains(column))
}

/// One claim for each comparison that must hold, with those of `all` the figures that it uses.
fn claims<F: Clone + PartialEq>(
    binder: &mut Binder,
    mut formula: Formula,
    all: &[F],
    figure: fn(&F) -> &Figure,
    span: Span,
) -> Checked<Vec<(Claim, Vec<F>)>> {
    if all.len() > FIGURES_MAX {
        return Err(too_many(span));
    }
    let dialect = binder.dialect;
    drop_needless_coalesce(&mut formula, &|slot| is_zero_of_no_rows(figure(&all[slot])));
    let claim = |(comparison, mut sides): (Comparison, [Formula; 2])| {
        let mut used = Vec::new();
        let mut lower = |side: &mut Formula| -> Checked<Expression> {
            each_slot(side, &mut |slot| Ok(place_of(all[slot].clone(), &mut used)))?;
            let mut lowered = Lowering(0..FIGURES_MAX).expression(side);
            lowered.iter_mut().filter(|_| dialect >= Dialect::V4).for_each(periods::unclamp);
            lowered.filter(is_decodable).ok_or_else(|| {
                let hint = "compare counts, sums, extremes and constants, with arithmetic that divides no sum, and join the comparisons \
                            by AND";
                span.mistake("servers cannot check this", hint).of(ErrorKind::Unsupported)
            })
        };
        let (left, right) = (lower(&mut sides[0])?, lower(&mut sides[1])?);
        // Each claim has its own copy of the conditions, however often they were written.
        for copy in &used {
            binder.charge(troth_model::wire::encode(figure(copy)).len() / 8, span)?;
        }
        Ok((Claim { left, comparison, right }, used))
    };
    comparisons(for_servers(formula), true).into_iter().map(claim).collect()
}

/// What must all hold for `formula` to have this `truth`. A boolean is held as 0 or 1.
fn comparisons(formula: Formula, truth: bool) -> Vec<(Comparison, [Formula; 2])> {
    match (formula, truth) {
        (Formula::And(parts), true) | (Formula::Or(parts), false) => {
            parts.into_iter().flat_map(|part| comparisons(part, truth)).collect()
        }
        (Formula::Not(inner), _) => comparisons(*inner, !truth),
        (Formula::Compare(comparison, sides), _) => {
            vec![(if truth { comparison } else { opposite(comparison) }, aligned(*sides).0)]
        }
        (other, _) => vec![(Comparison::Equal, [other, Formula::Constant(Some(truth).into())])],
    }
}

/// People write `coalesce(sum(x), 0)`, which here is `sum(x)`.
fn drop_needless_coalesce(formula: &mut Formula, is_zero_of_no_rows: &impl Fn(usize) -> bool) {
    formula.parts_mut().iter_mut().for_each(|part| drop_needless_coalesce(part, is_zero_of_no_rows));
    if let Formula::Coalesce(choices) = formula
        && let [figure, Formula::Constant(zero)] = &choices[..]
        && *zero == Operand::Int(0)
        && matches!(figure.unscaled(), (Formula::Slot(slot), _) if is_zero_of_no_rows(*slot))
    {
        *formula = figure.clone();
    }
}

fn each_slot(formula: &mut Formula, moved: &mut impl FnMut(usize) -> Checked<usize>) -> Checked<()> {
    if let Formula::Slot(slot) = formula {
        *slot = moved(*slot)?;
    }
    formula.parts_mut().iter_mut().try_for_each(|part| each_slot(part, moved))
}

fn too_many(span: Span) -> Mistake {
    span.mistake(format!("this asks for more than {FIGURES_MAX} figures"), "split it in two").of(ErrorKind::TooComplex)
}
