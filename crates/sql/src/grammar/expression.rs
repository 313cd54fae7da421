//! Expressions, from the loosest operator to the tightest, with PostgreSQL's precedence.

use troth_model::{Comparison, Decimal, Operator};
use winnow::Parser;
use winnow::combinator::{alt, opt, peek, preceded, repeat, terminated};
use winnow::stream::Stream;

use super::statement::select;
use super::token::Kind;
use super::{Input, Parsed, Stop, bracketed, eat, label, list, name, need, next, of_kind, since, symbol};
use crate::error::{ErrorKind, excerpt};
use crate::syntax::{Call, Expr, Form, Name, TypeName};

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
        need("null", "NULL or NOT NULL").parse_next(input)?;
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
    let right = membership(input)?;
    Ok(Expr { span: left.span.to(right.span), form: Form::Compare(comparison, Box::new([left, right])) })
}

fn membership(input: &mut Input) -> Parsed<Expr> {
    let left = matching(input)?;
    let (start, before) = (left.span, input.checkpoint());
    let negated = eat(input, "not");
    let form = if eat(input, "between") {
        let (least, (), greatest) = (matching, symbol("AND"), matching).parse_next(input)?;
        Form::Between(Box::new([left, least, greatest]))
    } else if eat(input, "in") {
        Form::In(Box::new(left), need(bracketed(list(value)), "a list in brackets").parse_next(input)?)
    } else if eat(input, "like") {
        let (pattern, escape) = (matching, opt(preceded("escape", matching))).parse_next(input)?;
        Form::Like { value: Box::new(left), pattern: Box::new(pattern), escape: escape.map(Box::new) }
    } else {
        input.reset(&before);
        return Ok(left);
    };
    Ok(negated_if(negated, Expr { form, span: since(start, input) }))
}

fn matching(input: &mut Input) -> Parsed<Expr> {
    let left = sum(input)?;
    let Some(sign) = ["~", "~*", "!~", "!~*"].into_iter().find(|sign| eat(input, sign)) else { return Ok(left) };
    let right = sum(input)?;
    let span = left.span.to(right.span);
    Ok(negated_if(
        sign.starts_with('!'),
        Expr { form: Form::Matches(Box::new([left, right]), sign.ends_with('*')), span },
    ))
}

