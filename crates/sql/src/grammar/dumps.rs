//! What `pg_dump --schema-only` writes beside the definitions, and its long way of declaring an identity column.

use std::borrow::Cow;

use winnow::Parser;
use winnow::combinator::{alt, opt, preceded, repeat};
use winnow::stream::Stream;

use super::expression::type_name;
use super::token::{self, Kind, Token};
use super::{Input, Parsed, Stop, bracketed, label, need, next, of_kind, symbol, table_name};

/// They are about the session that loads a dump, or about how PostgreSQL stores it.
const SETTINGS: &str = "statement_timeout lock_timeout idle_in_transaction_session_timeout transaction_timeout \
    client_encoding standard_conforming_strings check_function_bodies xmloption client_min_messages row_security \
    default_tablespace default_table_access_method default_with_oids";

/// How a dump spells `IN` and `NOT IN`, with what stands for that here. Each pair is equally long.
const LISTS: [(&str, &str); 6] = [
    ("= ANY ((ARRAY[", "IN    (       "),
    ("<> ALL ((ARRAY[", "NOT IN (       "),
    ("])::text[])", "          )"),
    ("= ANY (ARRAY[", "IN    (      "),
    ("<> ALL (ARRAY[", "NOT IN (      "),
    ("])", " )"),
];

/// The other spellings of a dump, as tokens, with what stands for each here. No valid text of Troth's has any of them.
const PHRASES: [(&[&str], &str); 7] = [
    (&["~~"], "LIKE"),
    (&["!~~"], "NOT LIKE"),
    (&["~~*"], "ILIKE"),
    (&["!~~*"], "NOT ILIKE"),
    // A literal takes the type of the CHAR that it meets.
    (&["::", "bpchar"], ""),
    // A new network has no rows to check.
    (&[")", "NOT", "VALID", ";"], ");"),
    // `troth dump` gives this to text, so that PostgreSQL compares it as Troth does.
    (&["COLLATE", "public", ".", "troth_text"], ""),
];

/// `text` with Troth's spellings in place of those that only a dump has. Every line stays in its place, so errors point into the
/// file. Any other text is returned as it is.
pub fn without_dump_spellings(text: &str) -> Cow<'_, str> {
    let text = without_arrays_and_restrictions(text);
    let Ok(tokens) = token::tokens(&text) else { return text };
    let (mut plain, mut end) = (String::new(), 0);
    for (place, first) in tokens.iter().enumerate() {
        let is_here = |phrase: &[&str]| {
            tokens[place..].iter().map(|token| token.text).take(phrase.len()).eq(phrase.iter().copied())
        };
        let Some((phrase, own)) = PHRASES.iter().find(|(phrase, _)| is_here(phrase)) else { continue };
        if *first == "::" && tokens[..place].last().is_none_or(|cast| cast.kind != Kind::Text) {
            continue;
        }
        let span = first.span.start..tokens[place + phrase.len() - 1].span.end;
        plain.extend([&text[end..span.start], " ", own, " "]);
        plain.extend(text[span.clone()].matches('\n'));
        end = span.end;
    }
    if end == 0 { text } else { (plain + &text[end..]).into() }
}

/// `text` without the two things in a dump that cannot be cut into tokens: psql's `\restrict` lines, and arrays that stand for `IN`.
fn without_arrays_and_restrictions(text: &str) -> Cow<'_, str> {
    if token::tokens(text).is_ok() {
        return text.into();
    }
    let (mut plain, mut rest) = (String::with_capacity(text.len()), text);
    while let Some(first) = rest.chars().next() {
        let through = |end: char| rest[1..].find(end).map_or(rest.len(), |place| place + 2);
        let start = plain.len();
        if rest.starts_with("\\restrict ") || rest.starts_with("\\unrestrict ") {
            plain.push_str(&" ".repeat(rest.find('\n').unwrap_or(rest.len())));
        } else if let Some((_, list)) = LISTS.iter().find(|(array, _)| rest.starts_with(array)) {
            plain.push_str(list);
        } else if first == '\'' || first == '"' {
            plain.push_str(&rest[..through(first)]);
        } else if rest.starts_with("--") {
            plain.push_str(&rest[..through('\n')]);
        } else {
            plain.push(first);
        }
        rest = &rest[plain.len() - start..];
    }
    plain.into()
}

/// A statement that means nothing to Troth. A sequence matters only once a column takes its default from it.
pub fn ignored(input: &mut Input) -> Parsed<()> {
    let setting = ("set", label.verify(|name| SETTINGS.split_ascii_whitespace().any(|known| known == name.text)));
    let relation = alt(("table", "view", "type", "sequence", "schema", preceded("materialized", "view")));
    let collation = ("collation", "public", ".", "troth_text");
    alt((
        setting.void(),
        (
            "select",
            "pg_catalog",
            ".",
            "set_config",
            "(",
            of_kind(Kind::Text).verify(|it: &&Token| it.text == "'search_path'"),
        )
            .void(),
        ("alter", relation, opt(super::schema), super::name, "owner", "to").void(),
        ("alter", "sequence", table_name, "owned", "by").void(),
        ("comment", "on", "schema").void(),
        (alt(("create", "alter")), collation).void(),
        ("create", "sequence", table_name, sequence_options, winnow::combinator::peek(symbol(";"))).void(),
    ))
    .parse_next(input)?;
    while *next(input) != ";" && next(input).kind != Kind::End {
        input.next_token();
    }
    Ok(())
}

/// `GENERATED ... AS IDENTITY`, after the first word.
pub fn identity(input: &mut Input) -> Parsed<()> {
    (alt(("always".void(), ("by", "default").void())), symbol("AS"), symbol("IDENTITY")).parse_next(input)?;
    opt(bracketed(sequence_options)).void().parse_next(input)
}

/// `nextval('t_id_seq'::regclass)`, by which a SERIAL is dumped.
pub fn next_value(input: &mut Input) -> Parsed<()> {
    ("nextval", bracketed((of_kind(Kind::Text), opt(("::", "regclass"))))).void().parse_next(input)
}

fn sequence_options(input: &mut Input) -> Parsed<()> {
    let one =
        || need(of_kind(Kind::Number).verify(|token: &&Token| token.text == "1"), "1: ids count from 1, in steps of 1");
    let option = alt((
        ("sequence", "name", table_name).void(),
        ("as", type_name).void(),
        (alt(("start", "increment", "minvalue")), opt(alt(("with", "by"))), one()).void(),
        ("no", alt(("minvalue", "maxvalue", "cycle"))).void(),
        (alt(("cache", "maxvalue")), of_kind(Kind::Number)).void(),
    ));
    repeat::<_, _, (), Stop, _>(0.., option).parse_next(input)
}
