//! CSV records, read strictly by RFC 4180.
//!
//! The `csv` crate never fails: it guesses what a stray quote or carriage return means, and a wrong guess cuts a field
//! short or swallows the rows that follow. It also hides whether an empty field was quoted, which tells empty text from NULL.
//!
//! A line ends in a line feed, with any carriage returns before it. A carriage return alone ends a line only if the
//! first record ended so. Every record starts on a later line than the one before it ended on.

use anyhow::{Result, bail, ensure};
use std::{
    io::{self, BufRead, BufReader, Read},
    ops::Range,
};
use troth_model::row;

/// Room for the longest row, even if it is written in hex.
const RECORD_BYTES_MAX: usize = 4 * row::BYTES_MAX;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

const STRAY_QUOTE: &str =
    "a quote stands in a field that does not start with one; quote the field, and double the quote";
const TEXT_AFTER_QUOTE: &str = "text follows a closing quote; is a quote left open, or not doubled?";
const STRAY_RETURN: &str = "a carriage return stands within the line; quote its field, or remove it";

pub struct Records<R> {
    input: BufReader<R>,
    bytes: Vec<u8>,
    /// `None` for a field with nothing in it, not even quotes.
    fields: Vec<Option<Range<usize>>>,
    flaw: Option<&'static str>,
    line: u64,
    last_line: u64,
    next_line: u64,
    /// `None` until the first record has been read.
    layout: Option<Layout>,
}

/// What the first record tells about the file.
#[derive(Clone, Copy)]
struct Layout {
    has_one_column: bool,
    /// Its lines end in a carriage return alone, as in Excel's "CSV (Macintosh)".
    has_bare_returns: bool,
}

/// Where the reader is within a field.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    Start,
    Unquoted,
    InQuotes,
    AfterQuote,
}

impl<R: Read> Records<R> {
    pub fn new(input: R) -> Self {
        let (input, bytes, fields) = (BufReader::with_capacity(1 << 18, input), Vec::new(), Vec::new());
        Self { input, bytes, fields, flaw: None, line: 1, last_line: 1, next_line: 1, layout: None }
    }

