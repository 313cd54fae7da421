//! Text to [`syntax`](crate::syntax). What the grammar does not understand, it refuses.
//!
//! A rule that does not apply *misses*, and the next alternative is tried. Once a keyword has settled which rule
//! applies, the rest is wrapped in [`need`], and a miss there becomes the error that the writer sees.

mod alteration;
mod boundary;
mod call;
mod definition;
mod dumps;
mod erasure;
mod expression;
mod from;
mod governance;
mod keyword;
mod primary_keys;
mod query;
mod scope;
mod statement;
mod token;
mod write;

use winnow::Parser;
use winnow::combinator::{delimited, opt, preceded, terminated};
use winnow::error::ParserError;
use winnow::stream::{Stateful, Stream, TokenSlice};
use winnow::token::any;

pub use self::boundary::{Boundary, boundary, comment_swallows_begin, may_hide_begin};
pub use self::token::{BYTE_ORDER_MARK, is_in_word};
use self::token::{Kind, Token};
use crate::error::{Checked, Mistake, Span, excerpt};
use crate::syntax::{Definition, Expr, Form, Item, Name, SchemaScript, Statement};
use crate::{Dialect, TEXT_BYTES_MAX};
pub use dumps::without_dump_spellings;
pub use primary_keys::gather_primary_keys;

const NAME_BYTES_MAX: usize = troth_model::Catalogue::NAME_BYTES_MAX;

pub fn statement(text: &str) -> Checked<Statement> {
    statement_in(Dialect::default(), text)
}

pub fn statement_in(dialect: Dialect, text: &str) -> Checked<Statement> {
    whole(dialect, text, |input| {
        let one = need(
            statement::statement,
            "SELECT, INSERT, UPDATE, DELETE, ASSERT, GRANT, REVOKE, REPLACE, PROPOSE, APPROVE, ENACT, EXPLAIN, \
             BEGIN, COMMIT or ROLLBACK",
        );
        let statement = terminated(one, opt(";")).parse_next(input)?;
        // A query that is cut off inside a quote or a comment of its list can end up valid, with a BEGIN within it.
        if let Statement::Select(select) = &statement
            && select.from.is_none()
            && text.split(';').any(boundary::ends_in_opening)
        {
            let hint = "close the quote or the comment before it, or give that text as a parameter";
            return Err(select.span.mistake("this query seems to have run into a BEGIN", hint).into());
        }
        Ok(statement)
    })
}

/// Whether `text` has the syntax of a write.
pub fn is_write(text: &str) -> bool {
    use Statement::{Begin, Commit, Explain, Rollback, Savepoint, Select};
    !matches!(statement(text), Err(_) | Ok(Select(_) | Explain(_) | Begin { .. } | Commit | Rollback | Savepoint(..)))
}

pub fn is_rollback(text: &str) -> bool {
    matches!(statement(text), Ok(Statement::Rollback))
}

/// The names that a statement gives without a schema where a table is wanted. They include those of views and of WITH.
pub fn unqualified_tables(text: &str) -> Vec<String> {
    let names = whole(Dialect::default(), text, |input| {
        terminated(statement::statement, opt(";")).parse_next(input)?;
        Ok(std::mem::take(&mut input.state.unqualified_tables))
    });
    names.unwrap_or_default()
}

/// Whether `text` starts with PROPOSE. A change of the schema holds only for the catalogue that it was read by.
pub fn is_proposal(text: &str) -> bool {
    token::first_word(text).eq_ignore_ascii_case("propose")
}

/// Whether `text` has a `*` in a select list, so that its columns may depend on the catalogue.
pub fn selects_all_columns(text: &str) -> bool {
    let is_star = |pair: &[Token]| {
        pair[1] == "*" && ["select", "returning", "all", "distinct", ",", "."].iter().any(|word| pair[0] == *word)
    };
    let ends_list = |pair: &[Token]| pair[0] == "*" && (pair[1] == "from" || pair[1] == ",");
    text.contains('*')
        && token::tokens(text).is_ok_and(|tokens| tokens.windows(2).any(|pair| is_star(pair) || ends_list(pair)))
}

/// A SELECT that has nothing after its list.
pub fn select_list(text: &str) -> Checked<Vec<Item>> {
    whole(Dialect::default(), text, |input| delimited("select", list(query::item), opt(";")).parse_next(input))
}

pub fn definitions(dialect: Dialect, text: &str) -> Checked<Vec<Definition>> {
    let definitions = whole(dialect, text, |input| {
        script(
            input,
            |input| {
                winnow::combinator::alt((dumps::ignored.map(|()| None), definition::definition.map(Some)))
                    .parse_next(input)
            },
            "CREATE TABLE, CREATE INDEX, CREATE TYPE, CREATE VIEW, ALTER TABLE, COMMENT ON or REVOKE",
        )
    });
    Ok(definitions?.into_iter().flatten().collect())
}

