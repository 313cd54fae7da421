//! The data of COPY to rows.
//!
//! A CSV library would not do: to PostgreSQL an empty field is NULL only if it has no quotes, and quotes may open anywhere in one.

use super::{Format, Header, Options, SIGNATURE};
use crate::{
    problem::{Checked, Problem},
    types::{Field, Row, binary},
};
use bytes::Buf;

/// Gives each row to `take`. An error, also one from there, names the row.
pub fn decode(
    data: &[u8],
    options: &Options,
    fields: &[Field],
    mut take: impl FnMut(Row) -> Checked<()>,
) -> Checked<()> {
    let mut decoder = Decoder { rest: data, options, fields, line_end: None };
    decoder.header()?;
    for number in 1.. {
        let in_row = |problem: Problem| problem.within(format!("row {number} of the COPY"));
        let Some(row) = decoder.row().map_err(in_row)? else { break };
        take(row).map_err(in_row)?;
    }
    // PostgreSQL drops such text without a word.
    if decoder.rest.is_empty() { Ok(()) } else { Err(malformed("there is data after the end-of-copy marker")) }
}

struct Decoder<'a> {
    rest: &'a [u8],
    options: &'a Options,
    fields: &'a [Field],
    /// That of the first line. Any other is more likely a part of a value that lacks its escape.
    line_end: Option<&'static [u8]>,
}

/// One value of a line.
struct Value {
    text: String,
    is_spelt_as_null: bool,
}

