//! CSV records, read strictly by RFC 4180, except that spaces may surround a field.
//!
//! The `csv` crate never fails: it guesses what a stray quote or carriage return means, and a wrong guess cuts a field
//! short or swallows the rows that follow. It also hides whether an empty field was quoted, which tells empty text from NULL.
//!
//! A line ends in a line feed, with any carriage returns before it. A carriage return alone ends a line only if the
//! first record ended so. Every record starts on a later line than the one before it ended on.

use super::record::{Form, Record};
use anyhow::{Result, bail};
use std::io::{self, BufRead, BufReader, Read};
use troth_model::row;

/// Room for the longest row, even if it is written in hex.
const RECORD_BYTES_MAX: usize = 4 * row::BYTES_MAX;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

const STRAY_QUOTE: &str =
    "a quote stands in a field that does not start with one; quote the field, and double the quote";
const TEXT_AFTER_QUOTE: &str = "text follows a closing quote; is a quote left open, or not doubled?";
const STRAY_RETURN: &str = "a carriage return stands within the line; quote its field, or remove it";
const JOINED_LINES: &str = "two quotes make one field of what look like several rows; if they are ditto marks, write the \
    values out, and if the field is meant, give --verbatim";
const EMPTY_LINE: &str = "the line is empty; remove it, or write \"\" for empty text";

pub struct Records<R> {
    input: BufReader<R>,
    pub separator: u8,
    /// Whether spaces around a field belong to it.
    is_verbatim: bool,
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
    /// Spaces have followed the closing quote.
    Closed,
}

impl<R: Read> Records<R> {
    pub fn new(input: R, separator: u8, is_verbatim: bool) -> Self {
        Self { input: BufReader::with_capacity(1 << 16, input), separator, is_verbatim, next_line: 1, layout: None }
    }

    /// Reads the next record, and says whether there was one. An error means that its end cannot be told.
    ///
    /// An empty line is no record, except in a verbatim file of one column, where it is how NULL is written.
    pub fn read(&mut self, record: &mut Record) -> Result<bool> {
        while self.peek().inspect_err(|_| record.line = self.next_line)?.is_some() {
            let has_bare_returns = self.read_record(record)?;
            if record.flaw.is_none() && matches!(record.fields[..], [(_, Form::Nothing)]) {
                if !self.is_verbatim || self.layout.is_none_or(|layout| !layout.has_one_column) {
                    continue;
                }
                record.flaw = Some(EMPTY_LINE);
            }
            if !self.is_verbatim && record.last_line > record.line && self.joins_rows(record) {
                record.flaw = Some(JOINED_LINES);
            }
            self.layout.get_or_insert(Layout { has_one_column: record.len() == 1, has_bare_returns });
            return Ok(true);
        }
        Ok(false)
    }

    /// Whether the record's first and last lines would be whole rows, if the quotes of some field were plain characters.
    fn joins_rows(&self, record: &Record) -> bool {
        let is_figure = |text: &str| text.contains(char::is_numeric) && !text.contains(char::is_alphabetic);
        (0..record.len()).any(|field| {
            let text = String::from_utf8_lossy(record.bytes(field));
            let ends = text.split_once(['\r', '\n']).zip(text.rsplit_once(['\r', '\n']));
            let Some(((first, _), (_, last))) = ends.filter(|_| record.len() > 1) else { return false };
            let [first, last] = [first, last].map(|line| Vec::from_iter(line.split(char::from(self.separator))));
            let stand_alone = first[0].trim().is_empty() && last[last.len() - 1].trim().is_empty();
            let widths = [field + first.len(), last.len() + record.len() - field - 1];
            if widths != [record.len(); 2] {
                // A row beside a ditto mark may also have stray separators, or lack its last.
                let are_rows = widths.iter().all(|width| width + 1 >= record.len());
                return stand_alone && are_rows && first.iter().chain(&last).any(|part| is_figure(part));
            }
            // An address may have just as many commas, but it has no bare figures where the row has them.
            let others = last[..field].iter().chain(&first).enumerate().filter(|&(n, _)| n != field);
            let figures = Vec::from_iter(others.map(|(n, text)| (is_figure(text), record.str(n).is_ok_and(is_figure))));
            let is_prose = first.iter().chain(&last).any(|part| part.starts_with(' '));
            stand_alone
                || !is_prose && figures.contains(&(true, true)) && figures.iter().all(|(inner, outer)| inner == outer)
        })
    }

