//! Taking rows apart into fields, and putting them together again.
//!
//! Every field has one integer for each row. The first four are the row's number, which is not stored, its fork, and the
//! two halves of its mask of columns that are not NULL. Each column then adds its own, as its [`Kind`] says. A NULL
//! repeats the value before it.

use super::{
    GROUP_ROWS_MAX, MALFORMED,
    integers::GroupValues,
    strings::{self, OpenStrings},
};
use crate::{Shape, run::Item, varint};
use std::{iter, ops::Range};
use troth_model::{
    Cell, Domain, Malformed, digest,
    row::{self, Cells},
    system::headers,
    wire,
};

pub const FORK_FIELD: usize = 1;
const MASK_FIELD: usize = 2;
pub const LEADING_FIELDS: usize = 4;
pub const COLUMNS_MAX: usize = u128::BITS as usize;

/// A version has its position in a block below its height.
const POSITION_BITS: u32 = 16;

/// Where the fields of a [`troth_model::Header`] are. If that layout changes, headers are only stored less compactly.
const HEADER_BYTES: usize = 194;
const HEADER_INTEGERS: [Range<usize>; 5] = [32..40, 40..48, 48..56, 56..64, 64..66];
const HEADER_HASHES: [Range<usize>; 5] = [HEADER_PARENT, 0..32, 98..130, 130..162, 162..194];
const HEADER_PARENT: Range<usize> = 66..98;
/// Stands for the number of a parent that is the hash of the header in the row before.
const CHAINED: i64 = -1;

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

/// The rows of one group, one after another.
pub struct GroupRows<'a> {
    pub bytes: &'a mut Vec<u8>,
    /// Where each row ends in `bytes`.
    pub ends: &'a mut [u32],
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
        let rows = items.iter().map(|item| row::decode(&shape.table, item.row)).collect::<Result<Vec<_>, _>>()?;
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

impl GroupRows<'_> {
    /// Appends a row for each of `ends`. It fails before it would have over `bytes_max` in all.
    pub fn assemble(
        self,
        kinds: &[Kind],
        fields: &[GroupValues],
        strings: &[OpenStrings],
        bytes_max: usize,
    ) -> Result<(), Malformed> {
        let Self { bytes, ends } = self;
        let room = self::room(kinds, fields, strings, ends.len(), bytes_max.saturating_sub(bytes.len()))?;
        let mut end = bytes.len();
        bytes.resize(end + room, 0);
        let mut header = [0; HEADER_BYTES];
        for (row, row_end) in ends.iter_mut().enumerate().take(GROUP_ROWS_MAX) {
            let mut mask = mask_at(fields, row);
            end = put_mask(bytes, end, mask);
            let (mut field, mut string) = (LEADING_FIELDS, 0);
            for &kind in kinds {
                let is_present = mask & 1 == 1;
                mask >>= 1;
                // Integers are by far the most frequent.
                if kind == Kind::Integer {
                    if is_present {
                        end = varint::put(bytes, end, wire::to_zigzag(fields[field][row]));
                    }
                    field += 1;
                    continue;
                }
                if is_present {
                    end = match kind {
                        Kind::Version => {
                            let version = fields[field][row] << POSITION_BITS | fields[field + 1][row];
                            varint::put(bytes, end, wire::to_zigzag(version))
                        }
                        Kind::Bytes => put_bytes(bytes, end, strings[string].get(fields[field][row])?),
                        Kind::Header => {
                            next_header(&mut header, &fields[field..], &strings[string..], row)?;
                            put_bytes(bytes, end, &header)
                        }
                        Kind::Absent | Kind::Integer => return Err(MALFORMED),
                    };
                }
                field += kind.fields().0;
                string += kind.fields().1;
            }
            *row_end = end as u32;
        }
        bytes.truncate(end);
        Ok(())
    }
}

/// Enough bytes for so many rows. It fails if their strings alone exceed `bytes_max`.
fn room(
    kinds: &[Kind],
    fields: &[GroupValues],
    strings: &[OpenStrings],
    rows: usize,
    bytes_max: usize,
) -> Result<usize, Malformed> {
    let (mut field, mut string, mut string_bytes) = (LEADING_FIELDS, 0, 0);
    for (column, &kind) in kinds.iter().enumerate() {
        for row in (0..rows).take_while(|_| kind.fields().1 > 0).filter(|&row| mask_at(fields, row) >> column & 1 == 1)
        {
            string_bytes +=
                if kind == Kind::Header { HEADER_BYTES } else { strings[string].get(fields[field][row])?.len() };
        }
        field += kind.fields().0;
        string += kind.fields().1;
    }
    // A mask takes as much room as two numbers.
    let numbers = rows * (kinds.len() + 2);
    if string_bytes <= bytes_max { Ok(string_bytes + numbers * varint::ROOM_BYTES) } else { Err(MALFORMED) }
}

#[inline(always)]
fn mask_at(fields: &[GroupValues], row: usize) -> u128 {
    u128::from(fields[MASK_FIELD][row] as u64) | u128::from(fields[MASK_FIELD + 1][row] as u64) << 64
}

#[inline(always)]
fn put_mask(out: &mut [u8], start: usize, mask: u128) -> usize {
    if let Ok(mask) = u64::try_from(mask) {
        return varint::put(out, start, mask);
    }
    let mut wide = Vec::new();
    wire::put_wide(&mut wide, mask);
    out[start..][..wide.len()].copy_from_slice(&wide);
    start + wide.len()
}

#[inline(always)]
fn put_bytes(out: &mut [u8], start: usize, value: &[u8]) -> usize {
    let start = varint::put(out, start, value.len() as u64);
    out[start..][..value.len()].copy_from_slice(value);
    start + value.len()
}

/// Replaces the header of the row before by this row's. `fields` and `strings` start with those of the column.
fn next_header(
    header: &mut [u8; HEADER_BYTES],
    fields: &[GroupValues],
    strings: &[OpenStrings],
    row: usize,
) -> Result<(), Malformed> {
    let (integers, numbers) = fields.split_at(HEADER_INTEGERS.len());
    // The parent comes first, while the header is still the old one.
    for (span, (numbers, strings)) in iter::zip(HEADER_HASHES, iter::zip(numbers, strings)) {
        let hash = match numbers[row] {
            CHAINED => digest(Domain::Header, header).0,
            number => strings.get(number)?.try_into().map_err(|_| MALFORMED)?,
        };
        header[span].copy_from_slice(&hash);
    }
    for (span, values) in iter::zip(HEADER_INTEGERS, integers) {
        header[span.clone()].copy_from_slice(&values[row].to_le_bytes()[..span.len()]);
    }
    Ok(())
}
