//! Recognises statements that were meant to begin or end a transaction, even if they cannot be parsed.
//!
//! A script goes on after an error. If a refused `BEGIN` were an ordinary error, each write after it would commit by
//! itself, and the `ROLLBACK` at the end would undo nothing. So the guess here leans towards `BEGIN`: a wrong guess
//! only holds back writes until the next `ROLLBACK`.

use super::token::{self, Kind};
use crate::Dialect;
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

/// The ways to begin a transaction, without their spaces.
const OPENINGS: [&str; 4] = ["begin", "beginwork", "begintransaction", "starttransaction"];

/// The words that can follow `BEGIN` or `START`.
const MODES: &str =
    "transaction work isolation level serializable repeatable read committed uncommitted only write not deferrable";

/// Returns the boundary that `text` is or, if it fails, was probably meant to be.
pub fn boundary(text: &str) -> Option<Boundary> {
    // This dialect reads `SELECT begin FROM t`, which only lacks quotes and has swallowed nothing.
    match super::statement_in(Dialect::V1, text) {
        Ok(Statement::Begin { .. }) => Some(Boundary::Begin),
        Ok(Statement::Commit | Statement::Rollback) => Some(Boundary::End),
        _ if comment_swallows_begin(text) => Some(Boundary::Begin),
        // A name that is cut off may have run into a BEGIN, as in `SELECT * FROM funBEGIN`.
        Ok(_) => trailing_boundary(&code(text)),
        Err(_) => guess(text),
    }
}

/// Whether a `--` comment before the statement seems to have been cut off and to have run into a `BEGIN;`.
///
/// A `BEGIN;` that is the whole comment was disabled on purpose, and a line of prose may end in "begin;" or "start;".
pub fn comment_swallows_begin(text: &str) -> bool {
    let is_begin = |text| matches!(super::statement_in(Dialect::V1, text), Ok(Statement::Begin { .. }));
    let lines = text.lines().map(|line| line.trim_start_matches('\u{feff}').trim()).filter(|line| !line.is_empty());
    let swallows = lines.map_while(|line| line.strip_prefix("--")).any(|comment| {
        let is_prose = comment.ends_with(" begin;") || comment.ends_with(" start;");
        comment.ends_with(';')
            && ends_in_opening(comment)
            && !is_prose
            && !is_begin(comment.trim_start_matches(['-', ' ']))
    });
    swallows && !is_begin(text)
}

/// Whether a `;` anywhere in the text follows the letters of a `BEGIN` or `START`, even as the end of a longer word.
pub fn may_hide_begin(text: &str) -> bool {
    text.split(';').filter_map(|piece| words_from_end(piece).find(|word| !is_mode(word))).any(|word| {
        let word = word.to_ascii_lowercase();
        word.ends_with("begin") || word.ends_with("start")
    })
}

fn guess(text: &str) -> Option<Boundary> {
    // A statement has a `;` before its end only in quotes or a comment. One that was left open may hide a BEGIN.
    if text.split(';').any(ends_in_opening) {
        return Some(Boundary::Begin);
    }
    let code = code(text);
    let lower_case = code.to_ascii_lowercase();
    let words = lower_case.split(|letter: char| !letter.is_alphabetic() && letter != '_');
    let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
    let first = words.first()?;
    let starts_like = |keyword| first.starts_with(keyword) || strsim::osa_distance(first, keyword) <= TYPOS_MAX;
    // Something that lacks a `;`, such as psql's `\set`, may have swallowed the BEGIN that followed it.
    let holds_begin = words.contains(&"begin") || words.windows(2).any(|pair| pair == ["start", "transaction"]);
    let is_remnant = is_remnant_of_opening(&words.concat()) || words.iter().all(|word| is_mode(word));
    if starts_like("begin") || starts_like("start") || holds_begin || is_remnant {
        Some(Boundary::Begin)
    } else {
        starts_like("savepoint").then_some(Boundary::Savepoint).or_else(|| trailing_boundary(&code))
    }
}

fn trailing_boundary(code: &str) -> Option<Boundary> {
    if ends_in_opening(code) {
        return Some(Boundary::Begin);
    }
    let last_but_one = code.split_ascii_whitespace().filter(|word| *word != ";").nth_back(1)?;
    last_but_one.eq_ignore_ascii_case("savepoint").then_some(Boundary::Savepoint)
}

/// Whether `letters` are what is left of an opening that has lost one run of letters, such as `be` or `ransaction`.
fn is_remnant_of_opening(letters: &str) -> bool {
    OPENINGS.iter().filter(|opening| letters.len() <= opening.len()).any(|opening| {
        let common = letters.bytes().zip(opening.bytes()).take_while(|(ours, theirs)| ours == theirs).count();
        opening.ends_with(&letters[common..])
    })
}

/// Whether the last words of `text` would begin a transaction if they stood alone.
#[inline(never)]
pub fn ends_in_opening(text: &str) -> bool {
    let mut has_modes = false;
    for word in words_from_end(text) {
        if !is_mode(word) {
            // Many ordinary words end in "start".
            let is_start = word.eq_ignore_ascii_case("start") || (has_modes && ends_in_keyword(word, "START"));
            return is_start || ends_in_keyword(word, "BEGIN");
        }
        has_modes = true;
    }
    false
}

fn words_from_end(text: &str) -> impl Iterator<Item = &str> {
    let words = text.rsplit(|letter: char| letter.is_ascii_whitespace() || letter == ',' || letter == ';');
    words.filter(|word| !word.is_empty())
}

/// Whether `word` ends in `keyword`, which is in upper case. A name such as `period_begin` does not count.
pub fn ends_in_keyword(word: &str, keyword: &str) -> bool {
    let parts = word.len().checked_sub(keyword.len()).and_then(|at| word.split_at_checked(at));
    parts.is_some_and(|(head, tail)| tail == keyword || (tail.eq_ignore_ascii_case(keyword) && !head.ends_with('_')))
}

fn is_mode(word: &str) -> bool {
    MODES.split(' ').any(|mode| word.eq_ignore_ascii_case(mode))
}

/// The text without its comments and what it has in quotes, if it can be split into tokens.
fn code(text: &str) -> String {
    let text = without_brackets(text);
    let Ok(tokens) = token::tokens(&text) else { return text };
    Vec::from_iter(
        tokens.iter().map(|token| if matches!(token.kind, Kind::Text | Kind::QuotedName) { "''" } else { token.text }),
    )
    .join(" ")
}

/// Brackets are no tokens, but queries on PostgreSQL's catalogues have them.
fn without_brackets(text: &str) -> String {
    text.replace(['[', ']'], " ")
}
