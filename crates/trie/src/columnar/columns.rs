//! Taking rows apart into fields. [`super::assembly`] puts them together again.
//!
//! Every field has one integer for each row. The first four are the row's number, which is not stored, its fork, and the
//! two halves of its mask of columns that are not NULL. Each column then adds its own, as its [`Kind`] says. A NULL
//! repeats the value before it.

use super::{MALFORMED, strings};
use crate::{Shape, run::Item};
use std::ops::Range;
use troth_model::{
    Cell, Domain, Malformed, digest,
    row::{self, Cells},
    system::headers,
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
    pub fn of(shape: &Shape, items: &[Item], starts: &[usize]) -> Result<Self, Malformed> {
        let rows =
            items.iter().map(|item| row::decode_as_stored(&shape.table, item.row)).collect::<Result<Vec<_>, _>>()?;
        let mut forks = Vec::from_iter(items.iter().map(|item| i64::from(item.fork)));
        // A group's first fork is stored with its seal, and is far from the others.
        starts.iter().rev().for_each(|&row| forks[row] = forks[(row + 1).min(items.len() - 1)]);
        let mask = |row: &Cells| row.iter().rev().fold(0, |mask, cell| mask << 1 | u128::from(*cell != Cell::Null));
        let masks = Vec::from_iter(rows.iter().map(mask));
        let [low, high] = [0, 64].map(|shift| masks.iter().map(|mask| (mask >> shift) as i64).collect());
        let values = vec![(0..items.len() as i64).collect(), forks, low, high];

        let mut fields = Self { kinds: Vec::new(), values, strings: Vec::new() };
        for column in 0..shape.table.columns.len() {
            let cells = Vec::from_iter(rows.iter().map(|row| row[column]));
            let is_header = shape.id.table == headers::TABLE
                && cells.iter().all(|cell| matches!(cell, Cell::Bytes(bytes) if bytes.len() == HEADER_BYTES));
            let kind = match cells.iter().find(|&&cell| cell != Cell::Null) {
                None => Kind::Absent,
                Some(Cell::Bytes(_)) if is_header => Kind::Header,
                Some(Cell::Bytes(_)) => Kind::Bytes,
                Some(_) if column < 2 => Kind::Version,
                Some(_) => Kind::Integer,
            };
            fields.add(kind, &cells, starts);
        }
        Ok(fields)
    }

    fn add(&mut self, kind: Kind, cells: &[Cell], starts: &[usize]) {
        let integers =
            || filled(cells.iter().map(|cell| if let Cell::Int(value) = cell { Some(*value) } else { None }));
        let strings =
            || Vec::from_iter(cells.iter().map(|cell| if let Cell::Bytes(bytes) = cell { Some(*bytes) } else { None }));
        self.kinds.push(kind);
        match kind {
            Kind::Absent => {}
            Kind::Integer => self.values.push(integers()),
            Kind::Version => {
                let split = |version: i64| (version >> POSITION_BITS, version & ((1 << POSITION_BITS) - 1));
                let (heights, positions) = integers().into_iter().map(split).unzip();
                self.values.extend([heights, positions]);
            }
            Kind::Bytes => {
                let numbers = self.add_strings(&strings());
                self.values.push(filled(numbers.into_iter()));
            }
            Kind::Header => self.add_headers(&Vec::from_iter(strings().into_iter().flatten()), starts),
        }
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
        let mut numbers = strings::encode(&given, &mut self.strings).into_iter();
        values.iter().map(|value| value.and_then(|_| numbers.next())).collect()
    }
}

/// Gives each gap the value before it, or else the first.
fn filled(values: impl Iterator<Item = Option<i64>> + Clone) -> Vec<i64> {
    let first = values.clone().flatten().next().unwrap_or(0);
    Vec::from_iter(values.scan(first, |last, value| {
        *last = value.unwrap_or(*last);
        Some(*last)
    }))
}
