//! One record of a CSV file, or one row of a sheet.

use super::number::Sign;
use anyhow::{Result, bail};
use std::{borrow::Cow, ops::Range, sync::Arc};
use unicode_normalization::UnicodeNormalization;

pub const NOT_UTF_8: &str = "this is not UTF-8; name the file's encoding, as in --encoding windows-1252";

#[derive(Clone, Default)]
pub struct Record {
    pub text: Vec<u8>,
    pub fields: Vec<(Range<usize>, Form)>,
    /// The fields of a sheet whose formats show a currency.
    pub currencies: Vec<(usize, Arc<str>)>,
    /// Those whose formats show CR or DR, or a minus on a positive number.
    pub marks: Vec<(usize, Sign)>,
    /// The cells of earlier rows that are merged down into this one.
    pub merged: Vec<MergedCell>,
    /// Its workbook counts days from another year than 1900.
    pub has_other_epoch: bool,
    /// Some field of a CSV record is in quotes.
    pub has_quotes: bool,
    /// Why its fields cannot be told apart.
    pub flaw: Option<&'static str>,
    /// Where it starts, counted from 1.
    pub line: u64,
    pub last_line: u64,
    /// The file ends in its last field, with neither a closing quote nor a line end.
    pub is_unterminated: bool,
    /// How often the header was repeated above it, as it is where exports were joined.
    pub part: u64,
}

#[derive(Clone)]
pub struct MergedCell {
    pub field: usize,
    /// Where it starts.
    pub line: u64,
    pub text: Arc<[u8]>,
    pub form: Form,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Form {
    /// There is nothing in the field, not even quotes.
    Nothing,
    Text,
    /// A sheet's number. It has a decimal point and no separators, however the sheet shows it.
    Number,
    /// A sheet's date or time, in ISO 8601.
    Time,
    /// A sheet's cell that holds no value. Its text is the reason.
    Error,
}

impl Record {
    pub fn len(&self) -> usize {
        self.fields.len()
    }

    pub fn check(&self) -> Result<()> {
        self.flaw.map_or(Ok(()), |flaw| bail!(flaw))
    }

    /// A field beyond the last is empty.
    pub fn bytes(&self, field: usize) -> &[u8] {
        self.fields.get(field).map_or(&[], |(range, _)| &self.text[range.clone()])
    }

    pub fn form(&self, field: usize) -> Form {
        self.fields.get(field).map_or(Form::Nothing, |(_, form)| *form)
    }

    pub fn currency(&self, field: usize) -> Option<&str> {
        self.currencies.iter().find(|(other, _)| *other == field).map(|(_, currency)| &**currency)
    }

    /// Gives its fields the values of the cells that are merged into them, if those start below the header.
    pub fn fill_merged(&mut self, header_line: u64) {
        self.merged.retain(|cell| cell.line > header_line && cell.field < self.fields.len());
        for cell in &self.merged {
            self.fields[cell.field] = (self.text.len()..self.text.len() + cell.text.len(), cell.form);
            self.text.extend(&*cell.text);
        }
    }

    /// Whether the field has its value from a cell above.
    pub fn is_merged(&self, field: usize) -> bool {
        self.merged.iter().any(|cell| cell.field == field)
    }

    /// Empties again those of the chosen fields that have their values from a cell above.
    pub fn unmerge(&mut self, is_chosen: impl Fn(usize) -> bool) {
        for cell in self.merged.extract_if(.., |cell| is_chosen(cell.field)) {
            if let Some(field) = self.fields.get_mut(cell.field) {
                *field = (0..0, Form::Nothing);
            }
        }
    }

    pub fn str(&self, field: usize) -> Result<&str> {
        match str::from_utf8(self.bytes(field)) {
            Ok(reason) if self.form(field) == Form::Error => bail!("{reason}"),
            Ok(text) => Ok(text),
            Err(_) => bail!(NOT_UTF_8),
        }
    }

    /// Whether the field holds more than spaces.
    pub fn is_filled(&self, field: usize) -> bool {
        !self.bytes(field).trim_ascii().is_empty()
    }

    pub fn filled_fields(&self) -> impl DoubleEndedIterator<Item = usize> {
        (0..self.len()).filter(|&field| self.is_filled(field))
    }

    /// The number of fields up to the last that is filled.
    pub fn filled_len(&self) -> usize {
        self.filled_fields().next_back().map_or(0, |last| last + 1)
    }

    pub fn is_blank(&self) -> bool {
        self.flaw.is_none() && self.filled_fields().next().is_none()
    }

    /// Whether the field begins as a number or a date does, with a digit before any letter.
    pub fn is_figure(&self, field: usize) -> bool {
        let text = String::from_utf8_lossy(self.bytes(field));
        text.chars().find(|character| character.is_alphanumeric()).is_some_and(char::is_numeric)
    }

    /// The fields with more letters than an amount, a time or the code of a currency has.
    pub fn worded_fields(&self) -> impl Iterator<Item = usize> {
        (0..self.len()).filter(|&field| {
            let bytes = self.bytes(field);
            bytes.iter().filter(|byte| byte.is_ascii_alphabetic()).nth(3).is_some()
                || bytes.get(..3).is_some_and(|start| start.eq_ignore_ascii_case(b"sum"))
        })
    }
}

/// Names and labels are compared without regard to letter case, to how accents are encoded, and to spaces, hyphens or
/// underscores between words.
pub fn is_alike(one: &str, other: &str) -> bool {
    fn letters(text: &str) -> impl Iterator<Item = char> {
        let words = text.split_whitespace().flat_map(|word| word.nfc().chain([' ']));
        words.map(|letter| if matches!(letter, '_' | '-') { ' ' } else { letter }).flat_map(char::to_lowercase)
    }
    letters(one).eq(letters(other))
}

/// The place of the name that equals `wanted`, or else of the only one that is like it.
pub fn find_name<'a>(names: impl Iterator<Item = &'a String> + Clone, wanted: &str) -> Option<usize> {
    names.clone().position(|name| name == wanted).or_else(|| {
        let mut alike = names.enumerate().filter(|(_, name)| is_alike(name, wanted));
        alike.next().filter(|_| alike.next().is_none()).map(|(place, _)| place)
    })
}

/// Writes the full-width digits and marks of East Asian texts in ASCII.
pub fn narrow(text: &str) -> Cow<'_, str> {
    let is_wide = |letter| matches!(letter, '\u{ff01}'..='\u{ff5e}' | '￠'..='￦');
    if text.contains(is_wide) { text.nfkc().collect() } else { text.into() }
}

/// Makes `Amount GBP` of `AmountGBP`.
pub fn split_camel_case(name: &str) -> String {
    let mut spaced = String::new();
    for letter in name.chars() {
        if letter.is_uppercase() && spaced.ends_with(char::is_lowercase) {
            spaced.push(' ');
        }
        spaced.push(letter);
    }
    spaced
}
