//! The rest of a query: its list, groups, order, limit and unions.

use super::{
    Scope,
    check::{self, Uses},
    functions,
    lowering::{self, Calls},
    name, qualified,
    value::Table,
};
use crate::{
    problem::{Checked, Problem},
    types::{self, FIELDS_MAX, Field},
};
use sqlparser::ast::{
    AccessExpr, Cte, DataType, Distinct, Expr, GroupByExpr, Ident, JoinOperator, LimitClause, OrderByExpr, OrderByKind,
    OrderBySort, Query, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, SetOperator, SetQuantifier,
    TableFactor, TypedString, Values, WildcardAdditionalOptions, WindowSpec, WindowType,
};
use std::{borrow::Cow, cell::RefCell, collections::HashMap, ptr, rc::Rc};
use troth_sql::{
    Formula, Plan,
    host::{self, Relation},
};

const UNNAMED: &str = "?column?";

/// What the sketch found of each SELECT and VALUES, by its address: its columns, and whether it has an aggregate.
pub type Shapes = RefCell<HashMap<*const SetExpr, (Vec<Field>, bool)>>;

impl Scope<'_> {
    pub fn query(&self, query: &Query) -> Checked<Table> {
        let is_odd = !query.locks.is_empty()
            || query.for_clause.is_some()
            || query.settings.is_some()
            || query.format_clause.is_some()
            || !query.pipe_operators.is_empty();
        let mut named = self.named.to_vec();
        self.local.charge(named.len())?;
        for each in query.with.iter().flat_map(|with| &with.cte_tables) {
            if named[self.named.len()..].iter().any(|(known, _)| *known == name(&each.alias.name)) {
                return Err(Problem::new("42712", "WITH gives one name to two queries"));
            }
            let scope = Scope { named: &named, ..*self };
            let Table { fields, relation, .. } = match &query.with {
                Some(with) if with.recursive => scope.recursive(each, with.cte_tables.len() == 1)?,
                _ => scope.query(&each.query)?,
            };
            let table = Rc::new(Table::new(fields, self.local.shared(relation)?));
            named.push((name(&each.alias.name), self.renamed(table, &each.alias)?));
        }
        let order = match query.order_by.as_ref().map(|order| &order.kind) {
            Some(OrderByKind::Expressions(order)) => &order[..],
            Some(_) => return Err(Problem::unsupported("this ORDER BY")),
            None => &[],
        };
        order.iter().try_for_each(check_direction)?;
        let scope = Scope { named: &named, ..*self };
        let mut table = scope.body(&query.body, order)?;
        if is_odd {
            return Err(Problem::unsupported("FOR UPDATE or the like"));
        }
        table.fields.iter_mut().filter(|field| field.oid == types::UNKNOWN).for_each(|field| field.oid = types::TEXT);
        let (limit, offset) = match (&query.limit_clause, &query.fetch) {
            (None, None) => (None, None),
            (Some(LimitClause::LimitOffset { limit, offset, limit_by }), None) if limit_by.is_empty() => {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            _ => return Err(Problem::unsupported("FETCH FIRST").hint("use LIMIT")),
        };
        let count = |expr: Option<&Expr>| -> Checked<Option<u64>> {
            let Some(expr) = expr else { return Ok(None) };
            if self.is_sketch {
                let columns = self.local.notes.columns.get();
                scope.expect(expr, scope.check_plain(expr)?, types::INT8)?;
                // The query's own columns are out of sight here, so a name would be taken for an outer query's.
                let is_constant = self.local.notes.columns.get() == columns;
                return if is_constant { Ok(None) } else { Err(Problem::unsupported("columns in LIMIT or OFFSET")) };
            }
            let count = scope.constant(expr)?.int()?.map(u64::try_from).transpose();
            count.map_err(|_| Problem::new("2201W", "LIMIT and OFFSET cannot be negative"))
        };
        if let (offset @ Some(_), limit) | (offset, limit @ Some(_)) = (count(offset)?, count(limit)?) {
            table.relation =
                self.local.over(&table, |plan| (plan.offset, plan.limit) = (offset.unwrap_or(0), limit))?;
        }
        Ok(table)
    }

    /// `first UNION ALL next`, where `next` reads the rows that were found last. asyncpg learns about arrays so.
    fn recursive(&self, Cte { alias, query, .. }: &Cte, is_alone: bool) -> Checked<Table> {
        let refusal = || Problem::unsupported("this use of RECURSIVE");
        let SetExpr::SetOperation { left, op: SetOperator::Union, set_quantifier: SetQuantifier::All, right } =
            &*query.body
        else {
            return Err(refusal());
        };
        // The query has no other clause, and no name hides another.
        if !is_alone
            || (self.is_sketch && query.to_string() != query.body.to_string())
            || (self.is_sketch && !reads_once(right, &name(&alias.name)))
            || self.named.iter().any(|(known, _)| *known == name(&alias.name))
        {
            return Err(refusal());
        }
        // Tools need it only for the catalogues.
        self.local.notes.put_off(refusal());
        let Table { fields, relation: first, .. } = self.body(left, &[])?;
        let newest = self.renamed(Rc::new(Table::new(fields.clone(), Relation::Newest)), alias)?;
        let named = [self.named, &[(name(&alias.name), newest)]].concat();
        let step = Scope { named: &named, ..*self }.body(right, &[])?;
        if !step.fields.iter().map(|field| field.oid).eq(fields.iter().map(|field| field.oid)) || self.shape(right)?.1 {
            return Err(refusal());
        }
        Ok(Table::new(
            fields,
            Relation::Recursive { first: first.into(), step: step.relation.into(), keeps_copies: true },
        ))
    }

    fn body(&self, body: &SetExpr, order: &[OrderByExpr]) -> Checked<Table> {
        let mut table = match body {
            SetExpr::Select(select) => return self.select(body, select, order),
            SetExpr::Query(query) => self.query(query)?,
            SetExpr::SetOperation { left, op: SetOperator::Union, set_quantifier, right } => {
                let is_distinct = match set_quantifier {
                    SetQuantifier::All => false,
                    SetQuantifier::Distinct | SetQuantifier::None => true,
                    other => return Err(Problem::unsupported(other)),
                };
                self.union([self.body(left, &[])?, self.body(right, &[])?], is_distinct)?
            }
            SetExpr::Values(values) => self.listed(body, values)?,
            // Such as INSERT. Whatever is wrong with it is for `troth_sql` to say.
            _ => return Err(Problem::new(super::tables::NOT_OURS, "the proxy does not support this kind of query")),
        };
        let mut places = Vec::new();
        for key in order {
            let n = place(&key.expr, &table.fields)?.ok_or_else(|| Problem::unsupported(format!("ORDER BY {key}")))?;
            check::check_ordered(table.fields[n].oid)?;
            places.push(n);
        }
        if !order.is_empty() {
            table.relation = self.local.over(&table, |plan| {
                plan.order = places
                    .iter()
                    .zip(order)
                    .map(|(&n, key)| lowering::sort_key(plan.outputs[n].clone(), key))
                    .collect();
            })?;
        }
        Ok(table)
    }

    fn union(&self, sides: [Table; 2], is_distinct: bool) -> Checked<Table> {
        if sides[0].fields.len() != sides[1].fields.len() {
            return Err(uneven());
        }
        let mut fields = sides[0].fields.clone();
        for (field, other) in fields.iter_mut().zip(&sides[1].fields) {
            field.oid = check::shared(&[field.oid, other.oid])?;
            if is_distinct || check::is_foreign(field.oid) {
                check::check_ordered(field.oid)?;
            }
        }
        let [first, second] = sides.map(|side| {
            self.local.charge(fields.len())?;
            let oids = Vec::from_iter(side.fields.iter().zip(&fields).map(|(from, to)| (from.oid, to.oid)));
            oids.iter().try_for_each(|&(from, to)| self.local.check_zone(from, to))?;
            if oids.iter().all(|(from, to)| from == to) {
                return Ok(side.relation);
            }
            self.local.over(&side, |plan| {
                let changed = plan.outputs.iter_mut().zip(oids).filter(|(_, (from, to))| from != to);
                changed.for_each(|(output, (_, to))| *output = self.converted(output.take(), to));
            })
        });
        let (first, mut others) = match first? {
            Relation::Set(first, others) => (first, others),
            first => (first.into(), Vec::new()),
        };
        others.push((host::SetOperator { kind: host::SetKind::Union, keeps_copies: !is_distinct }, second?));
        Ok(Table::new(fields, Relation::Set(first, others)))
    }

    /// VALUES.
    fn listed(&self, body: &SetExpr, values: &Values) -> Checked<Table> {
        if !self.is_sketch {
            let rows = values.rows.iter().map(|row| self.formulas(&row.content)).collect::<Checked<_>>()?;
            return Ok(Table::new(self.shape(body)?.0, Relation::Values(rows)));
        }
        let width = values.rows.first().map_or(0, |row| row.content.len());
        if width == 0 || values.rows.iter().any(|row| row.content.len() != width) {
            return Err(uneven());
        }
        let uses = &Uses::default();
        let scope = Scope { sources: &[], uses, outer: Some(self), ..*self };
        let fields = (0..width).map(|n| {
            let oid = scope.check_alike(values.rows.iter().map(|row| &row.content[n]))?;
            Ok(Field { name: format!("column{}", n + 1), oid })
        });
        let fields = fields.collect::<Checked<Vec<_>>>()?;
        if uses.aggregates.get() + uses.sets.get() > 0 {
            return Err(check::misplaced("an aggregate, or a function that gives rows,"));
        }
        Ok(self.sketched(body, fields, false))
    }

    fn sketched(&self, body: &SetExpr, fields: Vec<Field>, is_totalled: bool) -> Table {
        self.local.shapes.borrow_mut().insert(body, (fields.clone(), is_totalled));
        Table::empty(fields)
    }

    fn shape(&self, body: &SetExpr) -> Checked<(Vec<Field>, bool)> {
        let shape = self.local.shapes.borrow().get(&ptr::from_ref(body)).cloned();
        shape.ok_or_else(|| Problem::unsupported("this subquery"))
    }

    /// Gives `fields` their types, and returns whether the query has an aggregate.
    fn check_select(
        &self,
        select: &Select,
        fields: &mut [Field],
        outputs: &[Cow<Expr>],
        keys: &[&Expr],
        order: &[OrderByExpr],
    ) -> Checked<bool> {
        let uses = &Uses::default();
        let scope = Scope { uses, ..*self };
        select.selection.iter().try_for_each(|filter| scope.expect(filter, scope.check_plain(filter)?, types::BOOL))?;
        for key in keys {
            // pgcli groups by this function's rows. The interpreter lacks it, so it never has to make those groups.
            let is_split = matches!(key, Expr::Function(call) if qualified(&call.name).1 == "regexp_split_to_table");
            check::check_ordered(if is_split { scope.check(key)? } else { scope.check_plain(key)? })?;
        }
        if uses.aggregates.get() > 0 {
            return Err(check::misplaced("an aggregate"));
        }
        let grouped = Vec::from_iter(keys.iter().filter_map(|key| self.own_column(key)));

        let uses = &Uses { keys, ..Uses::default() };
        let scope = Scope { uses, ..*self };
        let is_distinct = select.distinct == Some(Distinct::Distinct);
        for (field, output) in fields.iter_mut().zip(outputs) {
            field.oid = match numbering(output) {
                // Rows are numbered before HAVING has dropped any.
                Some(window) if select.having.is_none() => {
                    window.order_by.iter().try_for_each(check_direction)?;
                    let mut keys = window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.expr));
                    keys.try_for_each(|key| check::check_ordered(scope.check_plain(key)?)).and(Ok(types::INT8))?
                }
                _ => scope.check(output)?,
            };
            if is_distinct {
                check::check_ordered(field.oid)?;
            }
            // A UNION may still give quoted text another type, unless it has been compared as text.
            if field.oid == types::UNKNOWN && (is_distinct || !keys.is_empty()) {
                field.oid = types::TEXT;
            }
        }
        let sets = uses.sets.get();
        select.having.iter().try_for_each(|having| scope.expect(having, scope.check(having)?, types::BOOL))?;
        for OrderByExpr { expr, .. } in order {
            let is_output = |output: &Cow<Expr>| {
                **output == *expr || self.own_column(output).is_some_and(|column| Some(column) == self.own_column(expr))
            };
            check::check_ordered(match place(expr, fields)? {
                Some(n) => fields[n].oid,
                None if is_distinct && !outputs.iter().any(is_output) => {
                    return Err(Problem::new("42P10", "with DISTINCT, rows are ordered by what is selected"));
                }
                None => scope.check(expr)?,
            })?;
        }
        if uses.sets.get() > sets {
            return Err(check::misplaced("a function that gives rows"));
        }
        let is_totalled = select.having.is_some() || uses.aggregates.get() > 0;
        // PostgreSQL lets a catalogue's key stand for all its columns. A view has no key, and no `tableoid`.
        let is_keyed = |&(source, place): &(usize, usize)| {
            let Table { fields, lacking, .. } = &*self.sources[source].table;
            fields.get(place).is_some_and(|field| field.name == "oid")
                && lacking.iter().any(|field| field.name == "tableoid")
        };
        let is_loose =
            |column: &(usize, usize)| !grouped.iter().any(|key| key == column || (key.0 == column.0 && is_keyed(key)));
        if (is_totalled || !keys.is_empty()) && uses.columns.borrow().iter().any(is_loose) {
            return Err(Problem::new("42803", "a column must be in GROUP BY, or inside an aggregate"));
        }
        Ok(is_totalled)
    }

    /// The source and the place of the column that `expr` is, if it is one of this SELECT's own.
    fn own_column(&self, expr: &Expr) -> Option<(usize, usize)> {
        let written = match expr {
            Expr::Identifier(ident) => std::slice::from_ref(ident),
            Expr::CompoundIdentifier(parts) => parts,
            Expr::Nested(inner) => return self.own_column(inner),
            _ => return None,
        };
        Scope { outer: None, ..*self }.column(written).ok().map(|column| column.place)
    }

    fn select(&self, body: &SetExpr, select: &Select, order: &[OrderByExpr]) -> Checked<Table> {
        let sources = self.sources_of(&select.from)?;
        let scope = Scope { sources: &sources, calls: None, outer: Some(self), ..*self };
        let (mut fields, outputs) = scope.outputs(&select.projection)?;
        let keys = match &select.group_by {
            GroupByExpr::Expressions(keys, modifiers) if modifiers.is_empty() && is_plain(select) => keys,
            _ => return Err(Problem::unsupported("INTO, DISTINCT ON, WINDOW or the like")),
        };
        // Unlike in ORDER BY, a name means a column of the tables before it means one of the select list.
        let keys = keys.iter().map(|key| match scope.own_column(key) {
            Some(_) => Ok(key),
            None => Ok(place(key, &fields)?.map_or(key, |n| &*outputs[n])),
        });
        let keys = keys.collect::<Checked<Vec<_>>>()?;
        if self.is_sketch {
            let is_totalled = scope.check_select(select, &mut fields, &outputs, &keys, order)?;
            return Ok(self.sketched(body, fields, is_totalled));
        }
        let (fields, is_totalled) = self.shape(body)?;
        let condition = |scope: &Scope, written: &Option<Expr>| {
            written.as_ref().map_or(Ok(Formula::TRUE), |expr| scope.condition(expr))
        };
        let (from, keys, calls) = (scope.joined()?, scope.formulas(keys)?, Calls::default());
        let distinct = select.distinct == Some(Distinct::Distinct);
        let mut plan = Plan { filter: condition(&scope, &select.selection)?, distinct, ..Plan::EMPTY };
        let scope = Scope { calls: Some(&calls), ..scope };
        for output in &outputs {
            plan.outputs.push(match numbering(output) {
                Some(window) => {
                    host::row_number(scope.formulas(&window.partition_by)?, scope.sort_keys(&window.order_by)?)
                }
                None => scope.formula(output)?,
            });
        }
        for key in order {
            let by = match place(&key.expr, &fields)? {
                Some(n) => self.local.charge(plan.outputs[n].size()).map(|()| plan.outputs[n].clone()),
                None => scope.formula(&key.expr),
            };
            plan.order.push(lowering::sort_key(by?, key));
        }
        let having = condition(&scope, &select.having)?;
        let groups = (is_totalled || !keys.is_empty()).then_some((keys, having));
        Ok(Table::new(fields, self.local.select(from, plan, groups, calls)?))
    }

    /// The fields have no types yet.
    fn outputs<'q>(&self, items: &'q [SelectItem]) -> Checked<(Vec<Field>, Vec<Cow<'q, Expr>>)> {
        let mut outputs = Vec::new();
        let all_of = |table: Option<String>| {
            let sources =
                self.sources.iter().filter(move |source| table.as_ref().is_none_or(|table| *table == source.name));
            sources.flat_map(|source| {
                let column = |name| {
                    Expr::CompoundIdentifier([&source.name, name].map(|part| Ident::with_quote('"', part)).into())
                };
                source.table.fields.iter().map(move |field| (field.name.clone(), Cow::Owned(column(&field.name))))
            })
        };
        let is_bare = |options: &WildcardAdditionalOptions| options.to_string().is_empty();
        for item in items {
            match item {
                SelectItem::UnnamedExpr(expr) => outputs.push((heading(expr), Cow::Borrowed(expr))),
                SelectItem::ExprWithAlias { expr, alias } if alias.quote_style != Some('\'') => {
                    outputs.push((name(alias), Cow::Borrowed(expr)));
                }
                // PostgreSQL would put the column of a USING first, and only once.
                SelectItem::Wildcard(options)
                    if is_bare(options)
                        && !self.sources.is_empty()
                        && self.sources.iter().all(|source| source.merged.is_none()) =>
                {
                    outputs.extend(all_of(None).take(FIELDS_MAX + 1));
                }
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), options)
                    if is_bare(options) && self.sources.iter().any(|source| source.name == qualified(table).1) =>
                {
                    outputs.extend(all_of(Some(qualified(table).1)))
                }
                _ => return Err(Problem::unsupported(item)),
            }
            if outputs.len() > FIELDS_MAX {
                return Err(types::too_many_fields());
            }
        }
        self.local.charge(4 * outputs.len())?;
        Ok(outputs.into_iter().map(|(name, expr)| (Field { name, oid: check::FOREIGN }, expr)).unzip())
    }
}