/// The statements about the schema that a proposal can hold.
pub fn schema_script(text: &str) -> Checked<SchemaScript> {
    let mut read = SchemaScript { text: text.into(), ..SchemaScript::default() };
    let what = "CREATE, ALTER, DROP, COMMENT ON or REVOKE";
    whole(Dialect::default(), text, |input| script(input, |input| alteration::proposed(input, &mut read), what))?;
    gather_primary_keys(read.definitions_mut());
    Ok(read)
}

/// All that is left of the input, as items with semicolons between them.
fn script<T>(input: &mut Input, mut item: impl FnMut(&mut Input) -> Parsed<T>, what: &'static str) -> Parsed<Vec<T>> {
    let mut items = Vec::new();
    loop {
        while eat(input, ";") {}
        if next(input).kind == Kind::End {
            return Ok(items);
        }
        items.push(need(&mut item, what).parse_next(input)?);
        if next(input).kind != Kind::End {
            symbol(";").parse_next(input)?;
        }
    }
}

/// Hex digits, with or without the `\x` that a query shows before them.
pub fn hex_bytes<const N: usize>(text: &str) -> Option<[u8; N]> {
    let mut bytes = [0; N];
    hex::decode_to_slice(text.strip_prefix("\\x").unwrap_or(text), &mut bytes).ok().map(|()| bytes)
}

/// The text on one line, without its comments.
pub fn without_comments(text: &str) -> Checked<String> {
    let mut line = String::new();
    let mut end = 0;
    for token in token::tokens(text)? {
        line.extend((token.span.start > end && !line.is_empty()).then_some(' '));
        line.push_str(token.text);
        end = token.span.end;
    }
    Ok(line)
}

/// The numbers of the parameters that the text uses.
pub fn parameters(text: &str) -> Checked<Vec<usize>> {
    let used = token::tokens(text)?.into_iter().filter(|token| token.kind == Kind::Parameter);
    Ok(used.filter_map(|token| token.text[1..].parse().ok()).collect())
}

/// Expressions with commas between them.
pub fn expressions(text: &str) -> Checked<Vec<Expr>> {
    whole(Dialect::default(), text, |input| list(expression::value).parse_next(input))
}

/// The name as SQL, in double quotes if it needs them.
pub fn quoted_name(name: &str) -> String {
    match expressions(name).as_deref() {
        // PostgreSQL has reserved this word since version 16, and would read it as a function.
        _ if name == "system_user" => format!("\"{name}\""),
        Ok([Expr { form: Form::Column { name: read, .. }, .. }]) if read.text == name => name.to_owned(),
        _ => format!("\"{}\"", name.replace('"', "\"\"")),
    }
}

fn whole<T>(dialect: Dialect, text: &str, rule: impl FnOnce(&mut Input) -> Parsed<T>) -> Checked<T> {
    if text.len() > TEXT_BYTES_MAX {
        let problem = format!("the text is longer than {TEXT_BYTES_MAX} bytes");
        return Err(Span::default().mistake(problem, "send it as several statements"));
    }
    let tokens = token::tokens(text)?;
    tokens.iter().try_for_each(|token| token.span.check_no_nul(token.text))?;
    let mut input = Stateful {
        input: TokenSlice::new(&tokens),
        state: State { depth: 0, dialect, unqualified_tables: Vec::new() },
    };
    match rule(&mut input) {
        Ok(parsed) if next(&input).kind == Kind::End => Ok(parsed),
        Ok(_) | Err(Stop::Miss) => Err(expected(&input, "the end of the statement")),
        Err(Stop::Wrong(mistake)) => Err(*mistake),
    }
}

type Input<'t> = Stateful<TokenSlice<'t, Token<'t>>, State>;
type Parsed<T> = Result<T, Stop>;

#[derive(Debug)]
struct State {
    /// How deeply the expression being read is nested.
    depth: usize,
    dialect: Dialect,
    unqualified_tables: Vec<String>,
}

#[derive(Debug)]
enum Stop {
    Miss,
    Wrong(Box<Mistake>),
}

impl From<Mistake> for Stop {
    fn from(mistake: Mistake) -> Stop {
        Stop::Wrong(Box::new(mistake))
    }
}

impl<I: Stream> ParserError<I> for Stop {
    type Inner = Stop;

    fn from_input(_: &I) -> Stop {
        Stop::Miss
    }

    fn is_backtrack(&self) -> bool {
        matches!(self, Stop::Miss)
    }

    fn into_inner(self) -> Result<Stop, Stop> {
        Ok(self)
    }
}

fn need<'t, T>(mut rule: impl Parser<Input<'t>, T, Stop>, what: &'static str) -> impl Parser<Input<'t>, T, Stop> {
    move |input: &mut Input<'t>| opt(rule.by_ref()).parse_next(input)?.ok_or_else(|| expected(input, what).into())
}

