//! The FROM clause of a compound query.

use std::mem;

use troth_model::{ColumnId, Comparison, View};

use super::Bound;
use super::mentions::Mentions;
use super::scope::{Column, Reach};
use crate::bind::cast::widened;
use crate::bind::select::duplicate_alias;
use crate::bind::value::column_value;
use crate::bind::{Binder, find_table, function, view};
use crate::error::{Checked, ErrorKind, Span};
use crate::relation::{Input, Origin, Relation};
use crate::syntax::{self, Expr, Join, JoinKind, Name, On, Select, SystemTime};
use crate::{Dialect, Formula, Heading, Kind, Source};

const SOURCES_MAX: usize = 32;

impl<'a> Binder<'a> {
    /// Always a product.
    pub(super) fn from(&mut self, select: &Select) -> Checked<Input> {
        let (mut factors, mut next, mut joins) = (Vec::new(), select.from.as_ref(), &select.joins[..]);
        while let Some(first) = next {
            let (own, rest) = joins.split_at(joins.iter().take_while(|join| join.kind != JoinKind::Comma).count());
            factors.push(self.joined(first, own)?);
            (next, joins) = (rest.first().map(|join| &join.source), rest.get(1..).unwrap_or_default());
        }
        // Earlier releases did not check this, and nobody can rewrite a view or an old saved answer.
        if self.depth == 1 && self.dialect >= Dialect::V4 {
            self.nesting().mentions.check_joins()?;
        }
        Ok(Input::product(factors, Vec::new()))
    }

    fn joined(&mut self, first: &syntax::Source, joins: &[Join]) -> Checked<Input> {
        let (first_column, first_slot) = (self.nesting().scope.columns.len(), self.width);
        let mut left = self.input(first)?;
        for join in joins {
            let middle = self.nesting().scope.columns.len();
            let right = self.input(&join.source)?;
            let on = match &join.on {
                On::Always => Vec::new(),
                On::Condition(on) => {
                    self.nesting().scope.hidden = first_column;
                    let on = self.on_rows(Some(on))?;
                    self.nesting().scope.hidden = 0;
                    on.conjuncts()
                }
                _ => self.merge_columns(join, first_column, middle)?,
            };
            // The right side of a LEFT JOIN is the only one of an outer join that is read after another.
            let may_read = |slot| join.kind == JoinKind::Left && slot >= first_slot;
            if join.kind != JoinKind::Inner
                && !(is_self_contained(&left, &left, &|_| false)
                    && is_self_contained(&right, &right, &|slot| may_read(slot) && right.parts().is_empty()))
            {
                return Err(join
                    .source
                    .span
                    .unsupported("this outer join has a LATERAL that reads from beyond it", "make it an inner join"));
            }
            left = match join.kind {
                JoinKind::Inner | JoinKind::Comma => Input::product([left, right], on),
                JoinKind::Right => Origin::Outer { sides: [right, left].into(), on, is_full: false }.into(),
                kind => Origin::Outer { sides: [left, right].into(), on, is_full: kind == JoinKind::Full }.into(),
            };
        }
        Ok(left)
    }

