//! Adding up summaries of integers without encoding and decoding them at every level.
//!
//! A server makes about a hundred summaries for each row that it writes, and most tries summarise only integers. The bytes
//! that come out are those of [`Layout::summarise`] and [`Layout::merge`], which clients use and which define them.

use super::{IMPOSSIBLE, Layout};
use crate::{
    Malformed,
    wire::{self, Reader},
};

/// What a summary says of one integer column. With no values, the least is above the greatest, so any value replaces both.
#[derive(Clone, Copy)]
pub struct IntegerBounds {
    values: u64,
    least: i64,
    greatest: i64,
    sum: i128,
}

/// A decoded summary of a layout that [has only integers](Layout::has_only_integers), in memory that its caller provides.
pub struct IntegerSummary<'a> {
    pub layout: &'a Layout,
    pub count: u64,
    /// One for each of the layout's slots.
    pub columns: &'a mut [IntegerBounds],
}

impl IntegerBounds {
    pub const NO_VALUES: Self = Self { values: 0, least: i64::MAX, greatest: i64::MIN, sum: 0 };

    #[inline(always)]
    fn add(&mut self, other: &Self) {
        self.values = self.values.wrapping_add(other.values);
        self.least = self.least.min(other.least);
        self.greatest = self.greatest.max(other.greatest);
        self.sum = self.sum.wrapping_add(other.sum);
    }
}

/// What a summary needs to know of one of its table's columns.
#[derive(Clone, Copy, PartialEq)]
pub enum RowColumn {
    Bytes,
    Integer,
    Summarised { slot: u8 },
}

impl Layout {
    pub fn has_only_integers(&self) -> bool {
        self.slots.iter().all(|slot| slot.bytes_kept.is_none())
    }

    /// The table's columns up to the last that is summarised, or `None` unless each slot has an integer column of its own.
    pub fn integer_columns(&self, holds_bytes: impl Iterator<Item = bool>) -> Option<Vec<RowColumn>> {
        let width = self.slots.iter().map(|slot| slot.column.index() + 1).max().unwrap_or(0);
        let kind = |holds_bytes| if holds_bytes { RowColumn::Bytes } else { RowColumn::Integer };
        let mut columns = Vec::from_iter(holds_bytes.take(width).map(kind));
        for (number, slot) in self.slots.iter().enumerate() {
            let column = columns.get_mut(slot.column.index()).filter(|column| **column == RowColumn::Integer)?;
            *column = RowColumn::Summarised { slot: number.try_into().ok()? };
        }
        self.has_only_integers().then_some(columns)
    }

    /// The room that [`IntegerSummary::encode`] needs, since it writes eight bytes at a time.
    #[inline]
    pub fn integer_summary_room(&self) -> usize {
        10 + self.slots.len() * (3 * 10 + 19) + 8
    }
}

impl IntegerSummary<'_> {
    /// Adds an encoded row. It reads only `columns`, which must go at least as far as the layout's last.
    #[inline]
    pub fn add_row(&mut self, columns: &[RowColumn], row: &[u8]) -> Result<(), Malformed> {
        self.count += 1;
        let mut reader = Reader(row);
        let mut present = reader.wide()?;
        for column in columns {
            match column {
                _ if present & 1 == 0 => {}
                RowColumn::Bytes => _ = reader.bytes()?,
                RowColumn::Integer => _ = read_varint(&mut reader)?,
                RowColumn::Summarised { slot } => {
                    let value = wire::from_zigzag(read_varint(&mut reader)?);
                    let one = IntegerBounds { values: 1, least: value, greatest: value, sum: value.into() };
                    self.columns[usize::from(*slot)].add(&one);
                }
            }
            present >>= 1;
        }
        Ok(())
    }

    /// Adds the rows of another decoded summary.
    #[inline]
    pub fn add(&mut self, count: u64, columns: &[IntegerBounds]) -> Result<(), Malformed> {
        self.count = self.count.checked_add(count).ok_or(IMPOSSIBLE)?;
        self.columns.iter_mut().zip(columns).for_each(|(own, other)| own.add(other));
        Ok(())
    }

    pub fn add_encoded(&mut self, summary: &[u8]) -> Result<(), Malformed> {
        let mut reader = Reader(summary);
        let count = super::read_count(&mut reader)?;
        self.count = self.count.checked_add(count).ok_or(IMPOSSIBLE)?;
        for (slot, column) in self.layout.slots.iter().zip(&mut *self.columns) {
            let nulls = if slot.nullable { reader.varint()? } else { 0 };
            let values = count.checked_sub(nulls).ok_or(IMPOSSIBLE)?;
            if values == 0 {
                continue;
            }
            let least = wire::from_zigzag(read_varint(&mut reader)?);
            let span = if values > 1 { read_varint(&mut reader)? } else { 0 };
            let mut sum = 0;
            if slot.summed {
                let excess = if span > 0 { reader.wide()? } else { 0 };
                sum = (i128::from(least) * i128::from(values)).wrapping_add(excess as i128);
            }
            column.add(&IntegerBounds { values, least, greatest: least.wrapping_add(span as i64), sum });
        }
        Ok(())
    }

    /// Writes the summary, which has at least one row, at the start of `buffer`. See [`Layout::integer_summary_room`].
    pub fn encode<'b>(&self, buffer: &'b mut [u8]) -> &'b [u8] {
        let mut end = put_varint(buffer, 0, self.count);
        for (slot, column) in self.layout.slots.iter().zip(&*self.columns) {
            let IntegerBounds { values, least, greatest, .. } = *column;
            if slot.nullable {
                end = put_varint(buffer, end, self.count - values);
            }
            if values == 0 {
                continue;
            }
            end = put_varint(buffer, end, wire::to_zigzag(least));
            if values > 1 {
                end = put_varint(buffer, end, greatest.wrapping_sub(least) as u64);
            }
            if slot.summed && greatest != least {
                let mut excess = column.sum.wrapping_sub(i128::from(least) * i128::from(values)) as u128;
                while excess > u64::MAX.into() {
                    buffer[end] = excess as u8 | 0x80;
                    end += 1;
                    excess >>= 7;
                }
                end = put_varint(buffer, end, excess as u64);
            }
        }
        &buffer[..end]
    }
}

