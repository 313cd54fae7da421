//! Recognises statements that were meant to begin or end a transaction, even if they cannot be parsed.
//!
//! A script goes on after an error. If a refused `BEGIN` were an ordinary error, each write after it would commit by
//! itself, and the `ROLLBACK` at the end would undo nothing. So the guess here leans towards `BEGIN`: a wrong guess
//! only holds back writes until the next `ROLLBACK`.

use super::token::{self, Kind};
use crate::syntax::Statement;

/// The start or the end of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Boundary {
    Begin,
    /// It claims to be inside a transaction, and in SQLite it opens one. No `COMMIT` of its own follows it.
    Savepoint,
    End,
}

/// A first word within this many edits of an opening keyword is taken for a misspelling of it.
const TYPOS_MAX: usize = 2;

/// Returns the boundary that `text` is, or was probably meant to be.
pub fn boundary(text: &str) -> Option<Boundary> {
    match super::statement(text) {
        Ok(Statement::Begin { .. }) => Some(Boundary::Begin),
        Ok(Statement::Commit | Statement::Rollback) => Some(Boundary::End),
        Ok(_) => None,
        Err(_) => guess(&words(text)),
    }
}

fn guess(words: &[String]) -> Option<Boundary> {
    let first = words.first()?;
    let starts_like = |keyword| first.starts_with(keyword) || strsim::osa_distance(first, keyword) <= TYPOS_MAX;
    // Something that lacks a `;`, such as psql's `\set`, may have swallowed the BEGIN that followed it.
    let holds_begin =
        words.iter().any(|word| word == "begin") || words.windows(2).any(|pair| pair == ["start", "transaction"]);
    if starts_like("begin") || starts_like("start") || holds_begin {
        Some(Boundary::Begin)
    } else {
        starts_like("savepoint").then_some(Boundary::Savepoint)
    }
}

/// The words in lower case, without string literals and comments if the text can be split into tokens.
fn words(text: &str) -> Vec<String> {
    // Brackets are no tokens, but queries on PostgreSQL's catalogues have them.
    let text = &*text.replace(['[', ']'], " ");
    let code = match token::tokens(text) {
        Ok(tokens) => tokens.iter().filter(|token| token.kind != Kind::Text).map(|token| token.text).collect(),
        Err(_) => vec![text],
    };
    let words = code.into_iter().flat_map(|code| code.split(|letter: char| !letter.is_alphabetic() && letter != '_'));
    words.filter(|word| !word.is_empty()).map(str::to_ascii_lowercase).collect()
}

/// Returns the last word of a query, if the grammar takes it for a table's alias although it is a statement by itself.
///
/// `SELECT * FROM t BEGIN;` is valid, as in PostgreSQL, but in a script it is two statements that lack a `;` between
/// them. A column's alias cannot end a statement, since `FROM` must follow.
pub fn boundary_as_alias(text: &str) -> Option<&str> {
    let tokens = token::tokens(text).ok()?;
    let mut from_end = tokens.iter().rev().skip_while(|token| token.kind == Kind::End || **token == ";");
    let (last, before) = (from_end.next()?, from_end.next()?);
    if *before == "as" || super::statement(last.text).is_err() {
        return None;
    }
    let (Statement::Select(select) | Statement::Explain(select)) = super::statement(text).ok()? else { return None };
    let alias = select.joins.last().map_or(&select.from, |join| &join.source).alias.as_ref()?;
    (alias.span == last.span).then_some(&text[last.span.start..last.span.end])
}
