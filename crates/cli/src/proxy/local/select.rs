//! The rest of a query: its list, groups, order, limit and unions.

use super::{
    Scope, functions, join, name, qualified,
    value::{Table, Value},
};
use crate::proxy::{
    problem::{Checked, Problem},
    types::{self, Field},
};
use sqlparser::ast::{
    AccessExpr, DataType, Distinct, Expr, GroupByExpr, Ident, LimitClause, OrderByExpr, OrderByKind, OrderBySort,
    Query, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, SetOperator, SetQuantifier, TypedString,
    WindowType,
};
use std::{
    borrow::Cow,
    cell::Cell,
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

/// PostgreSQL's limit.
const FIELDS_MAX: usize = 1664;

const UNNAMED: &str = "?column?";

type Rows = Vec<Vec<Option<usize>>>;

impl Scope<'_> {
    pub fn query(&self, query: &Query) -> Checked<Table> {
        let mut named = self.named.to_vec();
        for each in query.with.iter().flat_map(|with| &with.cte_tables) {
            let table = Rc::new(Scope { named: &named, ..*self }.query(&each.query)?);
            named.push((name(&each.alias.name), join::renamed(table, &each.alias)));
        }
        let order = match query.order_by.as_ref().map(|order| &order.kind) {
            Some(OrderByKind::Expressions(order)) => &order[..],
            _ => &[],
        };
        let mut table = Scope { named: &named, ..*self }.body(&query.body, order)?;
        let (limit, offset) = match (&query.limit_clause, &query.fetch) {
            (None, None) => (None, None),
            (Some(LimitClause::LimitOffset { limit, offset, .. }), None) => {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            _ => return Err(Problem::unsupported("FETCH FIRST").hint("use LIMIT")),
        };
        let count = |expr: Option<&Expr>| -> Checked<Option<usize>> {
            Ok(expr
                .filter(|_| !self.is_sketch)
                .map(|expr| self.value(expr)?.int())
                .transpose()?
                .flatten()
                .map(|n| n.max(0) as usize))
        };
        table.rows = table
            .rows
            .into_iter()
            .skip(count(offset)?.unwrap_or(0))
            .take(count(limit)?.unwrap_or(usize::MAX))
            .collect();
        Ok(table)
    }

    fn body(&self, body: &SetExpr, order: &[OrderByExpr]) -> Checked<Table> {
        let mut table = match body {
            SetExpr::Select(select) => return self.select(select, order),
            SetExpr::Query(query) => self.query(query)?,
            SetExpr::SetOperation { left, op: SetOperator::Union, set_quantifier, right } => {
                let (mut left, right) = (self.body(left, &[])?, self.body(right, &[])?);
                left.rows.extend(right.rows);
                if *set_quantifier != SetQuantifier::All {
                    left.rows = BTreeSet::from_iter(left.rows).into_iter().collect();
                }
                left
            }
            SetExpr::Values(values) => {
                let first = values.rows.iter().take(1).flat_map(|row| &row.content).zip(1..);
                let fields =
                    first.map(|(expr, n)| Field { name: format!("column{n}"), oid: self.type_of(expr) }).collect();
                let rows = values.rows.iter().filter(|_| !self.is_sketch).map(|row| self.values(&row.content));
                Table { fields, rows: rows.collect::<Checked<_>>()?, is_vacant: false }
            }
            // Such as INSERT. Whatever is wrong with it is for `troth_sql` to say.
            _ => return Err(Problem::new(super::tables::NOT_OURS, "the proxy does not support this kind of query")),
        };
        if table.rows.iter().any(|row| row.len() != table.fields.len()) {
            return Err(Problem::new("42601", "every row must have as many columns as the first"));
        }
        let places = order
            .iter()
            .map(|key| place(&key.expr, &table.fields).ok_or_else(|| Problem::unsupported(format!("ORDER BY {key}"))));
        let places = places.collect::<Checked<Vec<_>>>()?;
        let keyed = table.rows.into_iter().map(|row| (places.iter().map(|&n| row[n].clone()).collect(), row));
        table.rows = sorted(keyed.collect(), order);
        Ok(table)
    }

    fn select(&self, select: &Select, order: &[OrderByExpr]) -> Checked<Table> {
        let sources = self.sources_of(&select.from)?;
        let scope = Scope { sources: &sources, row: &[], group: None, expansion: None, outer: Some(self), ..*self };
        let (fields, outputs) = scope.outputs(&select.projection)?;
        if select.into.is_some() || matches!(select.distinct, Some(Distinct::On(_))) {
            return Err(Problem::unsupported("INTO or DISTINCT ON"));
        } else if self.is_sketch {
            return Ok(Table { fields, ..Table::default() });
        }
        let resolve = |expr| place(expr, &fields).map_or(expr, |n| &*outputs[n]);
        let GroupByExpr::Expressions(keys, _) = &select.group_by else {
            return Err(Problem::unsupported(&select.group_by));
        };
        let is_totalled = select.having.is_some() || outputs.iter().any(|output| functions::has_aggregate(output));
        let groups = scope.groups(
            scope.join(select.selection.as_ref())?,
            &Vec::from_iter(keys.iter().map(resolve)),
            is_totalled,
        )?;
        let numbers = outputs.iter().map(|output| scope.row_numbers(output, &groups)).collect::<Checked<Vec<_>>>()?;

        let (mut rows, mut seen, blank) = (Vec::new(), BTreeSet::new(), vec![None; sources.len()]);
        for (n, group) in groups.iter().enumerate() {
            let scope = Scope {
                row: group.first().unwrap_or(&blank),
                group: Some(&group[..]).filter(|_| is_totalled || !keys.is_empty()),
                ..scope
            };
            if !select.having.as_ref().map_or(Ok(true), |having| scope.holds(having))? {
                continue;
            }
            let items = Cell::new(None);
            for item in 0.. {
                let scope = Scope { expansion: Some((item, &items)), ..scope };
                let row = outputs.iter().zip(&numbers).map(|(output, numbers)| match numbers {
                    Some(numbers) => Ok(numbers[n].into()),
                    None => scope.value(output),
                });
                let row: Vec<Value> = row.collect::<Checked<_>>()?;
                if item >= items.get().unwrap_or(1) {
                    break;
                }
                if select.distinct != Some(Distinct::Distinct) || seen.insert(row.clone()) {
                    let keys = order.iter().map(|key| {
                        place(&key.expr, &fields).map_or_else(|| scope.value(&key.expr), |n| Ok(row[n].clone()))
                    });
                    rows.push((keys.collect::<Checked<_>>()?, row));
                }
                if item + 1 == items.get().unwrap_or(1) {
                    break;
                }
            }
        }
        Ok(Table { rows: sorted(rows, order), fields, is_vacant: false })
    }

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
        for item in items {
            match item {
                SelectItem::UnnamedExpr(expr) => outputs.push((heading(expr), Cow::Borrowed(expr))),
                SelectItem::ExprWithAlias { expr, alias } => outputs.push((name(alias), Cow::Borrowed(expr))),
                SelectItem::Wildcard(_) => outputs.extend(all_of(None)),
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
                    outputs.extend(all_of(Some(qualified(table).1)))
                }
                _ => return Err(Problem::unsupported(item)),
            }
            if outputs.len() > FIELDS_MAX {
                return Err(Problem::new("54011", format!("a query gives at most {FIELDS_MAX} columns")));
            }
        }
        self.local.charge(outputs.len())?;
        Ok(outputs.into_iter().map(|(name, expr)| (Field { name, oid: self.type_of(&expr) }, expr)).unzip())
    }

    /// Without keys or totals, each row is a group by itself.
    fn groups(&self, rows: Rows, keys: &[&Expr], is_totalled: bool) -> Checked<Vec<Rows>> {
        if keys.is_empty() {
            return Ok(if is_totalled { vec![rows] } else { rows.into_iter().map(|row| vec![row]).collect() });
        }
        let mut groups = BTreeMap::<_, Rows>::new();
        for row in rows {
            groups.entry(Scope { row: &row, ..*self }.values(keys.iter().copied())?).or_default().push(row);
        }
        Ok(groups.into_values().collect())
    }

    /// One for each group, if the output is `row_number() OVER (...)`.
    fn row_numbers(&self, output: &Expr, groups: &[Rows]) -> Checked<Option<Vec<usize>>> {
        let Expr::Function(call) = output else { return Ok(None) };
        let (Some(WindowType::WindowSpec(window)), "row_number") = (&call.over, &*qualified(&call.name).1) else {
            return Ok(None);
        };
        let (mut keyed, mut counts, mut numbers) = (Vec::new(), BTreeMap::new(), vec![1; groups.len()]);
        for (n, row) in groups.iter().filter_map(|group| group.first()).enumerate() {
            let scope = Scope { row, ..*self };
            keyed.push((
                scope.values(window.order_by.iter().map(|key| &key.expr))?,
                (n, scope.values(&window.partition_by)?),
            ));
        }
        for (n, partition) in sorted(keyed, &window.order_by) {
            numbers[n] = *counts.entry(partition).and_modify(|count| *count += 1).or_insert(1);
        }
        Ok(Some(numbers))
    }
}