    /// USING and NATURAL. The columns of the left side start at `first`, and those of the right at `middle`.
    fn merge_columns(&mut self, join: &Join, first: usize, middle: usize) -> Checked<Vec<Formula>> {
        let (span, mut columns) = (join.source.span, mem::take(&mut self.nesting().scope.columns));
        let names = if let On::Using(names) = &join.on {
            Vec::from_iter(names.iter().map(|name| name.text.clone()))
        } else {
            let names = |side: &[Column]| {
                Vec::from_iter(side.iter().filter(|one| one.reach == Reach::Full).map(|one| one.heading.name.clone()))
            };
            let right = names(&columns[middle..]);
            names(&columns[first..middle]).into_iter().filter(|name| right.contains(name)).collect()
        };
        let (mut merged, mut conditions) = (Vec::new(), Vec::new());
        for name in names {
            let take = |side: &mut [Column]| {
                let mut found =
                    side.iter_mut().filter(|column| column.reach == Reach::Full && column.heading.name == name);
                let (Some(column), None) = (found.next(), found.next()) else {
                    let problem = format!("each side of the join must have one column `{name}`");
                    return Err(span.mistake(problem, "use ON").of(ErrorKind::UnknownColumn));
                };
                column.reach = Reach::ByTable;
                self.note_column(&name, column.stored, true);
                Ok((column.formula.clone(), column.heading.kind.clone()))
            };
            let (left, right) = (take(&mut columns[first..middle])?, take(&mut columns[middle..])?);
            let kind = self.shared_kind(&left.1, &right.1, span)?;
            let shows_right =
                join.kind == JoinKind::Right || (join.kind == JoinKind::Inner && left.1.is_integer() && left.1 != kind);
            let sides = [left, right].map(|side| widened(side, &kind));
            let formula = if join.kind == JoinKind::Full {
                Formula::Coalesce(sides.to_vec())
            } else {
                sides[usize::from(shows_right)].clone()
            };
            conditions.push(Formula::Compare(Comparison::Equal, sides.into()));
            merged.push(Column {
                table: String::new(),
                is_in_schema: false,
                stored: None,
                heading: Heading { name, kind },
                formula,
                reach: Reach::Full,
            });
        }
        columns.splice(first..first, merged);
        self.nesting().scope.columns = columns;
        Ok(conditions)
    }

    fn input(&mut self, written: &syntax::Source) -> Checked<Input> {
        let span = written.span;
        let is_lateral =
            matches!(written.origin, syntax::Origin::Query { is_lateral: true, .. } | syntax::Origin::Function(..));
        let scope = &mut self.nesting().scope;
        scope.sources += 1;
        if scope.sources > SOURCES_MAX {
            return Err(span
                .mistake(format!("a FROM has at most {SOURCES_MAX} tables"), "join fewer")
                .of(ErrorKind::TooComplex));
        }
        if let syntax::Origin::Joined(first, joins) = &written.origin {
            if written.alias.is_some() || written.time.is_some() {
                return Err(span.unsupported("joins in brackets have no alias and no history", "make them a subquery"));
            }
            return self.joined(first, joins);
        }
        scope.hidden = if is_lateral { 0 } else { scope.columns.len() };
        let mut as_of = self.nesting().as_of;
        self.as_of(written.time.as_ref(), &mut as_of)?;
        self.nesting().as_of = as_of;
        let (start, depth) = (self.nesting().mentions.position(), self.depth);
        let input = self.named_input(written)?;
        if matches!(written.time, Some(SystemTime::AsOfHeight(_) | SystemTime::AsOfTime(_))) {
            self.nesting().mentions.date_from(start, depth);
        }
        Ok(input)
    }

    /// Any source but joins in brackets.
    fn named_input(&mut self, written: &syntax::Source) -> Checked<Input> {
        let (span, catalogue) = (written.span, self.nesting().catalogue);
        let (mut own_name, mut is_in_schema) = (None, false);
        let bound = match &written.origin {
            syntax::Origin::Table { name, is_qualified } => {
                own_name = Some(name);
                let common = if *is_qualified { None } else { self.common_table(name)? };
                is_in_schema = common.is_none() && written.alias.is_none();
                match (common, catalogue.view_named_in(self.nesting().view, &name.text)) {
                    (Some(common), _) => common,
                    (None, Some(view)) => self.view(view, span).map_err(|mistake| mistake.moved_to(span))?,
                    (None, None) => return self.stored_table(written, name),
                }
            }
            syntax::Origin::Query { select, .. } if written.alias.is_some() => self.query(select)?,
            syntax::Origin::Function(name, arguments) => {
                own_name = Some(name);
                self.series(name, arguments, &written.alias.as_ref().unwrap_or(name).text)?
            }
            syntax::Origin::Values(rows) => self.within_query(span, &mut |this| this.values(rows, span))?,
            syntax::Origin::Set(first, others) => {
                self.within_query(span, &mut |this| this.set_operations(first, others))?
            }
            _ => return Err(span.mistake("a subquery in FROM needs a name", "write AS and a name after it")),
        };
        if matches!(written.time, Some(SystemTime::All)) {
            return Err(span.unsupported("only a table has versions", "ask for those of the tables in it"));
        }
        let slots = self.width..self.width + bound.headings.len();
        self.width = slots.end;
        let columns = slots.clone().zip(bound.headings).filter(|(_, heading)| !heading.name.is_empty());
        let columns = columns.map(|(slot, heading)| (heading, Formula::Slot(slot), Reach::Full));
        self.add_columns(written, own_name, is_in_schema, columns.collect())?;
        Ok(Origin::Derived { relation: bound.relation.into(), arguments: bound.arguments, slots }.into())
    }

