//! Notices a UTF-8 file that is read in another encoding, which turns `é` into `Ã©`. It never changes how a file is read.

use super::record::Record;
use anyhow::{Result, bail};
use encoding_rs::Encoding;

pub struct Mojibake {
    encoding: &'static Encoding,
    /// Whether every field so far is valid UTF-8 as well.
    may_be_utf_8: bool,
    /// An earlier export in the file is refused.
    is_settled: bool,
    /// The first line that makes sense in UTF-8, with a field as it was read and as it would be.
    example: Option<(u64, String, String)>,
}

impl Mojibake {
    pub fn new(encoding: &'static Encoding) -> Self {
        Self { encoding, may_be_utf_8: encoding.is_ascii_compatible(), is_settled: false, example: None }
    }

    pub fn see(&mut self, record: &Record) {
        if self.is_settled || !self.may_be_utf_8 || record.text.is_ascii() {
            return;
        }
        // Some ordinary pairs, such as É’ and ß“, are the UTF-8 of a rare letter. So are many Chinese characters.
        let is_telling = |letter| match letter {
            '\u{a0}'..='\u{ff}' | '\u{800}'.. => true,
            '\u{100}'..='\u{23f}' | '\u{300}'..='\u{6ff}' => self.encoding.is_single_byte(),
            _ => false,
        };
        for read in (0..record.len()).map(|field| String::from_utf8_lossy(record.bytes(field))) {
            let mut bytes = self.encoding.encode(&read).0.into_owned();
            // The last byte of à is read as a space, which the field has then lost.
            if str::from_utf8(&bytes).is_err_and(|error| error.error_len().is_none())
                && String::from_utf8_lossy(&record.text).contains(&format!("{read}\u{a0}"))
            {
                bytes.push(0xa0);
            }
            match String::from_utf8(bytes) {
                Ok(meant) if meant.contains(is_telling) => {
                    self.example.get_or_insert_with(|| (record.line, read.into(), meant));
                }
                Ok(_) => {}
                Err(_) => self.may_be_utf_8 &= read.contains(char::REPLACEMENT_CHARACTER),
            }
        }
    }

    /// Judges the next of several joined exports by itself, unless this one is refused.
    pub fn end_export(&mut self) {
        if self.check().is_ok() {
            *self = Self::new(self.encoding);
        } else {
            self.is_settled = true;
        }
    }

    /// Call it after the last record.
    pub fn check(&self) -> Result<()> {
        let Some((line, read, meant)) = self.example.as_ref().filter(|_| self.may_be_utf_8) else { return Ok(()) };
        bail!(
            "line {line} has {read:?} in {}, but the whole export is valid UTF-8, in which that is {meant:?}; give \
             --encoding utf-8, or else save the file as UTF-8 first",
            self.encoding.name()
        )
    }
}
