//! Cuts a stream of text into statements, so that each can be answered as soon as its `;` arrives.

use std::collections::VecDeque;

use crate::TEXT_BYTES_MAX;
use crate::grammar::{BYTE_ORDER_MARK, is_in_word};

/// How much is kept of the end of a statement that is too long, since that may be a `BEGIN` that it has swallowed.
const TAIL_BYTES: usize = 256;

/// Finds each `;` outside quotes and comments. Text may arrive in pieces of any size, and is read once.
///
/// It knows every kind of quote that PostgreSQL has, even those that the grammar refuses. Otherwise the text inside one
/// could be run as a statement.
#[derive(Debug, Default)]
pub struct Splitter {
    ready: VecDeque<String>,
    pending: String,
    /// Whether `pending` holds more than space and comments.
    begun: bool,
    within: Within,
    /// The name or number that the text so far ends in. Inside dollar quotes, the part of it from its last `$`.
    word: String,
    /// What opened the dollar quotes, without its last `$`.
    tag: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Within {
    #[default]
    Code,
    /// Code, just after a `-` or a `/` that may yet open a comment.
    CodeAfter(char),
    Quotes(char),
    /// Inside `E'...'`, and whether the last character was a backslash that escapes the next.
    EscapeQuotes(bool),
    /// Code, just after `E'...'`. Another quote here is the second of a doubled one.
    CodeAfterEscapeQuotes,
    DollarQuotes,
    LineComment,
    /// These nest, as in PostgreSQL.
    BlockComment {
        depth: usize,
        previous: char,
    },
}

impl Splitter {
    pub fn new() -> Splitter {
        Splitter::default()
    }

    pub fn push(&mut self, text: &str) {
        for letter in text.chars() {
            self.bound_pending();
            if letter == BYTE_ORDER_MARK && !self.is_mid_statement() {
                self.pending.extend((!self.pending.is_empty()).then_some(letter));
                continue;
            }
            let was_within = self.within;
            self.within = self.after(letter);
            self.extend_word(letter, was_within);
            if !(self.pending.is_empty() && is_space(letter)) {
                self.pending.push(letter);
            }
            if letter == ';' && self.within == Within::Code {
                let statement = std::mem::take(&mut self.pending);
                self.ready.extend(std::mem::take(&mut self.begun).then_some(statement));
            }
        }
    }

    /// The next whole statement, with its `;`. Empty statements are skipped.
    pub fn next_statement(&mut self) -> Option<String> {
        self.ready.pop_front()
    }

    /// Whether a statement, or a comment that needs closing, has begun and not ended.
    pub fn is_mid_statement(&self) -> bool {
        self.begun || !matches!(self.within, Within::Code | Within::LineComment)
    }

    /// Whether the text so far ends inside a quoted string or name.
    pub fn is_in_quotes(&self) -> bool {
        matches!(self.within, Within::Quotes(_) | Within::EscapeQuotes(_) | Within::DollarQuotes)
    }

    /// Whether the text so far ends outside all quotes and comments.
    pub fn is_in_code(&self) -> bool {
        matches!(self.within, Within::Code | Within::CodeAfter(_) | Within::CodeAfterEscapeQuotes)
    }

    /// The input has ended: a last statement that lacks its `;` becomes the last of [`Self::next_statement`].
    pub fn finish(&mut self) {
        let unfinished = self.is_mid_statement();
        let Splitter { ready, pending, .. } = std::mem::take(self);
        self.ready = ready;
        self.ready.extend(unfinished.then_some(pending));
    }

    /// Drops the middle of a statement that is too long to parse, so that endless input cannot fill memory.
    fn bound_pending(&mut self) {
        if self.pending.len() > TEXT_BYTES_MAX + 2 * TAIL_BYTES {
            let tail = self.pending.floor_char_boundary(self.pending.len() - TAIL_BYTES);
            self.pending.drain(self.pending.floor_char_boundary(TEXT_BYTES_MAX)..tail);
        }
    }

    fn extend_word(&mut self, letter: char, was_within: Within) {
        let crossed_dollar_quote = (was_within == Within::DollarQuotes) != (self.within == Within::DollarQuotes);
        // A `$` continues a name, but not a number or a parameter.
        let is_name = self.word.starts_with(|first: char| first != '$' && !first.is_ascii_digit());
        if !is_in_word(letter) || crossed_dollar_quote || (letter == '$' && (self.is_in_quotes() || !is_name)) {
            self.word.clear();
        }
        if is_in_word(letter) && !crossed_dollar_quote && self.word.len() <= TEXT_BYTES_MAX {
            self.word.push(letter);
        }
    }

    fn after(&mut self, letter: char) -> Within {
        use Within::*;
        match (self.within, letter) {
            (Quotes(quote), _) if letter == quote => Code,
            (EscapeQuotes(false), '\'') => CodeAfterEscapeQuotes,
            (EscapeQuotes(is_escaped), _) => EscapeQuotes(letter == '\\' && !is_escaped),
            (CodeAfterEscapeQuotes, '\'') => EscapeQuotes(false),
            (DollarQuotes, '$') if self.word == self.tag => Code,
            (LineComment, '\n' | '\r') => Code,
            (Quotes(_) | DollarQuotes | LineComment, _) => self.within,
            (BlockComment { depth: 1, previous: '*' }, '/') => Code,
            (BlockComment { depth, previous: '*' }, '/') => BlockComment { depth: depth - 1, previous: ' ' },
            (BlockComment { depth, previous: '/' }, '*') => BlockComment { depth: depth + 1, previous: ' ' },
            (BlockComment { depth, .. }, _) => BlockComment { depth, previous: letter },
            (CodeAfter('-'), '-') => LineComment,
            (CodeAfter('/'), '*') => BlockComment { depth: 1, previous: ' ' },
            (Code | CodeAfter(_) | CodeAfterEscapeQuotes, _) => {
                self.begun |= self.within != Code || !(is_space(letter) || "-/;".contains(letter));
                match letter {
                    '-' | '/' => CodeAfter(letter),
                    '\'' if self.word.eq_ignore_ascii_case("e") => EscapeQuotes(false),
                    '\'' | '"' => Quotes(letter),
                    '$' if self.word.starts_with('$') && !self.word[1..].starts_with(|c: char| c.is_ascii_digit()) => {
                        self.tag.clone_from(&self.word);
                        DollarQuotes
                    }
                    _ => Code,
                }
            }
        }
    }
}

fn is_space(letter: char) -> bool {
    letter.is_ascii_whitespace()
}