    /// Returns whether the record ended in a carriage return alone.
    fn read_record(&mut self, record: &mut Record) -> Result<bool> {
        record.text.clear();
        record.fields.clear();
        (record.flaw, record.line, record.last_line) = (None, self.next_line, self.next_line);
        (record.is_unterminated, record.has_quotes) = (false, false);
        self.next_line += 1;
        let has_bare_returns = self.layout.map(|layout| layout.has_bare_returns);
        let (mut start, mut place) = (0, Place::Start);
        let ends_in_bare_return = loop {
            match (place, self.next()?) {
                (Place::InQuotes, None) => {
                    bail!(record.flaw.unwrap_or("a quote is never closed; close it, or double it"))
                }
                (Place::InQuotes, Some(b'"')) => place = Place::AfterQuote,
                (Place::InQuotes, Some(byte)) => {
                    record.text.push(byte);
                    if byte == b'\n' || (byte == b'\r' && has_bare_returns == Some(true) && self.peek()? != Some(b'\n'))
                    {
                        record.last_line += 1;
                        self.next_line += 1;
                    }
                }
                (_, Some(b'"')) => {
                    match place {
                        Place::AfterQuote => record.text.push(b'"'),
                        Place::Unquoted => _ = record.flaw.get_or_insert(STRAY_QUOTE),
                        Place::Closed => _ = record.flaw.get_or_insert(TEXT_AFTER_QUOTE),
                        _ => {}
                    }
                    (place, record.has_quotes) = (Place::InQuotes, true);
                }
                (_, Some(byte)) if byte == self.separator => {
                    self.end_field(record, start, place);
                    (start, place) = (record.text.len(), Place::Start);
                }
                (_, Some(b'\n')) => break false,
                (_, None) => {
                    record.is_unterminated = matches!(place, Place::Start | Place::Unquoted);
                    break false;
                }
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
                    record.flaw.get_or_insert(STRAY_RETURN);
                }
                (Place::Start, Some(b' ' | b'\t')) if !self.is_verbatim => {}
                (Place::AfterQuote | Place::Closed, Some(b' ' | b'\t')) if !self.is_verbatim => place = Place::Closed,
                (_, Some(byte)) => {
                    if matches!(place, Place::AfterQuote | Place::Closed) {
                        record.flaw.get_or_insert(TEXT_AFTER_QUOTE);
                    }
                    record.text.push(byte);
                    place = Place::Unquoted;
                    // Where exports were joined, each begins with its own mark.
                    if record.text == BYTE_ORDER_MARK && record.fields.is_empty() && !self.is_verbatim {
                        record.text.clear();
                        place = Place::Start;
                    }
                }
            }
            // The lines within its quotes may be other records, and the next line may be the middle of a field.
            if let Some(flaw) = record.flaw.filter(|_| record.last_line > record.line) {
                bail!(flaw);
            }
            if record.text.len() + record.fields.len() > RECORD_BYTES_MAX {
                let hint = record.flaw.unwrap_or("is a quote left open?");
                bail!("the record is over {} KiB; {hint}", RECORD_BYTES_MAX >> 10);
            }
        };
        self.end_field(record, start, place);
        Ok(ends_in_bare_return)
    }

    fn end_field(&self, record: &mut Record, start: usize, place: Place) {
        let mut range = start..record.text.len();
        let bytes = &record.text[start..];
        let is_bare = bytes.first().is_some_and(u8::is_ascii_graphic) && bytes.last().is_some_and(u8::is_ascii_graphic);
        if place == Place::Unquoted
            && !self.is_verbatim
            && !is_bare
            && let Ok(text) = str::from_utf8(bytes)
        {
            range.start = range.end - text.trim_start().len();
            range.end = range.start + text.trim().len();
        }
        let is_nothing = range.is_empty() && matches!(place, Place::Start | Place::Unquoted);
        record.fields.push((range, if is_nothing { Form::Nothing } else { Form::Text }));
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
        let mut records = Records::new(text.as_bytes(), b',', true);
        let (mut record, mut all) = (Record::default(), Vec::new());
        while records.read(&mut record)? {
            let show = |n| if record.form(n) == Form::Nothing { "-" } else { record.str(n).unwrap() };
            let fields = record.check().map_or(vec!["bad"], |()| (0..record.len()).map(show).collect());
            all.push(format!("{}:{}", record.line, fields.join("|")));
        }
        Ok(all)
    }

    #[test]
    fn quotes_tell_empty_text_from_nothing() {
        let text = "a,b\r\n,\"\"\r\n\r\n\"x,\n\"\"y\"\"\",\n\"\",z";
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
            let text = "\"a\",b\n\n1,\"x\ny\"\n\n2,z\n".replace('\n', end);
            assert_eq!(read(&text).unwrap(), ["1:a|b", &format!("3:1|x{end}y"), "6:2|z"]);
        }
    }

    #[test]
    fn an_empty_line_in_a_file_of_one_column_is_not_passed_over() {
        assert_eq!(read("a\n1\n\n\"\"\n").unwrap(), ["1:a", "2:1", "3:bad", "4:"]);
    }
}
