//! Notices a CSV file that was cut off within its last value, as by a download that stopped.
//!
//! Many whole files have no final line end, so that alone is no sign. The last value must also end unlike all those above
//! it, as `-12` does below `20.00`, or `04/03/20` below `03/03/2026`.

use super::{field::Field, record::Record};
use anyhow::{Result, ensure};

/// How the values of a file's last column have ended so far.
pub struct Endings {
    /// The place of the field that reads that column, if it holds amounts or times and they have all ended alike.
    field: Option<usize>,
    usual: Option<Ending>,
    has_been_empty: bool,
    /// Whether a value has ended in a zero, which a spreadsheet's general format would have dropped.
    keeps_zeros: bool,
}

/// The last group of digits in a value.
#[derive(Clone, Copy, PartialEq)]
pub struct Ending {
    /// What parts it from the digits before it.
    mark: u8,
    digits: usize,
}

impl Endings {
    pub fn new(fields: &[Field], width: usize) -> Self {
        let reads_last = |field: &Field| field.sources.iter().any(|source| source + 1 == width);
        let field = fields.iter().position(|f| reads_last(f) && (f.reads_amounts() || f.column.kind.is_time()));
        Self { field, usual: None, has_been_empty: false, keeps_zeros: false }
    }

    pub fn see(&mut self, fields: &[Field], record: &Record) {
        let Some(field) = self.field else { return };
        self.has_been_empty |= !fields[field].is_filled(record);
        let value = record.bytes(record.len() - 1);
        self.keeps_zeros |= value.iter().rfind(|byte| byte.is_ascii_digit()) == Some(&b'0');
        if !value.is_empty() && Ending::of(value).is_none_or(|ending| *self.usual.get_or_insert(ending) != ending) {
            self.field = None;
        }
    }

    pub fn check(&self, fields: &[Field], record: &Record) -> Result<()> {
        let (Some(field), Some(usual), true) = (self.field, self.usual, record.is_unterminated) else { return Ok(()) };
        let value = record.bytes(record.len() - 1);
        let may_lack_zeros =
            !self.keeps_zeros && fields[field].reads_amounts() && value.last().is_some_and(u8::is_ascii_digit);
        let is_whole = match Ending::of(value) {
            // The amount may stand in the other of two columns.
            _ if value.is_empty() => self.has_been_empty || fields[field].is_filled(record),
            Some(ending) if may_lack_zeros && ending.mark == usual.mark && !value.ends_with(b"0") => true,
            Some(ending) => ending.digits >= usual.digits && (ending.mark == usual.mark || ending.mark == b':'),
            // A single decimal place is what a spreadsheet leaves of 20.50, and it writes 5.00 as 5.
            None => may_lack_zeros || usual.digits == 1,
        };
        ensure!(
            is_whole,
            "the file ends in {:?} without a line end, and the values above are longer, so it may have been cut off; \
             get it again, or add a line end if it is whole",
            String::from_utf8_lossy(value)
        );
        Ok(())
    }
}

impl Ending {
    fn of(value: &[u8]) -> Option<Self> {
        let value = &value[..=value.iter().rposition(u8::is_ascii_digit)?];
        let digits = value.iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
        match value[..value.len() - digits] {
            [.., b'0'..=b'9', mark] => Some(Self { mark, digits }),
            _ => None,
        }
    }
}