/// A keyword or symbol that must come next.
fn symbol<'t>(text: &'static str) -> impl Parser<Input<'t>, (), Stop> {
    move |input: &mut Input<'t>| {
        if eat(input, text) { Ok(()) } else { Err(expected(input, &format!("`{text}`")).into()) }
    }
}

/// Takes a keyword or symbol if it comes next.
fn eat(input: &mut Input, text: &str) -> bool {
    *next(input) == text && input.next_token().is_some()
}

/// Whether one of these keywords or symbols comes next.
fn is_at(input: &Input, words: &[&str]) -> bool {
    words.iter().any(|word| next(input) == word)
}

/// One or more, with commas between.
fn list<'t, T>(mut item: impl Parser<Input<'t>, T, Stop>) -> impl Parser<Input<'t>, Vec<T>, Stop> {
    move |input: &mut Input<'t>| {
        let mut items = vec![item.parse_next(input)?];
        while eat(input, ",") {
            items.push(item.parse_next(input)?);
        }
        Ok(items)
    }
}

fn bracketed<'t, T>(inside: impl Parser<Input<'t>, T, Stop>) -> impl Parser<Input<'t>, T, Stop> {
    preceded("(", terminated(inside, symbol(")")))
}

fn of_kind<'t>(kind: Kind) -> impl Parser<Input<'t>, &'t Token<'t>, Stop> {
    any.verify(move |token: &&Token| token.kind == kind)
}

fn name(input: &mut Input) -> Parsed<Name> {
    if keyword::is_reserved(next(input)) { Err(Stop::Miss) } else { label(input) }
}

/// A name that may be one of PostgreSQL's reserved words, as it may after a select list's `AS` or after a table's name and a point.
fn label(input: &mut Input) -> Parsed<Name> {
    let token = next(input);
    let text = match token.kind {
        Kind::Word if input.state.dialect != Dialect::V1 && keyword::controls_transaction(token) => {
            let problem = format!("`{}` starts a statement, and is a name only in double quotes", token.text);
            let hint =
                format!("end the statement before it with `;`, or write \"{}\"", token.text.to_ascii_lowercase());
            return Err(token.span.mistake(problem, hint).into());
        }
        Kind::Word => token.text.to_ascii_lowercase(),
        Kind::QuotedName => token.unquoted(),
        _ => return Err(Stop::Miss),
    };
    if !(1..=NAME_BYTES_MAX).contains(&text.len()) {
        return Err(token
            .span
            .mistake("this name is empty or too long", format!("use 1 to {NAME_BYTES_MAX} bytes"))
            .into());
    }
    input.next_token();
    Ok(Name { text, span: token.span })
}

fn column_name(input: &mut Input) -> Parsed<Name> {
    need(name, "a column's name").parse_next(input)
}

fn column_names(input: &mut Input) -> Parsed<Vec<Name>> {
    bracketed(list(column_name)).parse_next(input)
}

/// PostgreSQL's tools find the members' tables in the schema `public`, and the network's own in `pg_catalog`. This takes
/// either name, and the point after it.
fn schema(input: &mut Input) -> Parsed<()> {
    let is_own =
        input.get(2).is_some_and(|name| name.text.trim_start_matches('"').starts_with(troth_model::system::PREFIX));
    let is_named = |token: &Token, name: &str| *token == name || token.text.trim_matches('"') == name;
    let is_known = |token: &&Token| is_named(token, "public") || is_own && is_named(token, "pg_catalog");
    (any.verify(is_known), ".").void().parse_next(input)
}

fn table_name(input: &mut Input) -> Parsed<Name> {
    let is_qualified = opt(schema).parse_next(input)?.is_some();
    let name = need(name, "a table's name").parse_next(input)?;
    if !is_qualified {
        input.state.unqualified_tables.push(name.text.clone());
    }
    Ok(name)
}

fn next<'t>(input: &Input<'t>) -> &'t Token<'t> {
    input.peek_token().expect("no rule takes the token that ends the list")
}

/// From `start` to the last token taken.
fn since(start: Span, input: &Input) -> Span {
    input.input.previous_tokens().next().map_or(start, |last| start.to(last.span))
}

fn expected(input: &Input, what: &str) -> Mistake {
    let found = next(input);
    let problem = match found.kind {
        Kind::End => "the statement ends too soon".to_owned(),
        _ => format!("`{}` is not understood here", excerpt(found.text)),
    };
    let lacking = LACKING.iter().find(|(word, _)| found == word);
    found.span.mistake(problem, lacking.map_or_else(|| format!("expected {what}"), |(_, hint)| (*hint).to_owned()))
}

/// SQL that people reach for and Troth lacks, by the word at which the grammar stops.
const LACKING: [(&str, &str); 3] = [
    ("select", "put a subquery in brackets, and end each statement with `;`"),
    ("array", "there are no arrays: use IN for a list, or string_agg to gather values"),
    ("similar", "use LIKE, or ~ with a regular expression"),
];
