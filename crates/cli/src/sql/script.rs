//! Cuts input into statements, and holds back the writes that damage to it may have changed.
//!
//! Two kinds of damage leave a write that is valid SQL. Input that is cut off can end in a `DELETE` that has lost its
//! `WHERE`, so a last write needs its `;`. And if a `BEGIN` is lost, the writes after it would commit one by one, so a
//! write outside a transaction is refused if the input goes on to end a transaction that never began.

#[cfg(test)]
mod tests;

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, Read},
    mem,
};
use troth_sql::{Boundary, Splitter, TEXT_BYTES_MAX};

/// How far to read ahead for the end of a transaction. It is 16 times what a signed transaction can hold.
const LOOKAHEAD_BYTES_MAX: usize = 8 << 20;
const READ_BYTES: usize = 64 << 10;

/// Where statements come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// `-c`. Its last statement needs no `;`.
    Argument,
    /// `-f`.
    File,
    /// A pipe or the shell. The run goes on after a failure.
    Stdin,
}

pub struct Statement {
    pub text: String,
    pub first_line: usize,
    /// Why it must not be run, even if it is valid SQL.
    pub damage: Option<Damage>,
    is_boundary: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    NotUtf8,
    Unterminated,
    LostBegin,
    BeginInComment,
}

pub struct Script {
    origin: Origin,
    /// Where more text can be read, until it ends.
    input: Option<File>,
    /// Whether that is a regular file, as stdin may be too.
    is_stored: bool,
    /// The bytes since the last `;`. They may end in the middle of a character.
    undecoded: Vec<u8>,
    splitter: Splitter,
    line: usize,
    is_garbled: bool,
    queue: VecDeque<Statement>,
    queue_bytes: usize,
    /// The boundaries among the statements of `queue`, and whether each is a ROLLBACK.
    boundaries: VecDeque<(Boundary, bool)>,
    /// Whether a statement since the last boundary was invalid, or may have hidden a `BEGIN`, such as in a comment.
    may_have_lost_begin: bool,
    last_was_boundary: bool,
    is_stopped: bool,
}

impl Script {
    /// A script whose text is [pushed](Self::push) as it is typed.
    pub fn new(origin: Origin) -> Self {
        Self {
            origin,
            input: None,
            is_stored: false,
            undecoded: Vec::new(),
            splitter: Splitter::new(),
            line: 1,
            is_garbled: false,
            queue: VecDeque::new(),
            queue_bytes: 0,
            boundaries: VecDeque::new(),
            may_have_lost_begin: false,
            last_was_boundary: false,
            is_stopped: false,
        }
    }

    pub fn from_text(origin: Origin, text: &[u8]) -> Self {
        let mut script = Self::new(origin);
        script.push_bytes(text);
        script.finish();
        script
    }

    pub fn from_file(origin: Origin, input: File) -> Self {
        let is_stored = input.metadata().is_ok_and(|metadata| metadata.is_file());
        Self { input: Some(input), is_stored, ..Self::new(origin) }
    }

    pub fn splitter(&self) -> &Splitter {
        &self.splitter
    }

    /// Returns the next statement. It waits for that statement's `;`, but never for any input after it.
    pub fn next_statement(&mut self, is_in_transaction: bool) -> io::Result<Option<Statement>> {
        if self.is_stopped {
            return Ok(None);
        }
        while self.queue.is_empty() && self.input.is_some() {
            self.read()?;
        }
        let Some(mut statement) = self.queue.pop_front() else { return Ok(None) };
        self.queue_bytes -= statement.size();
        self.last_was_boundary = statement.is_boundary;
        if statement.is_boundary {
            self.boundaries.pop_front();
            self.may_have_lost_begin = false;
        } else if !is_in_transaction {
            self.may_have_lost_begin |= troth_sql::may_hide_begin(&statement.text);
            // In a pipe, it depends on timing which later statements have arrived. A stray COMMIT there may be a habit from
            // another database, so it counts only after a sign of damage. A ROLLBACK says that the write was not meant to stay.
            let is_wary = self.origin != Origin::Stdin || self.is_stored || self.may_have_lost_begin;
            let has_lost_begin = match self.next_boundary()? {
                Some((Boundary::End, is_rollback)) => is_wary || is_rollback,
                _ => false,
            };
            if has_lost_begin && troth_sql::is_write(&statement.text) {
                statement.damage = Some(Damage::LostBegin);
            }
        }
        Ok(Some(statement))
    }