/// PostgreSQL lets the recursive part of a query read its table once, but not in a subquery or on the right of a LEFT JOIN.
fn reads_once(body: &SetExpr, table: &str) -> bool {
    let SetExpr::Select(select) = body else { return false };
    let mut inner = select.from.iter().flat_map(|from| {
        let joined = from
            .joins
            .iter()
            .filter(|join| matches!(join.join_operator, JoinOperator::Join(_) | JoinOperator::Inner(_)));
        joined.map(|join| &join.relation).chain([&from.relation])
    });
    let text = select.to_string().to_lowercase();
    let words = text.split(|letter: char| !letter.is_alphanumeric() && !"_.".contains(letter));
    words.filter(|word| *word == table).count() == 1
        && inner
            .any(|factor| matches!(factor, TableFactor::Table { name, .. } if qualified(name) == (None, table.into())))
}

/// The output that `expr` means, if it is a number or a name from the select list.
fn place(expr: &Expr, fields: &[Field]) -> Checked<Option<usize>> {
    match expr {
        Expr::Nested(inner) => place(inner, fields),
        Expr::Identifier(ident) => {
            let mut found = fields.iter().enumerate().filter(|(_, field)| field.name == name(ident)).map(|(n, _)| n);
            match (found.next(), found.next()) {
                (only, None) => Ok(only),
                _ => Err(Problem::new("42702", format!("`{}` is ambiguous", ident.value))),
            }
        }
        _ if check::signed_number(expr).is_some() || matches!(expr, Expr::Value(_)) => {
            let n = check::signed_number(expr).and_then(|n| usize::try_from(n).ok()?.checked_sub(1));
            let wrong = || Problem::new("42P10", "a constant here must be the number of a selected column");
            n.filter(|&n| n < fields.len()).map(Some).ok_or_else(wrong)
        }
        _ => Ok(None),
    }
}

