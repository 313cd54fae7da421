//! FROM, and what the names of columns mean.

use super::{
    Scope,
    check::{self, Uses},
    functions, name, qualified,
    value::Table,
};
use crate::{
    problem::{Checked, Problem},
    types::{self, Field, Oid},
};
use sqlparser::ast::{
    BinaryOperator, Expr, Ident, JoinConstraint, JoinOperator, ObjectName, TableAlias, TableFactor, TableWithJoins,
};
use std::{borrow::Cow, ops::Range, rc::Rc};
use troth_sql::{
    Formula,
    host::{Input, Origin, Relation},
};

pub struct Source<'a> {
    pub name: String,
    pub table: Rc<Table>,
    input: Input,
    slots: Range<usize>,
    on: Option<Cow<'a, Expr>>,
    /// The column that USING has merged with one of an earlier source's.
    pub merged: Option<String>,
    /// The first source that its ON can see, which is the one after the last comma.
    first: usize,
    is_left: bool,
}

/// What a name in an expression means.
pub struct Column<'a> {
    pub oid: Oid,
    /// `None` if only PostgreSQL's catalogue has it. It is then refused if a row reaches it.
    pub slot: Option<usize>,
    /// Those of the SELECT that it belongs to.
    pub uses: &'a Uses<'a>,
    /// Its source, and its place in that.
    pub place: (usize, usize),
}