/// Arithmetic alone. After DEFAULT it leaves the NOT of NOT NULL untaken.
pub fn sum(input: &mut Input) -> Parsed<Expr> {
    use Operator::*;
    operations(input, &[("+", Add), ("-", Subtract)], |input| {
        operations(input, &[("*", Multiply), ("/", Divide), ("%", Remainder)], signed)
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

fn atom(input: &mut Input) -> Parsed<Form> {
    let token = next(input);
    let wrong = |what: &str, mend: &str| token.span.mistake(format!("{} is not {what}", excerpt(token.text)), mend);
    let literal = match token.kind {
        Kind::Text => Form::Text(token.unquoted()),
        Kind::Escaped => Form::Text(
            token
                .unescaped()
                .ok_or_else(|| wrong("understood", r"use only \\, \', \n, \r and \t, or leave out the E"))?,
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
        Kind::Word if *token == "current_date" || *token == "current_timestamp" => {
            let function = Name { text: token.text.to_ascii_lowercase(), span: token.span };
            Form::Call(Call { function, arguments: Some(Vec::new()), distinct: false, filter: None, over_all: false })
        }
        Kind::Word if *token == "case" => return case(input),
        Kind::Word if *token == "cast" => return need(cast_call, "a value or a column").parse_next(input),
        _ if is_at_subquery(input) => return subquery(input),
        _ => {
            let forms = (bracketed(value).map(|inner| inner.form), typed_text, named);
            return need(alt(forms), "a value or a column").parse_next(input);
        }
    };
    input.next_token();
    Ok(literal)
}

fn is_at_subquery(input: &Input) -> bool {
    let start = usize::from(*next(input) == "exists");
    matches!(&input.input[start..], [bracket, word, ..] if *bracket == "(" && *word == "select")
}

#[inline(never)]
fn subquery(input: &mut Input) -> Parsed<Form> {
    let form = if eat(input, "exists") { Form::Exists } else { Form::Subquery };
    // Its LIMIT may be a subquery too, which nothing else would count.
    let select = |input: &mut Input| if *next(input) == "select" { nested(input, select) } else { Err(Stop::Miss) };
    bracketed(select).map(Box::new).map(form).parse_next(input)
}

#[inline(never)]
fn case(input: &mut Input) -> Parsed<Form> {
    if !eat(input, "case") {
        return Err(Stop::Miss);
    }
    let branch = ("when", value, symbol("THEN"), value).map(|(_, when, (), then)| (when, then));
    let branches = need(repeat(1.., branch), "WHEN and a condition").parse_next(input)?;
    let (otherwise, ()) = (opt(preceded("else", value)), symbol("END")).parse_next(input)?;
    Ok(Form::Case { branches, otherwise: otherwise.map(Box::new) })
}

#[inline(never)]
fn cast_call(input: &mut Input) -> Parsed<Form> {
    let (value, (), to) = preceded("cast", bracketed((value, symbol("AS"), type_name))).parse_next(input)?;
    Ok(Form::Cast(Box::new(value), to))
}

/// `TIMESTAMPTZ '2026-03-01'`
fn typed_text(input: &mut Input) -> Parsed<Form> {
    if !["timestamptz", "timestamp", "date", "interval", "numeric", "uuid"].iter().any(|word| next(input) == word) {
        return Err(Stop::Miss);
    }
    let (to, text) = (type_name, of_kind(Kind::Text)).parse_next(input)?;
    Ok(Form::Cast(Box::new(Expr { form: Form::Text(text.unquoted()), span: text.span }), to))
}

/// A column or a call.
fn named(input: &mut Input) -> Parsed<Form> {
    let is_quoted = next(input).kind == Kind::QuotedName;
    let in_schema = preceded(("public", "."), terminated(name, peek("."))).map(|table| (table, true));
    let (first, in_schema) = alt((in_schema, name.map(|first| (first, false)))).parse_next(input)?;
    if eat(input, ".") {
        let name = need(label, "a column's name").parse_next(input)?;
        return Ok(Form::Column { table: Some(first), name, in_schema });
    }
    if !eat(input, "(") {
        return Ok(Form::Column { table: None, name: first, in_schema });
    }
    if is_quoted && first.text == "coalesce" {
        let mistake = first.span.mistake("COALESCE is a keyword, and not a function", "drop the quotes");
        return Err(mistake.of(ErrorKind::UnknownOperator).into());
    }
    // TRIM is a keyword for this function.
    let first = if !is_quoted && first.text == "trim" { Name { text: "btrim".into(), ..first } } else { first };
    let distinct = eat(input, "distinct");
    let arguments = match next(input).text {
        "*" if !distinct => input.next_token().and(None),
        ")" => Some(Vec::new()),
        _ => Some(list(value).parse_next(input)?),
    };
    symbol(")").parse_next(input)?;
    let filter = opt(preceded("filter", bracketed(preceded(symbol("WHERE"), value)))).parse_next(input)?.map(Box::new);
    let over_all = eat(input, "over");
    if over_all {
        need(("(", ")"), "`()`: the only window is all the rows that match").parse_next(input)?;
    }
    Ok(Form::Call(Call { function: first, arguments, distinct, filter, over_all }))
}

pub fn type_name(input: &mut Input) -> Parsed<TypeName> {
    let in_schema = opt::<_, _, Stop, _>(("public", ".")).parse_next(input)?.is_some();
    let is_bare = !in_schema && next(input).kind == Kind::Word;
    let Name { mut text, span } = need(name, "a type").parse_next(input)?;
    if (text == "character" || text == "char") && eat(input, "varying") {
        text = "varchar".to_owned();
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

fn nested<T>(input: &mut Input, rule: fn(&mut Input) -> Parsed<T>) -> Parsed<T> {
    deepen(input)?;
    let inner = rule(input)?;
    input.state.depth -= 1;
    Ok(inner)
}

fn deepen(input: &mut Input) -> Parsed<()> {
    input.state.depth += 1;
    Ok(next(input).span.check_depth(input.state.depth)?)
}
