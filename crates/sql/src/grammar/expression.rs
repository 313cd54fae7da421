//! Expressions, from the loosest operator to the tightest, with PostgreSQL's precedence.

use troth_model::{Comparison, Decimal, Operator};
use winnow::Parser;
use winnow::combinator::{alt, opt, peek, preceded, repeat, terminated};
use winnow::stream::Stream;

use super::query::{is_at_subquery, subquery};
use super::token::Kind;
use super::{Input, Parsed, Stop, bracketed, call, eat, is_at, label, list, name, need, next, of_kind, since, symbol};
use crate::error::excerpt;
use crate::formula::opposite;
use crate::syntax::{Expr, Form, Name, TypeName};

/// An expression that must come next.
pub fn value(input: &mut Input) -> Parsed<Expr> {
    nested(input, |input| chain(input, "or", Form::Or, |input| chain(input, "and", Form::And, negation)))
}

/// A list is flat, so a thousand ORs are no deeper than one.
fn chain(
    input: &mut Input,
    word: &str,
    form: fn(Vec<Expr>) -> Form,
    part: fn(&mut Input) -> Parsed<Expr>,
) -> Parsed<Expr> {
    let first = part(input)?;
    if *next(input) != word {
        return Ok(first);
    }
    let (start, mut parts) = (first.span, vec![first]);
    while eat(input, word) {
        parts.push(part(input)?);
    }
    Ok(Expr { form: form(parts), span: since(start, input) })
}

fn negation(input: &mut Input) -> Parsed<Expr> {
    let start = next(input).span;
    if eat(input, "not") {
        let form = Form::Not(Box::new(nested(input, negation)?));
        return Ok(Expr { form, span: since(start, input) });
    }
    let tested = comparison(input)?;
    let negated = if eat(input, "is") {
        let negated = eat(input, "not");
        if !eat(input, "null") {
            return Ok(negated_if(negated, Expr { form: other_test(input, tested)?, span: since(start, input) }));
        }
        negated
    } else if eat(input, "notnull") {
        true
    } else if eat(input, "isnull") {
        false
    } else {
        return Ok(tested);
    };
    Ok(negated_if(negated, Expr { form: Form::IsNull(Box::new(tested)), span: since(start, input) }))
}

/// What follows IS, unless that is NULL.
#[inline(never)]
fn other_test(input: &mut Input, tested: Expr) -> Parsed<Form> {
    if eat(input, "distinct") {
        return Ok(Form::IsDistinct(Box::new([tested, preceded(symbol("FROM"), comparison).parse_next(input)?])));
    }
    let truth = alt(("true".value(Some(true)), "false".value(Some(false)), "unknown".value(None)));
    Ok(Form::Is(Box::new(tested), need(truth, "NULL, TRUE, FALSE or DISTINCT FROM").parse_next(input)?))
}

fn comparison(input: &mut Input) -> Parsed<Expr> {
    use Comparison::*;
    let left = membership(input)?;
    let comparison = match next(input).text {
        "=" => Equal,
        "<>" | "!=" => NotEqual,
        "<" => Less,
        "<=" => LessOrEqual,
        ">" => Greater,
        ">=" => GreaterOrEqual,
        _ => return Ok(left),
    };
    input.next_token();
    if is_at(input, &["any", "some", "all"]) {
        return quantified(input, left, comparison);
    }
    let right = membership(input)?;
    Ok(Expr { span: left.span.to(right.span), form: Form::Compare(comparison, Box::new([left, right])) })
}

/// `a < ALL (...)` is `NOT a >= ANY (...)`.
#[inline(never)]
fn quantified(input: &mut Input, left: Expr, comparison: Comparison) -> Parsed<Expr> {
    let (start, is_all) = (left.span, input.next_token().is_some_and(|word| *word == "all"));
    let form = Form::Any(Box::new(left), if is_all { opposite(comparison) } else { comparison }, subquery(input)?);
    Ok(negated_if(is_all, Expr { form, span: since(start, input) }))
}