    /// Moves to the next record, and says whether there is one. An error means that its end cannot be told.
    ///
    /// An empty line is no record, except in a file of one column, where it is how NULL is written.
    pub fn advance(&mut self) -> Result<bool> {
        while self.peek().inspect_err(|_| self.line = self.next_line)?.is_some() {
            let has_bare_returns = self.read_record()?;
            if !self.is_empty_line() || self.layout.is_some_and(|layout| layout.has_one_column) {
                self.layout.get_or_insert(Layout { has_one_column: self.fields.len() == 1, has_bare_returns });
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// An error is this record's alone.
    pub fn fields(&self) -> Result<impl ExactSizeIterator<Item = Option<&[u8]>>> {
        if let Some(flaw) = self.flaw {
            bail!(flaw);
        }
        ensure!(!self.is_empty_line(), "the line is empty; remove it, or write \"\" for empty text");
        Ok(self.fields.iter().map(|field| field.clone().map(|range| &self.bytes[range])))
    }

    /// Where the record starts, counted from 1.
    pub fn line(&self) -> u64 {
        self.line
    }

    /// Where the record ends.
    pub fn last_line(&self) -> u64 {
        self.last_line
    }

    fn is_empty_line(&self) -> bool {
        self.flaw.is_none() && self.fields == [None]
    }

    /// Returns whether the record ended in a carriage return alone.
    fn read_record(&mut self) -> Result<bool> {
        self.bytes.clear();
        self.fields.clear();
        (self.flaw, self.line, self.last_line) = (None, self.next_line, self.next_line);
        self.next_line += 1;
        let has_bare_returns = self.layout.map(|layout| layout.has_bare_returns);
        let (mut start, mut place) = (0, Place::Start);
        let ends_in_bare_return = loop {
            match (place, self.next()?) {
                (Place::InQuotes, None) => {
                    bail!(self.flaw.unwrap_or("a quote is never closed; close it, or double it"))
                }
                (Place::InQuotes, Some(b'"')) => place = Place::AfterQuote,
                (Place::InQuotes, Some(byte)) => {
                    self.bytes.push(byte);
                    if byte == b'\n' || (byte == b'\r' && has_bare_returns == Some(true) && self.peek()? != Some(b'\n'))
                    {
                        self.last_line += 1;
                        self.next_line += 1;
                    }
                }
                (_, Some(b'"')) => {
                    match place {
                        Place::AfterQuote => self.bytes.push(b'"'),
                        Place::Unquoted => _ = self.flaw.get_or_insert(STRAY_QUOTE),
                        _ => {}
                    }
                    place = Place::InQuotes;
                }
                (_, Some(b',')) => {
                    self.fields.push((place != Place::Start).then_some(start..self.bytes.len()));
                    (start, place) = (self.bytes.len(), Place::Start);
                }
                (_, None | Some(b'\n')) => break false,
                (_, Some(b'\r')) if has_bare_returns == Some(true) => break !self.skip(b'\n')?,
                (_, Some(b'\r')) => {
                    let mut more_returns = 0;
                    while self.skip(b'\r')? {
                        more_returns += 1;
                    }
                    if self.skip(b'\n')? || self.peek()?.is_none() {
                        break false;
                    } else if has_bare_returns.is_none() {
                        self.next_line += more_returns;
                        break true;
                    }
                    self.flaw.get_or_insert(STRAY_RETURN);
                }
                (_, Some(byte)) => {
                    if place == Place::AfterQuote {
                        self.flaw.get_or_insert(TEXT_AFTER_QUOTE);
                    }
                    self.bytes.push(byte);
                    place = Place::Unquoted;
                    if self.layout.is_none()
                        && self.line == 1
                        && self.fields.is_empty()
                        && self.bytes == BYTE_ORDER_MARK
                    {
                        self.bytes.clear();
                        place = Place::Start;
                    }
                }
            }
            // The lines within its quotes may be other records, and the next line may be the middle of a field.
            if let Some(flaw) = self.flaw.filter(|_| self.last_line > self.line) {
                bail!(flaw);
            }
            if self.bytes.len() + self.fields.len() > RECORD_BYTES_MAX {
                let mend = self.flaw.unwrap_or("is a quote left open?");
                bail!("the record is over {} KiB; {mend}", RECORD_BYTES_MAX >> 10);
            }
        };
        self.fields.push((place != Place::Start).then_some(start..self.bytes.len()));
        Ok(ends_in_bare_return)
    }

    #[inline]
    fn peek(&mut self) -> io::Result<Option<u8>> {
        Ok(self.input.fill_buf()?.first().copied())
    }

    #[inline]
    fn next(&mut self) -> io::Result<Option<u8>> {
        Ok(self.peek()?.inspect(|_| self.input.consume(1)))
    }

    /// Consumes `byte` if it comes next, and says whether it did.
    fn skip(&mut self, byte: u8) -> io::Result<bool> {
        Ok(self.peek()? == Some(byte) && self.next()?.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each record as its line and its fields, with `-` for none.
    fn read(text: &str) -> Result<Vec<String>> {
        let (mut records, mut all) = (Records::new(text.as_bytes()), Vec::new());
        while records.advance()? {
            let show = |field: Option<&[u8]>| field.map_or("-".into(), |field| String::from_utf8_lossy(field).into());
            let fields: Vec<String> = records.fields().map_or(vec!["bad".into()], |all| all.map(show).collect());
            all.push(format!("{}:{}", records.line(), fields.join("|")));
        }
        Ok(all)
    }

    #[test]
    fn quotes_tell_empty_text_from_nothing() {
        let text = "\u{feff}a,b\r\n,\"\"\r\n\r\n\"x,\n\"\"y\"\"\",\n\"\",z";
        assert_eq!(read(text).unwrap(), ["1:a|b", "2:-|", "4:x,\n\"y\"|-", "6:|z"]);
    }

    #[test]
    fn an_open_quote_does_not_swallow_the_rows_after_it() {
        assert!(read("1,\"a\n2,b\n").unwrap_err().to_string().contains("never closed"));
        assert!(read(&format!("1,\"{}", "2,b\n".repeat(1 << 17))).unwrap_err().to_string().contains("left open"));
        assert!(read("1,\"a\n2,b\n3,\"c\"\n").unwrap_err().to_string().contains("left open"));
        assert!(read("1,\"a\n2,b\n3,\"c\n4,d\n").unwrap_err().to_string().contains("left open"));
    }

    #[test]
    fn the_inside_of_a_field_that_is_badly_quoted_is_not_taken_for_records() {
        assert!(read("a,b\n1, \"x\n2,y\nz\"\n").unwrap_err().to_string().contains("does not start with one"));
    }

    #[test]
    fn a_flaw_within_one_line_spoils_only_that_line() {
        let text = "a,b\n1,x\r2,y\n3,\"x\"y\n4,x\"y\"\n5,z";
        assert_eq!(read(text).unwrap(), ["1:a|b", "2:bad", "3:bad", "4:bad", "5:5|z"]);
    }

    #[test]
    fn every_kind_of_line_end_is_counted() {
        for end in ["\n", "\r\n", "\r", "\r\r\n"] {
            let text = "\u{feff}\"a\",b\n\n1,\"x\ny\"\n\n2,z\n".replace('\n', end);
            assert_eq!(read(&text).unwrap(), ["1:a|b", &format!("3:1|x{end}y"), "6:2|z"]);
        }
    }

    #[test]
    fn an_empty_line_in_a_file_of_one_column_is_not_passed_over() {
        assert_eq!(read("a\n1\n\n\"\"\n").unwrap(), ["1:a", "2:1", "3:bad", "4:"]);
    }
}