/// The bit of each byte that says that another byte follows.
const CONTINUES: u64 = 0x8080_8080_8080_8080;

/// [`wire::put_varint`], eight bytes at a time. It is several times as much code, which a browser should not download.
///
/// It writes at `start`, and returns where the number ends.
#[inline(always)]
fn put_varint(buffer: &mut [u8], start: usize, n: u64) -> usize {
    let out: &mut [u8; 10] = buffer[start..].first_chunk_mut().expect("the buffer has room for any summary");
    if n < 0x80 {
        out[0] = n as u8;
        return start + 1;
    }
    let spread = (n & 0x0fff_ffff) | (n & 0x00ff_ffff_f000_0000) << 4;
    let spread = (spread & 0x0000_3fff_0000_3fff) | (spread & 0x0fff_c000_0fff_c000) << 2;
    let spread = (spread & 0x007f_007f_007f_007f) | (spread & 0x3f80_3f80_3f80_3f80) << 1;
    if n >> 56 != 0 {
        out[..8].copy_from_slice(&(spread | CONTINUES).to_le_bytes());
        // The number's top bit also says that a tenth byte follows.
        out[8..].copy_from_slice(&[(n >> 56) as u8, 1]);
        return start + 9 + (n >> 63) as usize;
    }
    let unused_bits = spread.leading_zeros() & !7;
    out[..8].copy_from_slice(&(spread | CONTINUES >> 8 >> unused_bits).to_le_bytes());
    start + 8 - unused_bits as usize / 8
}

/// [`Reader::varint`], in the same way.
#[inline(always)]
fn read_varint(reader: &mut Reader) -> Result<u64, Malformed> {
    let Some(word) = reader.0.first_chunk().copied().map(u64::from_le_bytes) else { return reader.varint() };
    let last_bytes = !word & CONTINUES;
    if word & 0x80 == 0 || last_bytes == 0 {
        return reader.varint();
    }
    reader.0 = &reader.0[last_bytes.trailing_zeros() as usize / 8 + 1..];
    let n = word & (last_bytes ^ (last_bytes - 1));
    let n = (n & 0x007f_007f_007f_007f) | (n & 0x7f00_7f00_7f00_7f00) >> 1;
    let n = (n & 0x0000_3fff_0000_3fff) | (n & 0x3fff_0000_3fff_0000) >> 2;
    Ok((n & 0x0fff_ffff) | (n & 0x0fff_ffff_0000_0000) >> 4)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Cell, ColumnId, Slot, row};
    use proptest::{collection::vec, prelude::*};

    fn numbers() -> impl Strategy<Value = i64> {
        prop_oneof![
            (any::<i64>(), 0..64).prop_map(|(n, shift)| n >> shift),
            (0..63, -1..=1i64, any::<bool>())
                .prop_map(|(bit, off, negated)| ((1i64 << bit) + off) ^ -i64::from(negated)),
            prop_oneof![Just(i64::MIN), Just(0), Just(i64::MAX)],
        ]
    }

    proptest! {
        #[test]
        fn rows_and_summaries_add_up_to_the_bytes_that_clients_work_out(
            rows in vec([numbers(), numbers()].prop_flat_map(|[a, b]| (Just(a), Just(b), any::<[bool; 2]>())), 1..20),
        ) {
            let slot = |n: u8| Slot { column: ColumnId(n), nullable: n >= 2, bytes_kept: None, summed: n % 2 == 1 };
            let layout = &Layout { slots: Vec::from_iter((0..4).map(slot)) };
            let columns = layout.integer_columns([false; 4].into_iter()).unwrap();
            let encoded = |summary: &IntegerSummary| summary.encode(&mut vec![0; layout.integer_summary_room()]).to_vec();
            let mut all = IntegerSummary { layout, count: 0, columns: &mut [IntegerBounds::NO_VALUES; 4] };
            let mut expected = Vec::new();
            for (a, b, is_null) in rows {
                let unless = |is_null, value| if is_null { Cell::Null } else { Cell::Int(value) };
                let row = [Cell::Int(a), Cell::Int(b), unless(is_null[0], b), unless(is_null[1], a)];
                let mut of_row = Vec::new();
                layout.summarise(&row, &mut of_row);
                let mut one = IntegerSummary { layout, count: 0, columns: &mut [IntegerBounds::NO_VALUES; 4] };
                one.add_row(&columns, &row::encode(&row)).unwrap();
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

    #[test]
    fn varints_of_every_length_are_those_of_the_wire() {
        for n in (0..64).flat_map(|bit| [(1 << bit) - 1, 1 << bit, u64::MAX >> bit, 0x9e37_79b9_7f4a_7c15 >> bit]) {
            let mut plain = Vec::new();
            wire::put_varint(&mut plain, n);
            let mut quick = [0; 10];
            let end = put_varint(&mut quick, 0, n);
            assert_eq!(quick[..end], plain);
            for rest in [&[][..], &[0; 9], &[0xff; 9]] {
                let bytes = [&plain, rest].concat();
                let mut reader = Reader(&bytes);
                assert_eq!((read_varint(&mut reader), reader.0), (Ok(n), rest));
            }
        }
    }
}