fn membership(input: &mut Input) -> Parsed<Expr> {
    let left = other_operators(input)?;
    let (start, before) = (left.span, input.checkpoint());
    let negated = eat(input, "not");
    let form = if eat(input, "between") {
        let (least, (), greatest) = (other_operators, symbol("AND"), other_operators).parse_next(input)?;
        Form::Between(Box::new([left, least, greatest]))
    } else if eat(input, "in") {
        if is_at_subquery(input, 0) {
            Form::Any(Box::new(left), Comparison::Equal, subquery(input)?)
        } else {
            Form::In(Box::new(left), need(bracketed(list(value)), "a list in brackets").parse_next(input)?)
        }
    } else if is_at(input, &["like", "ilike"]) {
        let ignores_case = input.next_token().is_some_and(|word| *word == "ilike");
        let (pattern, escape) = (other_operators, opt(preceded("escape", other_operators))).parse_next(input)?;
        Form::Like { value: Box::new(left), pattern: Box::new(pattern), escape: escape.map(Box::new), ignores_case }
    } else {
        input.reset(&before);
        return Ok(left);
    };
    Ok(negated_if(negated, Expr { form, span: since(start, input) }))
}

/// The operators that PostgreSQL's grammar does not know by name, which all bind equally tightly.
const OTHER_OPERATORS: [&str; 5] = ["||", "~", "~*", "!~", "!~*"];

pub fn other_operators(input: &mut Input) -> Parsed<Expr> {
    let first = sum(input)?;
    if is_at(input, &OTHER_OPERATORS) { other_operations(input, first) } else { Ok(first) }
}

#[inline(never)]
fn other_operations(input: &mut Input, mut left: Expr) -> Parsed<Expr> {
    let depth = input.state.depth;
    while let Some(sign) = OTHER_OPERATORS.into_iter().find(|sign| eat(input, sign)) {
        deepen(input)?;
        let right = sum(input)?;
        let (span, sides) = (left.span.to(right.span), [left, right]);
        let form = if sign == "||" {
            call::named(sign, span, sides.into())
        } else {
            Form::Matches(sides.into(), sign.ends_with('*'))
        };
        left = negated_if(sign.starts_with('!'), Expr { form, span });
    }
    input.state.depth = depth;
    Ok(left)
}

/// Arithmetic alone. After DEFAULT it leaves the NOT of NOT NULL untaken.
pub fn sum(input: &mut Input) -> Parsed<Expr> {
    use Operator::*;
    operations(input, &[("+", Add), ("-", Subtract)], |input| {
        operations(input, &[("*", Multiply), ("/", Divide), ("%", Remainder)], factor)
    })
}

fn operations(
    input: &mut Input,
    operators: &[(&str, Operator)],
    operand: fn(&mut Input) -> Parsed<Expr>,
) -> Parsed<Expr> {
    let depth = input.state.depth;
    let mut left = operand(input)?;
    while let Some(&(_, operator)) = operators.iter().find(|(text, _)| eat(input, text)) {
        deepen(input)?;
        let right = operand(input)?;
        left = Expr { span: left.span.to(right.span), form: Form::Arithmetic(operator, Box::new([left, right])) };
    }
    input.state.depth = depth;
    Ok(left)
}

fn factor(input: &mut Input) -> Parsed<Expr> {
    let first = signed(input)?;
    if *next(input) == "^" || is_at_zone(input) { zones_and_powers(input, first) } else { Ok(first) }
}

fn is_at_zone(input: &Input) -> bool {
    matches!(&input.input[..], [at, time, ..] if *at == "at" && *time == "time")
}

#[inline(never)]
fn zones_and_powers(input: &mut Input, mut left: Expr) -> Parsed<Expr> {
    let (start, depth) = (left.span, input.state.depth);
    while is_at_zone(input) {
        deepen(input)?;
        let zone = preceded(("at", "time", symbol("ZONE")), signed).parse_next(input)?;
        left = Expr { form: call::named("timezone", zone.span, vec![zone, left]), span: since(start, input) };
    }
    while eat(input, "^") {
        deepen(input)?;
        left = Expr { form: call::named("^", start, vec![left, signed(input)?]), span: since(start, input) };
    }
    input.state.depth = depth;
    Ok(left)
}