    fn stored_table(&mut self, written: &syntax::Source, name: &Name) -> Checked<Input> {
        let catalogue = self.nesting().catalogue;
        let (id, table, mut names) = match self.nesting().view {
            Some(view) => catalogue.table_named_in(view, &name.text).ok_or_else(|| {
                name.span.mistake(format!("the view knows no table `{}`", name.text), "ask its tables")
            })?,
            None => {
                let (id, table) = find_table(catalogue.tables(), name)?;
                (id, table, Vec::from_iter(table.columns.iter().map(|column| column.name.clone())))
            }
        };
        // A view sees the marks that its columns have gained since it was declared. No name means a column that has none.
        let width = (0..table.columns.len()).rfind(|&place| table.is_companion(place)).map_or(0, |last| last + 1);
        for (place, column) in table.columns[..width].iter().enumerate().skip(names.len()) {
            names.push(if table.is_companion(place) { column.name.clone() } else { String::new() });
        }
        let mut source = Source::new(id, table, self.see(&table.name, table).start);
        self.choose_versions(written, &mut source);
        let nesting = self.nesting();
        nesting.mentions.note(&table.name, name.span, matches!(written.time, Some(SystemTime::All)));
        let columns =
            source.slots.clone().zip(&table.columns).zip(names).enumerate().map(|(n, ((slot, column), name))| {
                let (formula, kind) = column_value(slot, &column.kind);
                // A view goes on seeing a column that is dropped later, which it knows by an earlier name.
                let is_hidden = name.is_empty()
                    || n < ColumnId::HIDDEN
                    || table.is_companion(n)
                    || table.is_hidden(n) && name == column.name;
                (Heading { name, kind }, formula, if is_hidden { Reach::ByName } else { Reach::Full })
            });
        let first = self.nesting().scope.columns.len();
        self.add_columns(written, Some(name), written.alias.is_none(), columns.collect())?;
        for (column, place) in self.nesting().scope.columns[first..].iter_mut().zip(0..) {
            column.stored = Some((id, ColumnId(place)));
        }
        crate::bind::group::place_of(Source::new(id, table, 0), &mut self.nesting().sources);
        Ok(Origin::Table(source.into(), None).into())
    }

    fn add_columns(
        &mut self,
        written: &syntax::Source,
        own_name: Option<&Name>,
        is_in_schema: bool,
        columns: Vec<(Heading, Formula, Reach)>,
    ) -> Checked<()> {
        self.charge(columns.len() / 4, written.span)?;
        let (scope, name) = (&mut self.nesting().scope, written.alias.as_ref().or(own_name));
        scope.hidden = 0;
        if let Some(name) = name.filter(|name| scope.columns.iter().any(|column| column.table == name.text)) {
            return Err(duplicate_alias(name));
        }
        let (table, first) = (name.map_or("", |name| &name.text), scope.columns.len());
        scope.columns.extend(columns.into_iter().map(|(heading, formula, reach)| Column {
            table: table.into(),
            is_in_schema,
            heading,
            formula,
            reach,
            stored: None,
        }));
        let shown = scope.columns[first..].iter_mut().filter(|column| column.reach == Reach::Full);
        rename(shown.map(|column| &mut column.heading), &written.columns)
    }

