//! Taking rows apart into fields. [`super::assembly`] puts them together again.
//!
//! Every field has one integer for each row. The first four are the row's number, which is not stored, its fork, and the
//! two halves of its mask of columns that are not NULL. Each column then adds its own, as its [`Kind`] says. A NULL
//! repeats the value before it.

use super::{Care, MALFORMED, strings};
use crate::{Shape, run::Item, varint};
use std::ops::Range;
use troth_model::{
    ColumnId, Domain, Malformed, digest,
    system::headers,
    wire::{self, Reader},
};

pub const FORK_FIELD: usize = 1;
pub const MASK_FIELD: usize = 2;
pub const LEADING_FIELDS: usize = 4;
pub const COLUMNS_MAX: usize = u128::BITS as usize;

/// A version has its position in a block below its height.
pub const POSITION_BITS: u32 = 16;

/// Where the fields of a [`troth_model::Header`] are. If that layout changes, headers are only stored less compactly.
pub const HEADER_BYTES: usize = 194;
pub const HEADER_INTEGERS: [Range<usize>; 5] = [32..40, 40..48, 48..56, 56..64, 64..66];
pub const HEADER_HASHES: [Range<usize>; 5] = [HEADER_PARENT, 0..32, 98..130, 130..162, 162..194];
const HEADER_PARENT: Range<usize> = 66..98;
/// Stands for the number of a parent that is the hash of the header in the row before.
pub const CHAINED: i64 = -1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// It is NULL in every row, and has no field.
    Absent = 0,
    Integer = 1,
    /// A height and a position.
    Version = 2,
    /// The number of a string.
    Bytes = 3,
    /// Five integers, and then the numbers of five strings.
    Header = 4,
}

/// The rows of an image, taken apart.
pub struct Fields {
    pub kinds: Vec<Kind>,
    pub values: Vec<Vec<i64>>,
    /// The encoded strings of each field that has them.
    pub strings: Vec<u8>,
    care: Care,
}

impl Kind {
    pub fn of_tag(tag: u8) -> Result<Self, Malformed> {
        [Self::Absent, Self::Integer, Self::Version, Self::Bytes, Self::Header]
            .get(usize::from(tag))
            .copied()
            .ok_or(MALFORMED)
    }

    /// How many fields it has, and how many of those name strings.
    #[inline(always)]
    pub fn fields(self) -> (usize, usize) {
        match self {
            Self::Absent => (0, 0),
            Self::Integer => (1, 0),
            Self::Version => (2, 0),
            Self::Bytes => (1, 1),
            Self::Header => (HEADER_INTEGERS.len() + HEADER_HASHES.len(), HEADER_HASHES.len()),
        }
    }
}

impl Fields {
    /// `starts` has the first row of each group.
    pub fn of(shape: &Shape, items: &[Item], starts: &[usize], care: Care) -> Result<Self, Malformed> {
        let mut forks = Vec::from_iter(items.iter().map(|item| i64::from(item.fork)));
        // A group's first fork is stored with its seal, and is far from the others.
        starts.iter().rev().for_each(|&row| forks[row] = forks[(row + 1).min(items.len() - 1)]);
        // All rows are read a column at a time, so that no varint waits for the one before it.
        let mut readers = Vec::from_iter(items.iter().map(|item| Reader(item.row)));
        let mut masks = Vec::with_capacity(items.len());
        for reader in &mut readers {
            masks.push(reader.wide()?);
        }
        let [low, high] = [0, 64].map(|shift| masks.iter().map(|mask| (mask >> shift) as i64).collect());
        let (in_any, in_all) = masks.iter().fold((0, u128::MAX), |(any, all), mask| (any | mask, all & mask));
        let values = vec![(0..items.len() as i64).collect(), forks, low, high];

        let mut fields = Self { kinds: Vec::new(), values, strings: Vec::new(), care };
        for (place, column) in shape.table.columns.iter().enumerate() {
            let bit = 1 << place;
            let present = readers.iter_mut().zip(&masks).filter(|&(_, mask)| mask & bit != 0);
            let kind = if in_any & bit == 0 {
                Kind::Absent
            } else if column.kind.holds_bytes() {
                let mut strings = Vec::with_capacity(items.len());
                for (reader, _) in present {
                    strings.push(reader.bytes()?);
                }
                let is_header = |string: &&[u8]| string.len() == HEADER_BYTES;
                if shape.id.table == headers::TABLE && in_all & bit != 0 && strings.iter().all(is_header) {
                    fields.add_headers(&strings, starts);
                    Kind::Header
                } else {
                    let numbers = strings::encode(&strings, care, &mut fields.strings);
                    fields.values.push(filled(numbers, &masks, bit));
                    Kind::Bytes
                }
            } else {
                let mut integers = Vec::with_capacity(items.len());
                for (reader, _) in present {
                    integers.push(wire::from_zigzag(varint::read(reader)?));
                }
                let integers = filled(integers, &masks, bit);
                if place < ColumnId::HIDDEN {
                    fields.values.push(integers.iter().map(|version| version >> POSITION_BITS).collect());
                    fields.values.push(integers.iter().map(|version| version & ((1 << POSITION_BITS) - 1)).collect());
                    Kind::Version
                } else {
                    fields.values.push(integers);
                    Kind::Integer
                }
            };
            fields.kinds.push(kind);
        }
        readers.into_iter().try_for_each(Reader::finish).map(|()| fields)
    }

    fn add_headers(&mut self, headers: &[&[u8]], starts: &[usize]) {
        for span in HEADER_INTEGERS {
            let integer =
                |header: &&[u8]| header[span.clone()].iter().rfold(0, |high, &byte| high << 8 | i64::from(byte));
            self.values.push(headers.iter().map(integer).collect());
        }
        let is_chained = |row: usize| {
            starts.binary_search(&row).is_err()
                && digest(Domain::Header, headers[row - 1]).0 == headers[row][HEADER_PARENT]
        };
        for span in HEADER_HASHES {
            let hash = |row: usize| (span != HEADER_PARENT || !is_chained(row)).then(|| &headers[row][span.clone()]);
            let numbers = self.add_strings(&Vec::from_iter((0..headers.len()).map(hash)));
            self.values.push(numbers.into_iter().map(|number| number.unwrap_or(CHAINED)).collect());
        }
    }

    /// Returns the number of each string that is given.
    fn add_strings(&mut self, values: &[Option<&[u8]>]) -> Vec<Option<i64>> {
        let given = Vec::from_iter(values.iter().flatten().copied());
        let mut numbers = strings::encode(&given, self.care, &mut self.strings).into_iter();
        values.iter().map(|value| value.and_then(|_| numbers.next())).collect()
    }
}

/// A value for each row, from those `given` for the rows whose mask has this `bit`. Each other row gets the value before it,
/// or else the first.
fn filled(given: Vec<i64>, masks: &[u128], bit: u128) -> Vec<i64> {
    if given.len() == masks.len() {
        return given;
    }
    let mut count = 0;
    Vec::from_iter(masks.iter().map(|mask| {
        count += usize::from(mask & bit != 0);
        given[count.saturating_sub(1)]
    }))
}
