//! SELECT, with WITH, VALUES and set operations.

use winnow::Parser;
use winnow::combinator::{alt, opt, preceded, terminated};

use super::expression::{nested, sum, value};
use super::{
    Input, Parsed, Stop, bracketed, call, column_names, eat, from, is_at, keyword, label, list, name, need, next,
    since, symbol,
};
use crate::Dialect;
use crate::error::Span;
use crate::relation::{SetKind, SetOperator};
use crate::syntax::{CommonTable, Expr, Form, Item, Order, Origin, Select, Source};

/// What can follow a query in brackets, if that is a part of a larger query.
pub const CONTINUATIONS: [&str; 8] = ["union", "except", "intersect", "order", "limit", "offset", "fetch", ")"];
const WRITES: [&str; 3] = ["insert", "update", "delete"];

pub fn query(input: &mut Input) -> Parsed<Select> {
    let start = next(input).span;
    let mut select = if *next(input) == "select" { core(input)? } else { return unusual_query(input) };
    if is_at(input, &CONTINUATIONS[..3]) {
        select = set_operations(input, select)?;
    }
    order_and_page(input, &mut select)?;
    Ok(Select { span: since(start, input), ..select })
}

/// Whether a query in brackets starts after `skipped` tokens. In `((SELECT 1) + 2)` only the inner brackets hold one.
pub fn is_at_subquery(input: &Input, skipped: usize) -> bool {
    let tokens = &input.input[skipped..];
    let brackets = tokens.iter().take(troth_model::wire::NESTING_MAX).take_while(|token| **token == "(").count();
    let is_query = match &tokens[brackets..] {
        [word, after, ..] => *word == "select" || *word == "with" || (*word == "values" && *after == "("),
        _ => false,
    };
    let (mut depth, mut unclosed) = (brackets, brackets);
    for pair in tokens[brackets..].windows(2).take_while(|_| is_query) {
        if unclosed <= 1 {
            break;
        }
        depth = depth + usize::from(pair[0] == "(") - usize::from(pair[0] == ")");
        if depth < unclosed && !CONTINUATIONS.iter().any(|word| pair[1] == *word) {
            return false;
        }
        unclosed = unclosed.min(depth);
    }
    is_query && brackets > 0
}

/// A query in brackets. It counts as two levels of nesting, since it takes more of the stack than an operator does.
#[inline(never)]
pub fn subquery(input: &mut Input) -> Parsed<Box<Select>> {
    nested(input, |input| {
        nested(input, |input| {
            need(bracketed(need(query, "SELECT")), "a query in brackets").map(Box::new).parse_next(input)
        })
    })
}

#[inline(never)]
fn unusual_query(input: &mut Input) -> Parsed<Select> {
    let start = next(input).span;
    if !is_at(input, &["with", "values", "("]) {
        return Err(Stop::Miss);
    }
    let with = opt(preceded("with", common_tables)).parse_next(input)?.unwrap_or_default();
    if is_at(input, &WRITES) {
        return Err(Stop::Miss);
    }
    let first = term(input)?;
    let mut select = set_operations(input, first)?;
    // These may follow a query in brackets that has clauses of its own.
    let is_paged = select.limit.is_some() || select.offset.is_some();
    if (!with.is_empty() && !select.with.is_empty())
        || (is_paged && is_at(input, &CONTINUATIONS[3..7]))
        || (!select.order_by.is_empty() && *next(input) == "order")
    {
        let hint = "write SELECT * FROM (...) AS a around the inner query";
        return Err(start.mistake("the query in brackets has such a clause already", hint).into());
    }
    select.with.extend(with);
    order_and_page(input, &mut select)?;
    Ok(Select { span: since(start, input), ..select })
}

