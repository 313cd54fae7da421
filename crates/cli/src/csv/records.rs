//! CSV records, with two things that the `csv` crate hides: whether an empty field was quoted, which tells empty text
//! from NULL, and whether a quote was never closed, which would silently swallow the rest of the file.

use anyhow::{Result, bail};
use csv_core::ReadFieldResult;
use std::{
    io::{BufRead, BufReader, Chain, Read},
    ops::Range,
};
use troth_model::row;

/// Room for the longest row, even if it is written in hex.
const RECORD_BYTES_MAX: usize = 4 * row::BYTES_MAX;

pub struct Records<R> {
    /// Ends in a line break, so a field that runs into the end can only be in open quotes.
    input: BufReader<Chain<R, &'static [u8]>>,
    parser: csv_core::Reader,
    bytes: Vec<u8>,
    /// `None` for a field with nothing in it, not even quotes.
    fields: Vec<Option<Range<usize>>>,
    line: u64,
}

impl<R: Read> Records<R> {
    pub fn new(input: R) -> Self {
        let input = BufReader::with_capacity(1 << 18, input.chain(b"\n".as_slice()));
        Self { input, parser: csv_core::Reader::new(), bytes: vec![0; RECORD_BYTES_MAX], fields: Vec::new(), line: 1 }
    }

    /// Moves to the next record, and says whether there is one.
    pub fn advance(&mut self) -> Result<bool> {
        self.fields.clear();
        if self.skip_line_breaks()? {
            self.line = self.parser.line();
        }
        let (mut start, mut end, mut is_quoted) = (0, 0, false);
        loop {
            let input = self.input.fill_buf()?;
            let (result, read, written) = self.parser.read_field(input, &mut self.bytes[end..]);
            let is_at_end = input.is_empty();
            end += written;
            is_quoted |= start == end && input[..read].contains(&b'"');
            self.input.consume(read);
            match result {
                ReadFieldResult::InputEmpty => {}
                ReadFieldResult::End => return Ok(false),
                ReadFieldResult::Field { .. } if is_at_end => bail!("a quote is never closed; close it, or double it"),
                ReadFieldResult::Field { record_end } if self.fields.len() < RECORD_BYTES_MAX => {
                    self.fields.push((start < end || is_quoted).then_some(start..end));
                    (start, is_quoted) = (end, false);
                    if record_end {
                        return Ok(true);
                    }
                }
                _ => bail!("the record is over {} KiB; is a quote left open?", RECORD_BYTES_MAX >> 10),
            }
        }
    }

    pub fn fields(&self) -> impl ExactSizeIterator<Item = Option<&[u8]>> {
        self.fields.iter().map(|field| field.clone().map(|range| &self.bytes[range]))
    }

    /// Where the record starts, counted from 1.
    pub fn line(&self) -> u64 {
        self.line
    }

    /// The parser would skip them too, but only after the record's line had been noted. Says whether more follows.
    fn skip_line_breaks(&mut self) -> Result<bool> {
        while let Some(&byte @ (b'\r' | b'\n')) = self.input.fill_buf()?.first() {
            self.parser.set_line(self.parser.line() + u64::from(byte == b'\n'));
            self.input.consume(1);
        }
        Ok(!self.input.buffer().is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each record as its line and its fields, with `-` for none.
    fn read(text: &str) -> Result<Vec<String>> {
        let (mut records, mut all) = (Records::new(text.as_bytes()), Vec::new());
        while records.advance()? {
            let fields: Vec<_> =
                records.fields().map(|field| field.map_or("-".into(), String::from_utf8_lossy)).collect();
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
    }
}