/// Each comes with the values of its keys.
pub fn sorted<T>(mut keyed: Vec<(Vec<Value>, T)>, order: &[OrderByExpr]) -> Vec<T> {
    let compare = |(a, b): (&Value, &Value), key: &OrderByExpr| {
        let is_descending = key.options.sort == Some(OrderBySort::Desc);
        let has_null = *a == Value::Null || *b == Value::Null;
        if key.options.nulls_first.filter(|_| has_null).unwrap_or(is_descending) { b.cmp(a) } else { a.cmp(b) }
    };
    keyed.sort_by(|(a, _), (b, _)| {
        a.iter().zip(b).zip(order).map(|(pair, key)| compare(pair, key)).fold(Ordering::Equal, Ordering::then)
    });
    keyed.into_iter().map(|(_, item)| item).collect()
}

/// The output that `expr` means, if it is a number or a name from the select list.
fn place(expr: &Expr, fields: &[Field]) -> Option<usize> {
    match expr {
        Expr::Value(number) => number.to_string().parse::<usize>().ok()?.checked_sub(1).filter(|&n| n < fields.len()),
        Expr::Identifier(ident) => fields.iter().position(|field| field.name == name(ident)),
        _ => None,
    }
}

fn heading(expr: &Expr) -> String {
    inner_name(expr).unwrap_or_else(|| match expr {
        Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. }) => type_heading(data_type),
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => heading(inner),
        Expr::Case { .. } => "case".into(),
        _ => UNNAMED.into(),
    })
}

/// The name of a column or a function shows through casts, and through the ELSE of a CASE.
fn inner_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(ident) => Some(name(ident)),
        Expr::CompoundIdentifier(parts) => parts.last().map(name),
        Expr::CompoundFieldAccess { access_chain, .. } if let Some(AccessExpr::Dot(last)) = access_chain.last() => {
            inner_name(last)
        }
        Expr::Function(call) => Some(qualified(&call.name).1),
        Expr::Nested(inner)
        | Expr::Cast { expr: inner, .. }
        | Expr::Collate { expr: inner, .. }
        | Expr::Case { else_result: Some(inner), .. } => inner_name(inner),
        _ => None,
    }
}

fn type_heading(kind: &DataType) -> String {
    match (kind, types::named(&kind.to_string()).and_then(types::find)) {
        (_, Some(known)) => known.name.into(),
        (DataType::Custom(name, _), None) => qualified(name).1,
        _ => UNNAMED.into(),
    }
}