pub fn common_tables(input: &mut Input) -> Parsed<Vec<CommonTable>> {
    let may_recurse = eat(input, "recursive");
    list(|input: &mut Input| {
        let (name, columns, ()) = (need(name, "a name"), opt(column_names), symbol("AS")).parse_next(input)?;
        opt::<_, _, Stop, _>((opt("not"), "materialized")).parse_next(input)?;
        if let Some(word) = input.input.get(1).filter(|word| WRITES.iter().any(|write| *word == write)) {
            let hint = "run it as a statement of its own, in the same transaction";
            return Err(word.span.unsupported("a query of WITH cannot write", hint).into());
        }
        Ok(CommonTable { name, columns: columns.unwrap_or_default(), query: *subquery(input)?, may_recurse })
    })
    .parse_next(input)
}

/// One side of a set operation.
fn term(input: &mut Input) -> Parsed<Select> {
    let start = next(input).span;
    if eat(input, "values") {
        let rows = list(need(bracketed(list(value)), "a row's values, in brackets")).parse_next(input)?;
        return Ok(all_of(Origin::Values(rows), since(start, input)));
    }
    if *next(input) == "(" { Ok(*subquery(input)?) } else { core(input) }
}

/// INTERSECT binds more tightly than UNION and EXCEPT.
#[inline(never)]
fn set_operations(input: &mut Input, first: Select) -> Parsed<Select> {
    const TIGHT: &[(&str, SetKind)] = &[("intersect", SetKind::Intersect)];
    let first = chain(input, first, TIGHT, term)?;
    chain(input, first, &[("union", SetKind::Union), ("except", SetKind::Except)], |input| {
        let first = term(input)?;
        chain(input, first, TIGHT, term)
    })
}

fn chain(
    input: &mut Input,
    first: Select,
    kinds: &[(&str, SetKind)],
    side: fn(&mut Input) -> Parsed<Select>,
) -> Parsed<Select> {
    let (start, mut others) = (first.span, Vec::new());
    while let Some(&(_, kind)) = kinds.iter().find(|(word, _)| eat(input, word)) {
        let keeps_copies = !eat(input, "distinct") && eat(input, "all");
        others.push((SetOperator { kind, keeps_copies }, side(input)?));
    }
    Ok(if others.is_empty() { first } else { all_of(Origin::Set(first.into(), others), since(start, input)) })
}

fn all_of(origin: Origin, span: Span) -> Select {
    let from = Some(Source { origin, alias: None, columns: Vec::new(), time: None, span });
    Select { items: vec![Item::Star { table: None, span }], from, span, ..Select::default() }
}

/// From SELECT up to ORDER BY.
fn core(input: &mut Input) -> Parsed<Select> {
    let (start, mut select) = (next(input).span, Select::default());
    symbol("SELECT").parse_next(input)?;
    select.distinct = !eat(input, "all") && eat(input, "distinct");
    if select.distinct && eat(input, "on") {
        select.distinct_on = need(bracketed(list(value)), "a list in brackets").parse_next(input)?;
        select.distinct = false;
    }
    select.items = list(item).parse_next(input)?;
    if eat(input, "from") {
        (select.from, select.joins) = (Some(from::source(input)?), from::joins(input)?);
    }
    select.filter = filter(input)?;
    select.group_by = opt(preceded(("group", symbol("BY")), list(value))).parse_next(input)?.unwrap_or_default();
    select.having = opt(preceded("having", value)).parse_next(input)?;
    if eat(input, "window") {
        select.windows = call::named_windows(input)?;
    }
    Ok(Select { span: since(start, input), ..select })
}

fn order_and_page(input: &mut Input, select: &mut Select) -> Parsed<()> {
    if *next(input) == "order" {
        select.order_by = order_by(input)?;
    }
    // LIMIT and OFFSET may come in either order, and the locking clauses before or after them.
    if is_at_locking(input) {
        locking(input, select)?;
    }
    offset(input, select)?;
    if eat(input, "limit") {
        select.limit = if eat(input, "all") { None } else { Some(sum(input)?) };
    } else if eat(input, "fetch") {
        select.limit = Some(fetch(input)?);
    }
    offset(input, select)?;
    if is_at_locking(input) { locking(input, select) } else { Ok(()) }
}

