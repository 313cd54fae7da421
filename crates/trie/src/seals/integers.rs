//! Adding up summaries of integers without encoding and decoding them at every level.
//!
//! A server makes about eighty summaries for each row that it writes, and most tries summarise only integers. The bytes
//! that come out are those of [`Layout::summarise`] and [`Layout::merge`], which clients use and which define them.

use crate::varint;
use smallvec::SmallVec;
use troth_model::{
    Layout, Malformed,
    wire::{self, Reader},
};

const IMPOSSIBLE: Malformed = Malformed("summary");

/// What a summary says of one integer column. With no values, the least is above the greatest, so any value replaces both.
#[derive(Clone, Copy)]
pub struct IntegerBounds {
    values: u64,
    least: i64,
    greatest: i64,
    sum: i128,
}

/// A decoded summary of a layout that [has only integers](has_only_integers), in memory that its caller provides.
pub struct IntegerSummary<'a> {
    pub layout: &'a Layout,
    pub count: u64,
    /// One for each of the layout's slots.
    pub columns: &'a mut [IntegerBounds],
}

/// What a summary needs to know of one of its table's columns.
#[derive(Clone, Copy, PartialEq)]
pub enum RowColumn {
    Bytes,
    Integer,
    Summarised { slot: u8 },
}

pub type RowColumns = SmallVec<[RowColumn; 24]>;

pub fn has_only_integers(layout: &Layout) -> bool {
    layout.slots.iter().all(|slot| slot.bytes_kept.is_none())
}

/// The table's columns up to the last that is summarised, or `None` unless each slot has an integer column of its own.
pub fn row_columns(layout: &Layout, holds_bytes: impl Iterator<Item = bool>) -> Option<RowColumns> {
    let width = layout.slots.iter().map(|slot| slot.column.index() + 1).max().unwrap_or(0);
    let kind = |holds_bytes| if holds_bytes { RowColumn::Bytes } else { RowColumn::Integer };
    let mut columns = RowColumns::from_iter(holds_bytes.take(width).map(kind));
    for (number, slot) in layout.slots.iter().enumerate() {
        let column = columns.get_mut(slot.column.index()).filter(|column| **column == RowColumn::Integer)?;
        *column = RowColumn::Summarised { slot: number.try_into().ok()? };
    }
    has_only_integers(layout).then_some(columns)
}

/// The room that [`IntegerSummary::encode`] needs. A slot has up to three numbers and a sum, which is as long as two.
#[inline]
pub fn room_bytes(layout: &Layout) -> usize {
    (1 + 5 * layout.slots.len()) * varint::ROOM_BYTES
}

impl IntegerBounds {
    pub const NO_VALUES: Self = Self { values: 0, least: i64::MAX, greatest: i64::MIN, sum: 0 };

    #[inline(always)]
    fn add_bounds(&mut self, values: u64, least: i64, greatest: i64) {
        self.values = self.values.wrapping_add(values);
        self.least = self.least.min(least);
        self.greatest = self.greatest.max(greatest);
    }
}

impl IntegerSummary<'_> {
    /// Makes an empty summary that of one encoded row. `columns` come from [`row_columns`].
    #[inline]
    pub fn set_to_row(&mut self, columns: &[RowColumn], row: &[u8]) -> Result<(), Malformed> {
        self.count = 1;
        read_row(columns, row, self.columns)
    }

    /// Adds the rows of another decoded summary.
    #[inline]
    pub fn add(&mut self, count: u64, columns: &[IntegerBounds]) -> Result<(), Malformed> {
        self.count = self.count.checked_add(count).ok_or(IMPOSSIBLE)?;
        for (own, other) in self.columns.iter_mut().zip(columns) {
            own.add_bounds(other.values, other.least, other.greatest);
            own.sum = own.sum.wrapping_add(other.sum);
        }
        Ok(())
    }

    /// Adds the rows of the summary that `bytes` start with. It is quickest if a few more bytes follow.
    #[inline]
    pub fn add_encoded(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        let count = add_encoded(self.layout, bytes, self.columns)?;
        self.add(count, &[])
    }

    /// Writes the summary, which has at least one row, at the start of `buffer`, which has [`room_bytes`].
    #[inline]
    pub fn encode<'b>(&self, buffer: &'b mut [u8]) -> &'b [u8] {
        let length = encode(self, buffer);
        &buffer[..length]
    }
}

#[inline(always)]
fn read_row(columns: &[RowColumn], row: &[u8], bounds: &mut [IntegerBounds]) -> Result<(), Malformed> {
    let mut reader = Reader(row);
    let mut present = read_wide(&mut reader)?;
    for column in columns {
        match column {
            _ if present & 1 == 0 => {}
            RowColumn::Bytes => _ = reader.bytes()?,
            RowColumn::Integer => _ = varint::read(&mut reader)?,
            RowColumn::Summarised { slot } => {
                let value = wire::from_zigzag(varint::read(&mut reader)?);
                bounds[usize::from(*slot)] =
                    IntegerBounds { values: 1, least: value, greatest: value, sum: value.into() };
            }
        }
        present >>= 1;
    }
    Ok(())
}

