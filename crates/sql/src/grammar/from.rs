//! The FROM clause.

use winnow::Parser;
use winnow::combinator::{alt, opt, preceded};

use super::boundary::ends_in_keyword;
use super::expression::{nested, sum, value};
use super::query::{is_at_locking, is_at_subquery, subquery};
use super::{
    Input, Parsed, Stop, bracketed, column_names, eat, is_at, list, name, need, next, since, symbol, table_name,
};
use crate::Dialect;
use crate::syntax::{Join, JoinKind, Name, On, Origin, Source, SystemTime};

const KINDS: [(&str, JoinKind); 4] =
    [("inner", JoinKind::Inner), ("left", JoinKind::Left), ("right", JoinKind::Right), ("full", JoinKind::Full)];

pub fn source(input: &mut Input) -> Parsed<Source> {
    let start = next(input).span;
    let is_table = !is_at(input, &["(", "lateral"]) && input.input.get(1).is_none_or(|after| *after != "(");
    let is_qualified = input.input.get(1).is_some_and(|after| *after == ".");
    let origin =
        if is_table { Origin::Table { name: table_name(input)?, is_qualified } } else { other_than_table(input)? };
    let span = since(start, input);
    let (time, alias) = (opt(system_time), alias).parse_next(input)?;
    let columns = if alias.is_some() && *next(input) == "(" { renamed_columns(input)? } else { Vec::new() };
    // The standard puts the alias last, but many people put it first.
    let time = if time.is_some() { time } else { opt(system_time).parse_next(input)? };
    Ok(Source { origin, alias, columns, time, span })
}

#[inline(never)]
fn other_than_table(input: &mut Input) -> Parsed<Origin> {
    let is_lateral = eat(input, "lateral");
    if is_at_subquery(input, 0) {
        return Ok(Origin::Query { select: subquery(input)?, is_lateral });
    }
    if is_lateral || !eat(input, "(") {
        let (function, arguments) = need((name, bracketed(list(value))), "a query in brackets").parse_next(input)?;
        return Ok(Origin::Function(function, arguments));
    }
    let (first, joins) = nested(input, |input| (source, joins).parse_next(input))?;
    if joins.is_empty() || joins.iter().any(|join| join.kind == JoinKind::Comma) {
        return Err(first.span.mistake("these brackets hold neither a query nor a JOIN", "drop them").into());
    }
    symbol(")").parse_next(input).map(|()| Origin::Joined(first.into(), joins))
}

#[inline(never)]
fn renamed_columns(input: &mut Input) -> Parsed<Vec<Name>> {
    need(column_names, "columns in brackets").parse_next(input)
}

pub fn joins(input: &mut Input) -> Parsed<Vec<Join>> {
    let mut joins = Vec::new();
    while is_at(input, &[",", "join", "inner", "left", "right", "full", "cross", "natural"]) {
        joins.push(join(input)?);
    }
    Ok(joins)
}

fn join(input: &mut Input) -> Parsed<Join> {
    if eat(input, ",") {
        return Ok(Join { kind: JoinKind::Comma, source: source(input)?, on: On::Always });
    }
    let is_cross = eat(input, "cross");
    let is_natural = !is_cross && eat(input, "natural");
    let kind = KINDS.iter().find(|(word, _)| !is_cross && eat(input, word)).map_or(JoinKind::Inner, |(_, kind)| *kind);
    let _ = kind != JoinKind::Inner && eat(input, "outer");
    symbol("JOIN").parse_next(input)?;
    let source = source(input)?;
    let on = if is_cross {
        On::Always
    } else if is_natural {
        On::Natural
    } else if eat(input, "using") {
        On::Using(renamed_columns(input)?)
    } else {
        On::Condition(preceded(symbol("ON"), value).parse_next(input)?)
    };
    Ok(Join { kind, source, on })
}

pub fn alias(input: &mut Input) -> Parsed<Option<Name>> {
    let alias = opt(alt((preceded("as", need(name, "a name, in double quotes if it is a keyword")), name)))
        .parse_next(input)?;
    checked_alias(input, alias)
}

/// A query that is cut off in the middle of a word, as in `FROM t WHEBEGIN;`, would otherwise be valid.
pub fn checked_alias(input: &Input, alias: Option<Name>) -> Parsed<Option<Name>> {
    if alias.is_some()
        && input.state.dialect != Dialect::V1
        && *next(input) == ";"
        && let Some(word) = input.input.previous_tokens().next().filter(|word| ends_in_keyword(word.text, "BEGIN"))
    {
        let hint = "end the statement before BEGIN with `;`, or put the alias in double quotes";
        return Err(word.span.mistake("this alias looks like a word that has run into a BEGIN", hint).into());
    }
    Ok(alias)
}

fn system_time(input: &mut Input) -> Parsed<SystemTime> {
    if is_at_locking(input) {
        return Err(Stop::Miss);
    }
    let as_of = || {
        let moment = alt((preceded("height", sum).map(SystemTime::AsOfHeight), sum.map(SystemTime::AsOfTime)));
        preceded(("as", "of"), moment)
    };
    let choice = need(alt(("all".map(|_| SystemTime::All), as_of())), "AS OF HEIGHT n, AS OF 'time' or ALL");
    alt((preceded(("for", symbol("SYSTEM_TIME")), choice), as_of())).parse_next(input)
}