/// The window of `row_number() OVER (...)`.
fn numbering(output: &Expr) -> Option<&WindowSpec> {
    let Expr::Function(call) = output else { return None };
    let Some(WindowType::WindowSpec(window)) = &call.over else { return None };
    let is_plain = window.window_name.is_none() && call.filter.is_none() && functions::arguments(call).is_empty();
    (is_plain && qualified(&call.name).1 == "row_number").then_some(window)
}

/// Whether it has none of the clauses that the interpreter would pass over, most of which are other databases'.
fn is_plain(select: &Select) -> bool {
    !matches!(select.distinct, Some(Distinct::On(_)))
        && select.into.is_none()
        && select.top.is_none()
        && select.exclude.is_none()
        && select.prewhere.is_none()
        && select.qualify.is_none()
        && select.lateral_views.is_empty()
        && select.connect_by.is_empty()
        && select.cluster_by.is_empty()
        && select.distribute_by.is_empty()
        && select.sort_by.is_empty()
        && select.named_window.is_empty()
}

pub fn check_direction(key: &OrderByExpr) -> Checked<()> {
    if matches!(key.options.sort, Some(OrderBySort::Using(_))) { Err(Problem::unsupported(key)) } else { Ok(()) }
}

fn uneven() -> Problem {
    Problem::new("42601", "every row must have as many columns as the first")
}