impl<'a> Scope<'a> {
    pub fn sources_of<'q>(&self, from: &'q [TableWithJoins]) -> Checked<Vec<Source<'q>>> {
        let mut sources = Vec::new();
        for TableWithJoins { relation, joins } in from {
            let first = sources.len();
            sources.push(self.source(relation, &sources)?);
            for join in joins {
                let source = self.source(&join.relation, &sources)?;
                let (constraint, is_left) = match &join.join_operator {
                    JoinOperator::CrossJoin(JoinConstraint::None) => (None, false),
                    JoinOperator::Join(on) | JoinOperator::Inner(on) => (Some(on), false),
                    JoinOperator::Left(on) | JoinOperator::LeftOuter(on) => (Some(on), true),
                    _ => return Err(Problem::unsupported(join)),
                };
                let (on, merged) = match constraint {
                    Some(JoinConstraint::On(on)) => (Some(Cow::Borrowed(on)), None),
                    Some(JoinConstraint::Using(columns)) if let [column] = &columns[..] => {
                        let column = qualified(column).1;
                        (Some(Cow::Owned(same(&source.name, &column))), Some(column))
                    }
                    None => (None, None),
                    _ => return Err(Problem::unsupported(join)),
                };
                sources.push(Source { on, merged, first, is_left, ..source });
                if self.is_sketch {
                    self.check_on(&sources[first..])?;
                }
            }
        }
        Ok(sources)
    }

    /// Checks the condition that joins the last of `sources`.
    fn check_on(&self, sources: &[Source]) -> Checked<()> {
        let uses = &Uses::default();
        let scope = Scope { sources, uses, outer: Some(self), ..*self };
        match sources.last().and_then(|last| Some((last.on.as_deref()?, &last.merged))) {
            Some((Expr::BinaryOp { left, right, .. }, Some(column))) => {
                let oid = |side: &Expr| match side {
                    Expr::CompoundIdentifier(parts) => {
                        Scope { outer: None, ..scope }.column(parts).map(|found| found.oid)
                    }
                    _ => Ok(check::FOREIGN),
                };
                let oids = [oid(left)?, oid(right)?];
                if oids[0] != oids[1] && !oids.into_iter().all(check::is_text) {
                    return Err(Problem::unsupported(format!("USING ({column}) of two types")));
                }
                check::check_ordered(oids[0])
            }
            Some((on, _)) => scope.expect(on, scope.check_plain(on)?, types::BOOL),
            None => Ok(()),
        }
    }

    fn source(&self, factor: &TableFactor, earlier: &[Source]) -> Checked<Source<'static>> {
        let (own_name, table, alias) = match factor {
            TableFactor::Table { name, alias, args: None, sample: None, version: None, with_hints, .. }
                if with_hints.is_empty() =>
            {
                let (schema, name) = qualified(name);
                let named = self.named.iter().rfind(|(known, _)| schema.is_none() && *known == name);
                let table =
                    named.map_or_else(|| self.local.table(schema.as_deref(), &name), |(_, table)| Ok(table.clone()))?;
                (name, table, alias)
            }
            TableFactor::Table { name, alias, args: Some(call), with_ordinality, .. } => {
                let arguments =
                    Some(functions::unnamed(&call.args)).filter(|arguments| arguments.len() == call.args.len());
                let arguments = arguments.ok_or_else(|| Problem::unsupported(factor))?;
                (qualified(name).1, self.series(name, &arguments, *with_ordinality, alias, earlier)?, alias)
            }
            TableFactor::UNNEST { alias, array_exprs, with_ordinality, with_offset: false, .. } => {
                let (name, arguments) = (ObjectName::from(Ident::new("unnest")), Vec::from_iter(array_exprs));
                ("unnest".into(), self.series(&name, &arguments, *with_ordinality, alias, earlier)?, alias)
            }
            TableFactor::Derived { lateral: false, subquery, alias: alias @ Some(_), sample: None } => {
                (String::new(), Rc::new(self.query(subquery)?), alias)
            }
            _ => return Err(Problem::unsupported(factor)),
        };
        let name = alias.as_ref().map_or(own_name, |alias| name(&alias.name));
        if earlier.iter().any(|source| source.name == name) {
            return Err(Problem::new("42712", format!("two tables are called `{name}`")));
        }
        let table = alias.iter().try_fold(table, |table, alias| self.renamed(table, alias))?;
        let (input, slots) = self.local.input(&table)?;
        Ok(Source { name, table, input, slots, on: None, merged: None, first: 0, is_left: false })
    }

    pub fn renamed(&self, mut table: Rc<Table>, alias: &TableAlias) -> Checked<Rc<Table>> {
        if alias.columns.len() > table.fields.len() {
            return Err(Problem::new("42P10", "this alias names more columns than its table has"));
        } else if !alias.columns.is_empty() {
            self.local.charge(4 * table.fields.len())?;
            let fields = Rc::make_mut(&mut table).fields.iter_mut();
            fields.zip(&alias.columns).for_each(|(field, column)| field.name = name(&column.name));
        }
        Ok(table)
    }

    /// A function in FROM, which may read the tables before it. If it has one column, that has the name of its table.
    fn series(
        &self,
        written: &ObjectName,
        arguments: &[&Expr],
        is_numbered: bool,
        alias: &Option<TableAlias>,
        earlier: &[Source],
    ) -> Checked<Rc<Table>> {
        let (function, uses) = (&qualified(written).1, &Uses::default());
        let scope = Scope { sources: earlier, uses, outer: Some(self), ..*self };
        // psql calls it on the options of foreign tables, of which there are none.
        if let ("pg_options_to_table", [options], false) = (&**function, arguments, is_numbered) {
            scope.expect(options, scope.check_plain(options)?, types::array::of(types::TEXT))?;
            self.local.notes.put_off(Problem::unsupported(function));
            let fields = ["option_name", "option_value"].map(|name| Field { name: name.into(), oid: types::TEXT });
            let refusal = self.local.runtime.refusal(Problem::unsupported(function));
            return Ok(Rc::new(Table::new(
                fields.into(),
                Relation::Values(vec![vec![refusal, self.formula(options)?]]),
            )));
        }

        // Only here can `unnest` take several arrays. It gives a column for each.
        let is_zipped = function == "unnest" && arguments.len() > 1 && qualified(written).0.is_none();
        let calls = if is_zipped { arguments.chunks(1).collect() } else { vec![arguments] };
        let column = alias.as_ref().filter(|_| !is_zipped).map_or(function.into(), |alias| name(&alias.name));
        let (mut fields, mut lowered) = (Vec::new(), Vec::new());
        for arguments in calls {
            let mut oid = check::FOREIGN;
            if self.is_sketch {
                oid = scope.check_function(written, arguments)?;
                // Each call gives one column, which that of an unknown function may not.
                if function == "_pg_expandarray"
                    || (oid == check::FOREIGN && !functions::is_set(function))
                    || uses.aggregates.get() > 0
                    || uses.sets.take() > usize::from(functions::is_set(function))
                {
                    return Err(Problem::unsupported(format!("this call of {function} in FROM")));
                }
            } else {
                lowered.push((function.clone(), scope.formulas(arguments.iter().copied())?));
            }
            fields.push(Field { name: column.clone(), oid });
        }
        fields.extend(is_numbered.then(|| Field { name: "ordinality".into(), oid: types::INT8 }));
        Ok(Rc::new(if self.is_sketch { Table::empty(fields) } else { Table::new(fields, self.local.rows_of(lowered)) }))
    }

    /// The sources, joined.
    pub fn joined(&self) -> Checked<Input> {
        let mut joined = Input::product([], Vec::new());
        for (n, Source { input, on, first, is_left, .. }) in self.sources.iter().enumerate() {
            let scope = Scope { sources: &self.sources[*first..=n], ..*self };
            let on = on.as_ref().map_or(Ok(Formula::TRUE), |on| scope.condition(on))?.conjuncts();
            let sides = [joined, input.clone()];
            joined = if *is_left {
                Origin::Outer { sides: sides.into(), on, is_full: false }.into()
            } else {
                Input::product(sides, on)
            };
        }
        Ok(joined)
    }

    pub fn column(&self, written: &[Ident]) -> Checked<Column<'a>> {
        let is = |ident: &Ident, name: &str| match ident.quote_style {
            None => ident.value.bytes().map(|byte| byte.to_ascii_lowercase()).eq(name.bytes()),
            Some(_) => ident.value == name,
        };
        let (column, table) = match written {
            [column] => (column, None),
            [table, column] => (column, Some(table)),
            [schema, table, column] if is(schema, "pg_catalog") || is(schema, "information_schema") => {
                (column, Some(table))
            }
            _ => return Err(Problem::unsupported("a name of this many parts")),
        };
        for scope in std::iter::successors(Some(*self), |scope| scope.outer.copied()) {
            let is_meant = |source: &Source| match table {
                Some(table) => is(table, &source.name),
                None => source.merged.as_ref().is_none_or(|merged| !is(column, merged)),
            };
            let sources = || scope.sources.iter().enumerate().filter(|(_, source)| is_meant(source));
            let searched = scope.sources.len()
                + sources().map(|(_, Source { table, .. })| table.fields.len() + table.lacking.len()).sum::<usize>();
            self.local.charge(searched / 128)?;
            let mut found = sources().flat_map(|(n, Source { table, .. })| {
                let fields = table.fields.iter().chain(&table.lacking).enumerate();
                fields.filter(|(_, field)| is(column, &field.name)).map(move |(place, field)| {
                    let slot = scope.sources[n].slots.clone().nth(place);
                    Column { oid: field.oid, slot, uses: scope.uses, place: (n, place) }
                })
            });
            match (found.next(), found.next()) {
                (Some(only), None) => return Ok(only),
                (Some(_), Some(_)) => return Err(Problem::new("42702", format!("`{}` is ambiguous", column.value))),
                (None, _) => {}
            }
            if table.is_some() && sources().next().is_some() {
                break;
            }
        }
        Err(Problem::new("42703", format!("there is no column `{:.63}`", column.value)))
    }
}

/// A name by itself does not mean the column that USING has merged.
fn same(table: &str, column: &str) -> Expr {
    let [table, column] = [table, column].map(|name| Ident::with_quote('"', name));
    let (left, right) =
        (Expr::CompoundIdentifier(vec![column.clone()]).into(), Expr::CompoundIdentifier(vec![table, column]).into());
    Expr::BinaryOp { left, op: BinaryOperator::Eq, right }
}
