//! INSERT, UPDATE and DELETE.

use std::sync::Arc;

use winnow::Parser;
use winnow::combinator::{alt, opt, peek, preceded};
use winnow::token::any;

use super::expression::value;
use super::query::{CONTINUATIONS, common_tables, filter, is_at_subquery, item, query, subquery};
use super::token::Token;
use super::{
    Input, Parsed, Stop, bracketed, column_name, column_names, eat, from, is_at, list, name, need, next, since, symbol,
    table_name,
};
use crate::error::Span;
use crate::syntax::{
    Assigned, Batch, CommonTable, ConflictTarget, Delete, Insert, Item, Join, JoinKind, Name, On, OnConflict, Origin,
    Select, Source, Statement, Target, Update,
};

pub fn write(input: &mut Input) -> Parsed<Statement> {
    let with = opt(preceded("with", common_tables)).parse_next(input)?.unwrap_or_default();
    if eat(input, "insert") {
        insert(input, with).map(Statement::Insert)
    } else if eat(input, "update") {
        let mut target = target(input, with)?;
        let set = assignments(input)?;
        choose_rows(input, "from", &mut target)?;
        Ok(Statement::Update(Update { target, set, returning: returning(input)? }))
    } else if eat(input, "delete") {
        symbol("FROM").parse_next(input)?;
        let mut target = target(input, with)?;
        choose_rows(input, "using", &mut target)?;
        Ok(Statement::Delete(Delete { target, returning: returning(input)? }))
    } else {
        Err(Stop::Miss)
    }
}

pub fn batch(input: &mut Input) -> Parsed<Statement> {
    let size = preceded("batch", opt(any.verify_map(|token: &Token| token.text.parse().ok().filter(|size| *size > 0))));
    let after = preceded("after", |input: &mut Input| {
        let start = next(input).span;
        need(bracketed(list(value)), "a primary key, in brackets").parse_next(input).map(|_| since(start, input))
    });
    let (size, after) = (size, opt(after)).parse_next(input)?;
    let (start, tokens) = (next(input).span, input.input);
    let write = need(preceded(peek(alt(("update", "delete"))), write), "UPDATE or DELETE").parse_next(input)?;
    let whole = since(start, input);
    let mut depth = 0;
    let place = tokens.iter().take_while(|token| token.span.end <= whole.end).position(|token| {
        depth += i32::from(*token == "(") - i32::from(*token == ")");
        depth == 0 && *token == "where"
    });
    let head = Span { end: place.map_or(whole.end, |place| tokens[place - 1].span.end), ..whole };
    let filter = place.map(|place| Span { start: tokens[place + 1].span.start, ..whole });
    Ok(Statement::Batch(Batch { size, after, write, head, filter }.into()))
}

fn insert(input: &mut Input, with: Vec<CommonTable>) -> Parsed<Insert> {
    let table = preceded(symbol("INTO"), table_name).parse_next(input)?;
    let alias = opt(preceded("as", need(name, "a name"))).parse_next(input)?;
    let columns = if is_at_subquery(input, 0) { None } else { opt(column_names).parse_next(input)? };
    let rows = if columns.is_none() && eat(input, "default") {
        symbol("VALUES").parse_next(input).map(|()| vec![(Vec::new(), table.span)])?
    } else {
        opt(values).parse_next(input)?.unwrap_or_default()
    };
    let query = rows.is_empty().then(|| need(query, "VALUES or SELECT").map(Box::new).parse_next(input)).transpose()?;
    let on_conflict = opt(on_conflict).parse_next(input)?;
    Ok(Insert { with, table, alias, columns, rows, query, on_conflict, returning: returning(input)? })
}

/// It misses if the rows are only the start of a query.
fn values(input: &mut Input) -> Parsed<Vec<(Vec<Assigned>, Span)>> {
    let row = |input: &mut Input| {
        let start = next(input).span;
        let values = need(bracketed(list(assigned)), "a row's values, in brackets").parse_next(input)?;
        Ok((values, since(start, input)))
    };
    let rows = preceded("values", list(row)).parse_next(input)?;
    if is_at(input, &CONTINUATIONS[..7]) { Err(Stop::Miss) } else { Ok(rows) }
}

