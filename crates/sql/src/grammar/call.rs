//! Calls of functions, with the clauses of aggregates and windows, and the functions that have a syntax of their own.

use std::sync::Arc;

use winnow::Parser;
use winnow::combinator::{alt, opt, preceded};
use winnow::stream::Stream;

use super::expression::{other_operators, sum, value};
use super::query::order_by;
use super::token::Kind;
use super::{Input, Parsed, Stop, bracketed, eat, is_at, list, name, need, next, of_kind, symbol};
use crate::error::{ErrorKind, Span};
use crate::relation::{Bound, Frame, FrameUnit};
use crate::syntax::{Call, Expr, Form, Name, Over};

/// What follows the opening bracket.
pub fn call(input: &mut Input, function: Name, is_quoted: bool) -> Parsed<Form> {
    if ["coalesce", "nullif", "greatest", "least", "row"].contains(&&*function.text) && is_quoted {
        let problem = format!("{} is a keyword, and not a function", function.text.to_ascii_uppercase());
        return Err(function.span.mistake(problem, "drop the quotes").of(ErrorKind::UnknownOperator).into());
    }
    if !is_quoted && ["extract", "position", "row", "substring", "trim"].contains(&&*function.text) {
        return with_keywords(input, function);
    }
    let mut call = Call { distinct: eat(input, "distinct"), ..Call::new(function, Vec::new()) };
    match next(input).text {
        "*" if !call.distinct => call.arguments = input.next_token().and(None),
        ")" => {}
        _ => (call.arguments, call.order) = (Some(list(value).parse_next(input)?), order_by(input)?),
    }
    symbol(")").parse_next(input)?;
    if call.order.is_empty() && eat(input, "within") {
        (call.order, call.is_within_group) = (within_group(input)?, true);
    }
    call.filter = opt(preceded("filter", bracketed(preceded(symbol("WHERE"), value)))).parse_next(input)?.map(Box::new);
    if eat(input, "over") {
        let is_empty = opt::<_, _, Stop, _>(("(", ")")).parse_next(input)?.is_some();
        call.over = Some(if is_empty { Box::default() } else { over(input)? });
    }
    Ok(Form::Call(call))
}

pub fn named(function: &str, span: Span, arguments: Vec<Expr>) -> Form {
    Form::Call(Call::new(Name { text: function.into(), span }, arguments))
}

#[inline(never)]
fn with_keywords(input: &mut Input, Name { text, span }: Name) -> Parsed<Form> {
    let form = match text.as_str() {
        "row" => Form::Row(list(value).parse_next(input)?),
        "extract" => {
            let field = alt((name.map(|field| field.text), of_kind(Kind::Text).map(|field| field.unquoted())));
            let (field, (), from) = (need(field, "a field, such as YEAR"), symbol("FROM"), value).parse_next(input)?;
            named(&text, span, vec![Expr { form: Form::Text(field), span }, from])
        }
        "position" => {
            let (sought, (), within) = (other_operators, symbol("IN"), other_operators).parse_next(input)?;
            named(&text, span, vec![within, sought])
        }
        "substring" => {
            let mut arguments = list(value).parse_next(input)?;
            if arguments.len() == 1 {
                let (start, length) = (opt(preceded("from", value)), opt(preceded("for", value))).parse_next(input)?;
                arguments.extend(start.or(length.as_ref().map(|_| Expr { form: Form::Integer(1), span })));
                arguments.extend(length);
            }
            named(&text, span, arguments)
        }
        _ => {
            let sides = [("leading", "ltrim"), ("trailing", "rtrim"), ("both", "btrim")];
            let function = sides.iter().find(|(word, _)| eat(input, word)).map_or("btrim", |(_, function)| function);
            let is_from_first = eat(input, "from");
            let mut arguments = list(value).parse_next(input)?;
            if !is_from_first && arguments.len() == 1 && eat(input, "from") {
                arguments.insert(0, value(input)?);
            }
            named(function, span, arguments)
        }
    };
    symbol(")").parse_next(input).map(|()| form)
}

#[inline(never)]
fn within_group(input: &mut Input) -> Parsed<Vec<crate::syntax::Order>> {
    let order = order_by.verify(|order: &Vec<_>| !order.is_empty());
    need(preceded("group", bracketed(order)), "GROUP (ORDER BY ...)").parse_next(input)
}

#[inline(never)]
pub fn named_windows(input: &mut Input) -> Parsed<Arc<[(Name, Over)]>> {
    list((need(name, "a name"), preceded(symbol("AS"), window))).map(Arc::from).parse_next(input)
}

#[inline(never)]
fn over(input: &mut Input) -> Parsed<Box<Over>> {
    let bare = name.map(|base| Over { base: Some(base), is_bare: true, ..Over::default() });
    alt((bare, window)).map(Box::new).parse_next(input)
}

fn window(input: &mut Input) -> Parsed<Over> {
    symbol("(").parse_next(input)?;
    let base =
        if is_at(input, &["partition", "rows", "range", "groups"]) { None } else { opt(name).parse_next(input)? };
    let partition = opt(preceded(("partition", symbol("BY")), list(value))).parse_next(input)?.unwrap_or_default();
    let (order, frame, ()) = (order_by, opt(frame), symbol(")")).parse_next(input)?;
    Ok(Over { base, is_bare: false, partition, order, frame })
}

fn frame(input: &mut Input) -> Parsed<Frame<Expr>> {
    let units = [("rows", FrameUnit::Rows), ("range", FrameUnit::Range), ("groups", FrameUnit::Groups)];
    let (_, unit) = units.into_iter().find(|(word, _)| eat(input, word)).ok_or(Stop::Miss)?;
    if !eat(input, "between") {
        return Ok(Frame { unit, start: bound(input)?, end: Bound::Current });
    }
    (bound, symbol("AND"), bound).map(|(start, (), end)| Frame { unit, start, end }).parse_next(input)
}

fn bound(input: &mut Input) -> Parsed<Bound<Expr>> {
    if eat(input, "current") {
        return symbol("ROW").parse_next(input).map(|()| Bound::Current);
    }
    let offset = if eat(input, "unbounded") { None } else { Some(sum(input)?) };
    let side = alt(("preceding".value(true), "following".value(false)));
    Ok(if need(side, "PRECEDING or FOLLOWING").parse_next(input)? {
        offset.map_or(Bound::First, Bound::Preceding)
    } else {
        offset.map_or(Bound::Last, Bound::Following)
    })
}
