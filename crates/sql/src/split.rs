//! Cuts a stream of text into statements, so that each can be answered as soon as its `;` arrives.

use std::collections::VecDeque;

use crate::TEXT_BYTES_MAX;

/// Finds each `;` outside quotes and comments. Text may arrive in pieces of any size, and is read once.
#[derive(Debug, Default)]
pub struct Splitter {
    ready: VecDeque<String>,
    pending: String,
    /// Whether `pending` holds more than space and comments.
    begun: bool,
    within: Within,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Within {
    #[default]
    Code,
    /// Code, just after a `-` or a `/` that may yet open a comment.
    CodeAfter(char),
    Quotes(char),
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
            self.within = self.after(letter);
            // A statement is kept only until it is too long to parse, so endless input cannot fill memory.
            if self.pending.len() <= TEXT_BYTES_MAX && !(self.pending.is_empty() && letter.is_whitespace()) {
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
        matches!(self.within, Within::Quotes(_))
    }

    /// The input has ended: a last statement needs no `;`, and becomes the last of [`Self::next_statement`].
    pub fn finish(&mut self) {
        let unfinished = self.is_mid_statement();
        let Splitter { ready, pending, .. } = std::mem::take(self);
        self.ready = ready;
        self.ready.extend(unfinished.then_some(pending));
    }

    fn after(&mut self, letter: char) -> Within {
        use Within::*;
        match (self.within, letter) {
            (Quotes(quote), _) if letter == quote => Code,
            (LineComment, '\n') => Code,
            (Quotes(_) | LineComment, _) => self.within,
            (BlockComment { depth: 1, previous: '*' }, '/') => Code,
            (BlockComment { depth, previous: '*' }, '/') => BlockComment { depth: depth - 1, previous: ' ' },
            (BlockComment { depth, previous: '/' }, '*') => BlockComment { depth: depth + 1, previous: ' ' },
            (BlockComment { depth, .. }, _) => BlockComment { depth, previous: letter },
            (CodeAfter('-'), '-') => LineComment,
            (CodeAfter('/'), '*') => BlockComment { depth: 1, previous: ' ' },
            (Code | CodeAfter(_), _) => {
                self.begun |= self.within != Code || !(letter.is_whitespace() || "-/;".contains(letter));
                match letter {
                    '-' | '/' => CodeAfter(letter),
                    '\'' | '"' => Quotes(letter),
                    _ => Code,
                }
            }
        }
    }
}