/// Returns the summary's number of rows.
#[inline(always)]
fn add_encoded(layout: &Layout, bytes: &[u8], columns: &mut [IntegerBounds]) -> Result<u64, Malformed> {
    let mut reader = Reader(bytes);
    let count = varint::read(&mut reader)?;
    for (slot, column) in layout.slots.iter().zip(columns) {
        let nulls = if slot.nullable { varint::read(&mut reader)? } else { 0 };
        let values = count.checked_sub(nulls).ok_or(IMPOSSIBLE)?;
        if values == 0 {
            continue;
        }
        let least = wire::from_zigzag(varint::read(&mut reader)?);
        let span = if values > 1 { varint::read(&mut reader)? } else { 0 };
        column.add_bounds(values, least, least.wrapping_add(span as i64));
        if slot.summed {
            let excess = if span > 0 { read_wide(&mut reader)? } else { 0 };
            column.sum = column.sum.wrapping_add(i128::from(least) * i128::from(values)).wrapping_add(excess as i128);
        }
    }
    if count > 0 { Ok(count) } else { Err(IMPOSSIBLE) }
}

/// Returns the summary's length.
#[inline(always)]
fn encode(summary: &IntegerSummary, buffer: &mut [u8]) -> usize {
    let mut end = varint::put(buffer, 0, summary.count);
    for (slot, column) in summary.layout.slots.iter().zip(&*summary.columns) {
        let IntegerBounds { values, least, greatest, .. } = *column;
        if slot.nullable {
            end = varint::put(buffer, end, summary.count - values);
        }
        if values == 0 {
            continue;
        }
        end = varint::put(buffer, end, wire::to_zigzag(least));
        if values > 1 {
            end = varint::put(buffer, end, greatest.wrapping_sub(least) as u64);
        }
        if slot.summed && greatest != least {
            let mut excess = column.sum.wrapping_sub(i128::from(least) * i128::from(values)) as u128;
            while excess > u64::MAX.into() {
                buffer[end] = excess as u8 | 0x80;
                end += 1;
                excess >>= 7;
            }
            end = varint::put(buffer, end, excess as u64);
        }
    }
    end
}

/// Nearly every wide number fits in 64 bits.
#[inline(always)]
fn read_wide(reader: &mut Reader) -> Result<u128, Malformed> {
    let start = *reader;
    if let Ok(narrow) = varint::read(reader) {
        return Ok(narrow.into());
    }
    *reader = start;
    reader.wide()
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::prelude::*;
    use troth_model::{Cell, ColumnId, Slot, row};

    fn number(random: &mut StdRng) -> i64 {
        match random.random_range(0..4) {
            0 => *[i64::MIN, 0, i64::MAX].choose(random).unwrap(),
            1 => {
                ((1i64 << random.random_range(0..63)) + random.random_range(-1..=1i64)) ^ random.random_range(-1..=0i64)
            }
            _ => random.random::<i64>() >> random.random_range(0..64),
        }
    }

    #[test]
    fn rows_and_summaries_add_up_to_the_bytes_that_clients_work_out() {
        let slot = |n: u8| Slot { column: ColumnId(n), nullable: n >= 2, bytes_kept: None, summed: n % 2 == 1 };
        let layout = &Layout { slots: Vec::from([3, 0, 1, 2].map(slot)) };
        let columns = row_columns(layout, [false; 4].into_iter()).unwrap();
        let encoded = |summary: &IntegerSummary| summary.encode(&mut vec![0; room_bytes(layout)]).to_vec();
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let mut all = IntegerSummary { layout, count: 0, columns: &mut [IntegerBounds::NO_VALUES; 4] };
            let mut expected = Vec::new();
            for _ in 0..10 {
                let row = [false, false, random.random(), random.random()]
                    .map(|is_null| if is_null { Cell::Null } else { Cell::Int(number(&mut random)) });
                let mut of_row = Vec::new();
                layout.summarise(&row, &mut of_row);
                let mut one = IntegerSummary { layout, count: 0, columns: &mut [IntegerBounds::NO_VALUES; 4] };
                one.set_to_row(&columns, &row::encode(&row)).unwrap();
                assert_eq!(encoded(&one), of_row);

                all.add(one.count, one.columns).unwrap();
                let before = std::mem::take(&mut expected);
                if before.is_empty() {
                    expected = of_row;
                } else {
                    layout.merge(&before, &of_row, &mut expected).unwrap();
                    one.add_encoded(&before).unwrap();
                }
                assert_eq!(encoded(&all), expected);
                assert_eq!(encoded(&one), expected);
            }
        }
    }
}