fn signed(input: &mut Input) -> Parsed<Expr> {
    let start = next(input).span;
    let operator = match next(input).text {
        "-" => Operator::Subtract,
        "+" => Operator::Add,
        _ => return cast(input),
    };
    input.next_token();
    // PostgreSQL makes a minus part of the number after it, so -2147483648 is an INTEGER.
    let form = match (operator, nested(input, signed)?) {
        (Operator::Subtract, Expr { form: Form::Integer(n), .. }) => Form::Integer(-n),
        (Operator::Subtract, Expr { form: Form::Decimal(n), .. }) => Form::Decimal(Decimal { digits: -n.digits, ..n }),
        (_, number) => Form::Signed(operator, Box::new(number)),
    };
    Ok(Expr { form, span: since(start, input) })
}

fn cast(input: &mut Input) -> Parsed<Expr> {
    let start = next(input).span;
    let depth = input.state.depth;
    let mut value = Expr { form: atom(input)?, span: since(start, input) };
    while let Some(to) = opt(preceded("::", type_name)).parse_next(input)? {
        deepen(input)?;
        value = Expr { form: Form::Cast(Box::new(value), to), span: since(start, input) };
    }
    input.state.depth = depth;
    Ok(value)
}

pub fn atom(input: &mut Input) -> Parsed<Form> {
    let token = next(input);
    let wrong = |what: &str, hint: &str| token.span.mistake(format!("{} is not {what}", excerpt(token.text)), hint);
    let literal = match token.kind {
        Kind::Text => Form::Text(token.unquoted()),
        Kind::Escaped => Form::Text(
            token
                .unescaped()
                .ok_or_else(|| wrong("understood", r"use only \\, \', \n, \r, \t and \uXXXX, or leave out the E"))?,
        ),
        Kind::Number => {
            let number =
                Decimal::parse(token.text).ok_or_else(|| wrong("a number that fits", "write at most 38 digits"))?;
            let is_integer = token.text.bytes().all(|digit| digit.is_ascii_digit());
            if is_integer { Form::Integer(number.digits) } else { Form::Decimal(number) }
        }
        Kind::Hex => Form::Bytes(
            hex::decode(&token.text[2..token.text.len() - 1])
                .map_err(|_| wrong("hex", "write two digits for each byte"))?,
        ),
        Kind::Parameter => {
            let number = token.text[1..].parse::<u32>().map_err(|_| wrong("a parameter", "count from $1"))?;
            Form::Parameter(number as usize)
        }
        Kind::Word if *token == "null" => Form::Null,
        Kind::Word if *token == "true" => Form::Boolean(true),
        Kind::Word if *token == "false" => Form::Boolean(false),
        Kind::Word if is_at(input, &["current_date", "current_timestamp", "localtimestamp"]) => {
            call::named(&token.text.to_ascii_lowercase(), token.span, Vec::new())
        }
        Kind::Word if *token == "case" => return case(input),
        Kind::Word if *token == "cast" => return need(cast_call, "a value or a column").parse_next(input),
        Kind::Word if *token == "exists" && is_at_subquery(input, 1) => {
            input.next_token();
            return subquery(input).map(Form::Exists);
        }
        _ if is_at_subquery(input, 0) => return subquery(input).map(Form::Subquery),
        _ => {
            let row = |mut parts: Vec<Expr>| if parts.len() == 1 { parts.remove(0).form } else { Form::Row(parts) };
            let forms = (bracketed(list(value)).map(row), typed_text, named);
            return need(alt(forms), "a value or a column").parse_next(input);
        }
    };
    input.next_token();
    // DuckDB asks for this after each text. It is the only collation that Troth has.
    if matches!(literal, Form::Text(_))
        && input.input.get(1).is_some_and(|name| name.text == "\"C\"")
        && eat(input, "collate")
    {
        input.next_token();
    }
    Ok(literal)
}

