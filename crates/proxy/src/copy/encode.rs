//! Rows to the data of COPY, byte for byte as PostgreSQL writes it.

use super::{Format, Header, Options, SIGNATURE};
use crate::{
    problem::Checked,
    types::{self, Field, Row},
};
use bytes::{BufMut, BytesMut};

impl Options {
    /// What comes before the first row.
    pub fn header(&self, fields: &[Field]) -> BytesMut {
        let mut out = BytesMut::new();
        if self.format == Format::Binary {
            out.put_slice(SIGNATURE);
            // No flags and no extension.
            out.put_u64(0);
        } else if self.header != Header::Absent {
            self.put_line(fields.iter().map(|field| (Some(field.name.as_str()), false)), &mut out);
        }
        out
    }

    pub fn put_row(&self, row: Row, fields: &[Field], out: &mut BytesMut) -> Checked<()> {
        if self.format == Format::Binary {
            out.put_i16(fields.len() as i16);
            return types::put_values(row, fields, |_| true, out);
        }
        let values = row.iter().zip(fields).map(|(text, field)| (text.as_deref(), self.force_quote.contains(field)));
        self.put_line(values, out);
        Ok(())
    }

    pub fn put_trailer(&self, out: &mut BytesMut) {
        if self.format == Format::Binary {
            out.put_i16(-1);
        }
    }

    /// Each value comes with whether it must be quoted.
    fn put_line<'a>(&self, values: impl ExactSizeIterator<Item = (Option<&'a str>, bool)>, out: &mut BytesMut) {
        let is_alone = values.len() == 1;
        for (n, (text, is_forced)) in values.enumerate() {
            out.extend((n > 0).then_some(self.delimiter));
            match text {
                None => out.put_slice(self.null.as_bytes()),
                Some(text) if self.format == Format::Text => self.put_escaped(text, out),
                // A line of `\.` alone would end the data.
                Some(text) => self.put_csv(text, is_forced || (is_alone && text == "\\."), out),
            }
        }
        out.put_u8(b'\n');
    }

    fn put_escaped(&self, text: &str, out: &mut BytesMut) {
        for byte in text.bytes() {
            match byte {
                8..=13 => out.put_slice(&[b'\\', b"btnvfr"[usize::from(byte - 8)]]),
                _ if byte == b'\\' || byte == self.delimiter => out.put_slice(&[b'\\', byte]),
                _ => out.put_u8(byte),
            }
        }
    }

    fn put_csv(&self, text: &str, is_forced: bool, out: &mut BytesMut) {
        let is_special = |byte| [self.delimiter, self.quote, b'\n', b'\r'].contains(&byte);
        if !is_forced && text != self.null && !text.bytes().any(is_special) {
            return out.put_slice(text.as_bytes());
        }
        out.put_u8(self.quote);
        for byte in text.bytes() {
            out.extend((byte == self.quote || byte == self.escape).then_some(self.escape));
            out.put_u8(byte);
        }
        out.put_u8(self.quote);
    }
}