    /// Its query sees each table as it was when the view was declared.
    fn view(&mut self, view: &'a View, span: Span) -> Checked<Bound> {
        let dialect = Dialect::of_planner(self.nesting().catalogue.dialect_of(view).into());
        let select = view::parse(dialect, &view.query)?;
        let catalogue = self.nesting().catalogue;
        self.note_view(view, catalogue);
        self.charge(view.query.len() / 16, Span::default())?;
        let common_names = mem::take(&mut self.nesting().common_names);
        let own_mentions = Mentions::within(self.depth);
        let mentions = mem::replace(&mut self.nesting().mentions, own_mentions);
        let outer_view = self.nesting().view.replace(view);
        let was_frozen = mem::replace(&mut self.is_frozen, true);
        let outer_alphabet = mem::replace(&mut self.alphabet, dialect.alphabet());
        // Validators keep a materialized view's totals, and take a division by zero in its WHERE for NULL.
        let outer_dialect = self.dialect;
        if catalogue.materialized_view_named(&view.name).is_some() {
            self.dialect = outer_dialect.min(Dialect::V5);
        }
        let mut bound = self.uncorrelated(&mut |this| this.query(&select))?;
        (self.alphabet, self.dialect) = (outer_alphabet, outer_dialect);
        self.is_frozen = was_frozen;
        let nesting = self.nesting();
        let own_mentions = mem::replace(&mut nesting.mentions, mentions);
        nesting.mentions.add_view(own_mentions, span)?;
        (nesting.common_names, nesting.view) = (common_names, outer_view);
        // An earlier release did not note the columns that a schema file added after the view.
        bound
            .headings
            .iter_mut()
            .filter(|heading| !view.columns.contains(&heading.name))
            .for_each(|heading| heading.name.clear());
        Ok(bound)
    }

    /// `generate_series`, whose column is called `name`.
    fn series(&mut self, function: &Name, arguments: &[Expr], name: &str) -> Checked<Bound> {
        let unknown = || function::unknown(&function.text, function.span);
        let ("generate_series", [first, last, step @ ..], ..=3) = (function.text.as_str(), arguments, arguments.len())
        else {
            return Err(unknown());
        };
        self.within_query(function.span, &mut |this| {
            let (mut bounds, mut kind) = this.alike(&[first, last])?;
            match step {
                [step] if bounds.iter().all(|(_, kind)| kind.is_time()) => {
                    kind = if kind == Kind::Date { Kind::TIME } else { kind };
                    this.refuse_outside_utc(kind == Kind::TIME, function.span)?;
                    bounds.push(this.convertible(step, &Kind::Interval)?);
                }
                [step] => (bounds, kind) = this.alike(&[first, last, step])?,
                _ => bounds.push((Formula::Constant(1.into()), Kind::INTEGER_32)),
            }
            if bounds[2].1 != Kind::Interval
                && (!kind.is_number() || kind.with(&Kind::INTEGER_32).as_ref() != Some(&kind))
                || kind == Kind::Interval
            {
                return Err(unknown());
            }
            let bounds = Vec::from_iter(bounds.into_iter().map(|(bound, _)| bound));
            bounds.iter().try_for_each(|bound| super::window::forbid(bound, function.span))?;
            Ok((Relation::Series(bounds), vec![Heading { name: name.into(), kind }]))
        })
    }
}

/// Whether each LATERAL in `part` reads only `whole`, and the slots that are `allowed`.
fn is_self_contained(part: &Input, whole: &Input, allowed: &dyn Fn(usize) -> bool) -> bool {
    match &part.origin {
        Origin::Derived { arguments, .. } => {
            arguments.iter().all(|argument| argument.reads_only(&|slot| whole.has_slot(slot) || allowed(slot)))
        }
        _ => part.parts().iter().all(|inner| is_self_contained(inner, whole, allowed)),
    }
}

/// Gives the first `headings` these `names`.
pub fn rename<'h>(mut headings: impl Iterator<Item = &'h mut Heading>, names: &[Name]) -> Checked<()> {
    for name in names {
        let surplus = || {
            name.span
                .mistake("there are more names than columns", "drop this one")
                .of(ErrorKind::InvalidColumnReference)
        };
        headings.next().ok_or_else(surplus)?.name.clone_from(&name.text);
    }
    Ok(())
}