#[inline(never)]
fn case(input: &mut Input) -> Parsed<Form> {
    if !eat(input, "case") {
        return Err(Stop::Miss);
    }
    let subject = if is_at(input, &["when", "else", "end"]) { None } else { Some(Box::new(value(input)?)) };
    let branch = ("when", value, symbol("THEN"), value).map(|(_, when, (), then)| (when, then));
    let branches = need(repeat(1.., branch), "WHEN and a condition").parse_next(input)?;
    let (otherwise, ()) = (opt(preceded("else", value)), symbol("END")).parse_next(input)?;
    Ok(Form::Case { subject, branches, otherwise: otherwise.map(Box::new) })
}

#[inline(never)]
fn cast_call(input: &mut Input) -> Parsed<Form> {
    let (value, (), to) = preceded("cast", bracketed((value, symbol("AS"), type_name))).parse_next(input)?;
    Ok(Form::Cast(Box::new(value), to))
}

/// `TIMESTAMPTZ '2026-03-01'`
fn typed_text(input: &mut Input) -> Parsed<Form> {
    let is_call = matches!(&input.input[..], [word, bracket, ..] if *word == "date" && *bracket == "(");
    if is_call || !is_at(input, &["timestamptz", "timestamp", "date", "interval", "numeric", "uuid"]) {
        return Err(Stop::Miss);
    }
    let (to, text) = (type_name, of_kind(Kind::Text)).parse_next(input)?;
    let mut written = text.unquoted();
    // `INTERVAL '3' MONTH`. PostgreSQL also takes other text there, and cuts it off at that field.
    if to.name.text == "interval"
        && is_at(input, &["year", "month", "day", "hour", "minute", "second"])
        && written.parse::<i64>().is_ok()
    {
        written = [&*written, " ", input.next_token().map_or("", |unit| unit.text)].concat();
    }
    Ok(Form::Cast(Box::new(Expr { form: Form::Text(written), span: text.span }), to))
}

/// A column or a call.
fn named(input: &mut Input) -> Parsed<Form> {
    let is_quoted = next(input).kind == Kind::QuotedName;
    if is_at(input, &["left", "right"]) {
        let (function, _) = (label, "(").parse_next(input)?;
        return call::call(input, function, false);
    }
    let in_schema = preceded(super::schema, terminated(name, peek("."))).map(|table| (table, true));
    let (first, in_schema) = alt((in_schema, name.map(|first| (first, false)))).parse_next(input)?;
    if eat(input, ".") {
        let name = need(label, "a column's name").parse_next(input)?;
        return Ok(Form::Column { table: Some(first), name, in_schema });
    }
    if !eat(input, "(") {
        return Ok(Form::Column { table: None, name: first, in_schema });
    }
    call::call(input, first, is_quoted)
}

pub fn type_name(input: &mut Input) -> Parsed<TypeName> {
    let in_schema = opt(super::schema).parse_next(input)?.is_some();
    let is_bare = !in_schema && next(input).kind == Kind::Word;
    let Name { mut text, span } = need(name, "a type").parse_next(input)?;
    if (text == "character" || text == "char") && eat(input, "varying") {
        text = "varchar".to_owned();
    }
    if text == "double" && eat(input, "precision") {
        text = "float8".to_owned();
    }
    let number = of_kind(Kind::Number).verify_map(|token| token.text.parse().ok());
    let modifiers = opt(bracketed(list(need(number, "a length")))).parse_next(input)?.unwrap_or_default();
    if text == "timestamp" {
        let zone = terminated(alt(("with".value("tz"), "without".value(""))), (symbol("TIME"), symbol("ZONE")));
        text += opt(zone).parse_next(input)?.unwrap_or_default();
    }
    Ok(TypeName { name: Name { text, span: since(span, input) }, is_bare, modifiers })
}

fn negated_if(negated: bool, inner: Expr) -> Expr {
    if negated { Expr { span: inner.span, form: Form::Not(Box::new(inner)) } } else { inner }
}

pub fn nested<T>(input: &mut Input, rule: fn(&mut Input) -> Parsed<T>) -> Parsed<T> {
    deepen(input)?;
    let inner = rule(input)?;
    input.state.depth -= 1;
    Ok(inner)
}

fn deepen(input: &mut Input) -> Parsed<()> {
    input.state.depth += 1;
    Ok(next(input).span.check_depth(input.state.depth)?)
}