    /// Records that the last statement failed. That stops any script but stdin's.
    ///
    /// Only invalid SQL is a sign of damage. A write that was rejected is none, and nor is a `COMMIT` that failed.
    pub fn fail(&mut self, was_invalid: bool) {
        self.may_have_lost_begin |= was_invalid && !self.last_was_boundary;
        self.is_stopped = self.origin != Origin::Stdin;
    }

    /// Whether input has arrived that has not been handed out.
    pub fn has_more(&self) -> bool {
        !self.queue.is_empty() || !self.undecoded.trim_ascii().is_empty() || self.has_unread_input()
    }

    pub fn push(&mut self, text: &str) {
        for piece in text.split_inclusive(';') {
            self.line += piece.matches('\n').count();
            self.splitter.push(piece);
            if let Some(text) = self.splitter.next_statement() {
                self.enqueue(text, None);
            }
        }
    }

    /// The first boundary in the input that has arrived so far.
    fn next_boundary(&mut self) -> io::Result<Option<(Boundary, bool)>> {
        while self.boundaries.is_empty() && self.queue_bytes < LOOKAHEAD_BYTES_MAX && self.has_unread_input() {
            self.read()?;
        }
        Ok(self.boundaries.front().copied())
    }

    fn has_unread_input(&self) -> bool {
        self.input.as_ref().is_some_and(|input| rustix::io::ioctl_fionread(input).is_ok_and(|bytes| bytes > 0))
    }

    fn read(&mut self) -> io::Result<()> {
        let Some(input) = &mut self.input else { return Ok(()) };
        let mut buffer = [0; READ_BYTES];
        match input.read(&mut buffer) {
            Ok(0) => self.finish(),
            Ok(length) => self.push_bytes(&buffer[..length]),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn push_bytes(&mut self, bytes: &[u8]) {
        for piece in bytes.split_inclusive(|&byte| byte == b';') {
            self.undecoded.extend(piece);
            if piece.ends_with(b";") || self.undecoded.len() > TEXT_BYTES_MAX {
                self.decode();
            }
        }
    }

    fn decode(&mut self) {
        let bytes = mem::take(&mut self.undecoded);
        let text = String::from_utf8_lossy(&bytes);
        self.is_garbled |= text.as_bytes() != bytes;
        self.push(&text);
    }

    fn finish(&mut self) {
        self.input = None;
        self.decode();
        self.splitter.finish();
        if let Some(text) = self.splitter.next_statement() {
            let may_be_cut_off = self.origin != Origin::Argument && troth_sql::is_write(&text);
            self.enqueue(text, may_be_cut_off.then_some(Damage::Unterminated));
        }
    }

    fn enqueue(&mut self, text: String, damage: Option<Damage>) {
        let boundary = troth_sql::boundary(&text);
        let is_in_comment = boundary == Some(Boundary::Begin) && troth_sql::comment_swallows_begin(&text);
        let damage = damage.or(is_in_comment.then_some(Damage::BeginInComment));
        let statement = Statement {
            first_line: self.line - text.matches('\n').count(),
            damage: mem::take(&mut self.is_garbled).then_some(Damage::NotUtf8).or(damage),
            is_boundary: boundary.is_some(),
            text,
        };
        self.boundaries.extend(boundary.map(|boundary| (boundary, troth_sql::is_rollback(&statement.text))));
        self.queue_bytes += statement.size();
        self.queue.push_back(statement);
    }
}

impl Statement {
    fn size(&self) -> usize {
        size_of::<Self>() + self.text.len()
    }
}

impl Damage {
    pub fn reason(self) -> &'static str {
        match self {
            Self::NotUtf8 => "the statement is not UTF-8; save it as UTF-8",
            Self::Unterminated => {
                "the input ends in a write without `;`, so it may be cut off; if it is whole, add `;`"
            }
            Self::BeginInComment => {
                "a comment before this statement ends in a BEGIN, so it may be cut off; put the BEGIN on a line of its own, or reword the comment"
            }
            Self::LostBegin => {
                "this write is followed by a COMMIT or ROLLBACK that has no BEGIN; add the BEGIN, or remove that statement"
            }
        }
    }
}