pub fn is_at_locking(input: &Input) -> bool {
    *next(input) == "for"
        && input.state.dialect >= Dialect::V5
        && input.input.get(1).is_some_and(|word| *word != "system_time")
}

/// `FOR UPDATE` and its like change nothing. No row is ever locked, and a transaction aborts if a row that it has read changes.
#[inline(never)]
fn locking(input: &mut Input, select: &Select) -> Parsed<()> {
    let start = next(input).span;
    while eat(input, "for") {
        let strength = alt(((opt(("no", "key")), "update").void(), (opt("key"), "share").void()));
        need(strength, "UPDATE, SHARE or SYSTEM_TIME").parse_next(input)?;
        opt(preceded("of", need(list(name), "the names of tables"))).parse_next(input)?;
        opt::<_, _, Stop, _>(alt(("nowait".void(), ("skip", "locked").void()))).parse_next(input)?;
    }
    let is_set = matches!(select.from, Some(Source { origin: Origin::Set(..), .. }));
    if is_set || select.distinct || !select.distinct_on.is_empty() || !select.group_by.is_empty() {
        let problem = "the rows of DISTINCT, GROUP BY or a set operation cannot be locked";
        return Err(since(start, input).unsupported(problem, "drop this clause").into());
    }
    Ok(())
}

fn offset(input: &mut Input, select: &mut Select) -> Parsed<()> {
    if select.offset.is_none() && eat(input, "offset") {
        let count = select.offset.insert(sum(input)?);
        let _ =
            matches!(count.form, Form::Integer(_) | Form::Parameter(_)) && (eat(input, "rows") || eat(input, "row"));
    }
    Ok(())
}

/// `FIRST 5 ROWS ONLY`
#[inline(never)]
fn fetch(input: &mut Input) -> Parsed<Expr> {
    let span = need(alt(("first", "next")), "FIRST").parse_next(input)?[0].span;
    let count = if is_at(input, &["row", "rows"]) { Form::Integer(1) } else { super::expression::atom(input)? };
    need((alt(("row", "rows")), "only"), "ROWS ONLY").parse_next(input)?;
    Ok(Expr { form: count, span })
}

pub fn order_by(input: &mut Input) -> Parsed<Vec<Order>> {
    Ok(opt(preceded(("order", symbol("BY")), list(order))).parse_next(input)?.unwrap_or_default())
}

pub fn item(input: &mut Input) -> Parsed<Item> {
    let start = next(input).span;
    if let Some(table) = opt(terminated(opt(terminated(name, ".")), "*")).parse_next(input)? {
        return Ok(Item::Star { table, span: since(start, input) });
    }
    let value = value(input)?;
    // After an operator, PostgreSQL takes these words for more of the expression, as in AT TIME ZONE.
    let may_continue = !matches!(value.form, Form::Column { .. } | Form::Call(_) | Form::Cast(..));
    if keyword::needs_as(next(input))
        || (may_continue && ["at", "escape", "operator"].iter().any(|word| next(input) == word))
    {
        return Err(next(input).span.mistake("this word cannot be an alias by itself", "write AS before it").into());
    }
    let alias = opt(alt((preceded("as", need(label, "a name")), name))).parse_next(input)?;
    Ok(Item::Value { value, alias: from::checked_alias(input, alias)? })
}

pub fn filter(input: &mut Input) -> Parsed<Option<Expr>> {
    opt(preceded("where", value)).parse_next(input)
}

pub fn order(input: &mut Input) -> Parsed<Order> {
    let by = value(input)?;
    let descending = !eat(input, "asc") && eat(input, "desc");
    let place = need(alt(("first".value(true), "last".value(false))), "FIRST or LAST");
    Ok(Order { by, descending, nulls_first: opt(preceded("nulls", place)).parse_next(input)? })
}