fn heading(expr: &Expr) -> String {
    inner_name(expr).unwrap_or_else(|| match expr {
        Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. }) => type_heading(data_type),
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } | Expr::CompoundFieldAccess { root: inner, .. } => {
            heading(inner)
        }
        Expr::Case { .. } => "case".into(),
        _ => UNNAMED.into(),
    })
}

/// The name of a column or a function shows through casts, and through the ELSE of a CASE.
fn inner_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(ident) => Some(name(ident)),
        Expr::CompoundIdentifier(parts) => parts.last().map(name),
        Expr::CompoundFieldAccess { root, access_chain } => {
            let last = access_chain
                .iter()
                .rev()
                .find_map(|access| if let AccessExpr::Dot(field) = access { Some(field) } else { None });
            inner_name(last.unwrap_or(root))
        }
        Expr::Array(_) => Some("array".into()),
        Expr::Exists { negated: false, .. } => Some("exists".into()),
        Expr::Trim { .. } => Some("btrim".into()),
        Expr::Subquery(query) => first_heading(&query.body),
        Expr::Function(call) => Some(qualified(&call.name).1),
        Expr::Nested(inner)
        | Expr::Cast { expr: inner, .. }
        | Expr::Collate { expr: inner, .. }
        | Expr::Case { else_result: Some(inner), .. } => inner_name(inner),
        _ => None,
    }
}

fn first_heading(body: &SetExpr) -> Option<String> {
    match body {
        SetExpr::Select(select) => match select.projection.first()? {
            SelectItem::UnnamedExpr(expr) => Some(heading(expr)),
            SelectItem::ExprWithAlias { alias, .. } => Some(name(alias)),
            _ => None,
        },
        SetExpr::Query(query) => first_heading(&query.body),
        SetExpr::SetOperation { left, .. } => first_heading(left),
        _ => Some("column1".into()),
    }
}

fn type_heading(kind: &DataType) -> String {
    match (kind, types::named(kind.to_string().trim_end_matches("[]")).and_then(types::find)) {
        (_, Some(known)) => known.name.into(),
        (DataType::Custom(name, _), None) => qualified(name).1,
        _ => UNNAMED.into(),
    }
}