fn on_conflict(input: &mut Input) -> Parsed<OnConflict> {
    let start = next(input).span;
    let constraint = preceded(("on", symbol("CONSTRAINT")), need(name, "a constraint's name"));
    let target = alt((column_names.map(ConflictTarget::Columns), constraint.map(ConflictTarget::Constraint)));
    let target = preceded(("on", symbol("CONFLICT")), opt(target)).parse_next(input)?;
    let span = since(start, input);
    symbol("DO").parse_next(input)?;
    if eat(input, "nothing") {
        return Ok(OnConflict { target: target.unwrap_or(ConflictTarget::Any), set: Vec::new(), filter: None, span });
    }
    let set = preceded(need("update", "NOTHING or UPDATE"), assignments).parse_next(input)?;
    let target =
        target.ok_or_else(|| span.mistake("DO UPDATE needs to know the key", "write ON CONFLICT (columns)"))?;
    Ok(OnConflict { target, set, filter: filter(input)?, span })
}

fn returning(input: &mut Input) -> Parsed<Vec<Item>> {
    Ok(opt(preceded("returning", need(list(item), "what to return"))).parse_next(input)?.unwrap_or_default())
}

/// No table inherits from another, so `ONLY` changes nothing.
fn target(input: &mut Input, with: Vec<CommonTable>) -> Parsed<Target> {
    eat(input, "only");
    let table = table_name(input)?;
    let alias = if *next(input) == "set" { None } else { from::alias(input)? };
    let called = alias.clone().unwrap_or_else(|| table.clone());
    // A query of WITH never hides the table that is written.
    let origin = Origin::Table { name: table.clone(), is_qualified: true };
    let from = Some(Source { origin, alias, columns: Vec::new(), time: None, span: table.span });
    let rows = Select { with, from, span: table.span, ..Select::default() }.into();
    Ok(Target { table, called, rows })
}

/// The other tables, which follow `keyword`, and the WHERE.
fn choose_rows(input: &mut Input, keyword: &str, Target { rows, .. }: &mut Target) -> Parsed<()> {
    if eat(input, keyword) {
        rows.joins.push(Join { kind: JoinKind::Comma, source: from::source(input)?, on: On::Always });
        rows.joins.extend(from::joins(input)?);
    }
    check_last_alias(input, rows)?;
    rows.filter = filter(input)?;
    Ok(())
}

/// A write that is cut off within its WHERE or USING would otherwise take that for an alias, and change every row.
fn check_last_alias(input: &Input, rows: &Select) -> Parsed<()> {
    let source = rows.joins.last().map(|join| &join.source).or(rows.from.as_ref());
    let mut previous = input.input.previous_tokens();
    let (Some(word), Some(before)) = (previous.next(), previous.next()) else { return Ok(()) };
    let text = word.text.to_ascii_lowercase();
    if source.and_then(|source| source.alias.as_ref()).is_some_and(|alias| alias.span == word.span)
        && *before != "as"
        && !is_at(input, &["where", "returning"])
        && (text.starts_with('w') || "using".starts_with(&text))
    {
        return Err(word.span.mistake("this alias looks like a keyword that was cut off", "write AS before it").into());
    }
    Ok(())
}

fn assignments(input: &mut Input) -> Parsed<Vec<(Name, Assigned)>> {
    let of_one = (column_name, preceded(symbol("="), assigned)).map(|assignment| vec![assignment]);
    let lists = preceded(symbol("SET"), list(alt((row_assignment, of_one)))).parse_next(input)?;
    Ok(lists.into_iter().flatten().collect())
}

/// `(a, b) = (1, 2)`, `(a, b) = ROW (1, 2)` or `(a, b) = (SELECT ...)`.
fn row_assignment(input: &mut Input) -> Parsed<Vec<(Name, Assigned)>> {
    let (names, ()) = (column_names, symbol("=")).parse_next(input)?;
    let start = next(input).span;
    let width = names.len();
    let values = if is_at_subquery(input, 0) {
        let query = Arc::<Select>::from(subquery(input)?);
        Vec::from_iter((0..width).map(|place| Assigned::Selected { query: query.clone(), place, width }))
    } else if eat(input, "row") || width > 1 {
        need(bracketed(list(assigned)), "values in brackets").parse_next(input)?
    } else {
        return Err(start.mistake("one value in brackets is not a row", "write ROW before it").into());
    };
    if values.len() != width {
        let problem = format!("this row has {} values for {width} columns", values.len());
        return Err(since(start, input).mistake(problem, "give one value for each column").into());
    }
    Ok(names.into_iter().zip(values).collect())
}

fn assigned(input: &mut Input) -> Parsed<Assigned> {
    let span = next(input).span;
    if eat(input, "default") { Ok(Assigned::Default(span)) } else { value(input).map(Assigned::Value) }
}