impl Decoder<'_> {
    fn header(&mut self) -> Checked<()> {
        if self.options.format == Format::Binary {
            return self.binary_header().ok_or_else(|| malformed("the data does not begin as binary COPY does"));
        } else if self.options.header == Header::Absent {
            return Ok(());
        }
        let names = self.line()?.unwrap_or_default();
        let is_match = names.iter().map(|name| &name.text).eq(self.fields.iter().map(|field| &field.name));
        if self.options.header == Header::Matching && !is_match {
            return Err(malformed("the header does not name the columns in their order"));
        }
        Ok(())
    }

    fn binary_header(&mut self) -> Option<()> {
        self.rest = self.rest.strip_prefix(SIGNATURE)?;
        self.rest.try_get_u32().ok().filter(|flags| flags >> 16 == 0)?;
        let extension = self.rest.try_get_u32().ok()?;
        self.rest.split_off(..extension as usize).map(drop)
    }

    fn row(&mut self) -> Checked<Option<Row>> {
        if self.options.format == Format::Binary {
            return self.binary_row();
        }
        let Some(values) = self.line()? else { return Ok(None) };
        self.check_count(values.len())?;
        let Options { null, force_null, force_not_null, .. } = self.options;
        let row = values.into_iter().zip(self.fields).map(|(Value { text, is_spelt_as_null }, field)| {
            let is_null = match is_spelt_as_null {
                true => !force_not_null.contains(field),
                false => text == *null && force_null.contains(field),
            };
            (!is_null).then_some(text)
        });
        Ok(Some(row.collect()))
    }

    fn binary_row(&mut self) -> Checked<Option<Row>> {
        let cut_off = || malformed("the data ends in the middle of a row");
        if self.rest.is_empty() {
            return Ok(None);
        }
        match self.rest.try_get_u16().map_err(|_| cut_off())? {
            u16::MAX => return Ok(None),
            count => self.check_count(count.into())?,
        }
        let value = |Field { name, oid }: &Field| match self.rest.try_get_u32().map_err(|_| cut_off())? {
            u32::MAX => Ok(None),
            length => {
                let bytes = self.rest.split_off(..length as usize).ok_or_else(cut_off)?;
                let wrong =
                    || Problem::new("22P03", format!("the value of `{name}` is not in its type's binary format"));
                binary::read(*oid, bytes).map(Some).ok_or_else(wrong)
            }
        };
        self.fields.iter().map(value).collect::<Checked<_>>().map(Some)
    }

    fn check_count(&self, count: usize) -> Checked<()> {
        let wanted = self.fields.len();
        if count == wanted { Ok(()) } else { Err(malformed(&format!("there are {count} values for {wanted} columns"))) }
    }

    /// `None` at the end of the data.
    fn line(&mut self) -> Checked<Option<Vec<Value>>> {
        match self.rest {
            [] => return Ok(None),
            [b'\\', b'.', b'\r' | b'\n', ..] => {
                self.rest.advance(2);
                return self.end_line().map(|()| None);
            }
            _ => {}
        }
        let mut values = vec![self.value()?];
        while self.next_if(|byte| byte == self.options.delimiter).is_some() {
            if values.len() > crate::types::FIELDS_MAX {
                return Err(malformed("there are more values than a table can have columns"));
            }
            values.push(self.value()?);
        }
        self.end_line().map(|()| Some(values))
    }

    fn end_line(&mut self) -> Checked<()> {
        let ends: [&'static [u8]; 3] = [b"\r\n", b"\n", b"\r"];
        let Some(end) = ends.into_iter().find(|end| self.rest.starts_with(end)) else { return Ok(()) };
        self.rest.advance(end.len());
        if *self.line_end.get_or_insert(end) == end {
            return Ok(());
        }
        Err(malformed("this line does not end as the first does").hint("escape or quote a line break inside a value"))
    }

    fn value(&mut self) -> Checked<Value> {
        let (start, mut text) = (self.rest, Vec::new());
        let Options { format, delimiter, quote, ref null, .. } = *self.options;
        while let Some(byte) = self.next_if(|byte| ![delimiter, b'\n', b'\r'].contains(&byte)) {
            match format {
                Format::Csv if byte == quote => self.quoted(&mut text)?,
                Format::Text if byte == b'\\' => text.push(self.escaped()?),
                _ => text.push(byte),
            }
        }
        let text = String::from_utf8(text).map_err(|_| {
            Problem::new("22021", "the data is not text in UTF-8")
                .hint("convert the file, or use troth import --encoding")
        })?;
        Ok(Value { text, is_spelt_as_null: start[..start.len() - self.rest.len()] == *null.as_bytes() })
    }

    /// Reads on to the closing quote.
    fn quoted(&mut self, text: &mut Vec<u8>) -> Checked<()> {
        let Options { quote, escape, .. } = *self.options;
        loop {
            let byte = self.rest.try_get_u8().map_err(|_| malformed("a quoted value is not closed"))?;
            match self.next_if(|next| byte == escape && (next == quote || next == escape)) {
                None if byte == quote => return Ok(()),
                escaped => text.push(escaped.unwrap_or(byte)),
            }
        }
    }

    /// Reads what follows a backslash.
    fn escaped(&mut self) -> Checked<u8> {
        if let Some(byte) = self.digits(8, 3) {
            return Ok(byte);
        }
        Ok(match self.rest.try_get_u8().map_err(|_| malformed("the data ends in a backslash"))? {
            b'.' => return Err(malformed("the end-of-copy marker is not alone on its line")),
            b'x' => self.digits(16, 2).unwrap_or(b'x'),
            byte => b"btnvfr".iter().position(|&letter| letter == byte).map_or(byte, |n| 8 + n as u8),
        })
    }

    fn digits(&mut self, radix: u32, count_max: usize) -> Option<u8> {
        let digit = |byte| char::from(byte).to_digit(radix);
        let digits = (0..count_max).map_while(|_| digit(self.next_if(|byte| digit(byte).is_some())?));
        digits.reduce(|number, digit| number * radix + digit).map(|number| number as u8)
    }

    fn next_if(&mut self, test: impl FnOnce(u8) -> bool) -> Option<u8> {
        self.rest.first().copied().filter(|&byte| test(byte)).inspect(|_| self.rest.advance(1))
    }
}

fn malformed(problem: &str) -> Problem {
    Problem::new("22P04", problem)
}
