//! What a node commits to about the rows below it: how many there are, and for some columns their bounds and sum.
//!
//! Summaries are kept and hashed as bytes, and decoded only to be judged. The bytes are the count, then for each slot:
//!
//! | Field | Present if |
//! |---|---|
//! | the number of NULLs | the column may be NULL |
//! | the least value | some value is not NULL |
//! | integers: greatest - least | two or more are not NULL |
//! | integers: sum - least x their number | summed, and greatest > least |
//! | bytes: the greatest value, or nothing if it is the least | some value is not NULL |
//!
//! A greatest value of [`TOP`] is written as its length alone.

use crate::{
    Cell, ColumnId, KEY_BYTES_MAX, Malformed, row,
    wire::{self, Reader},
};
use borsh::{BorshDeserialize, BorshSerialize};

/// Which columns a trie summarises.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Layout {
    pub slots: Vec<Slot>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slot {
    pub column: ColumnId,
    pub nullable: bool,
    /// For text and bytes: bounds longer than this are cut short, outwards.
    pub bytes_kept: Option<u16>,
    pub summed: bool,
}

/// A decoded summary. One is reused for many nodes of a trie.
#[derive(Clone, Debug, Default)]
pub struct Summary<'a> {
    pub count: u64,
    columns: Vec<Option<Bounds<'a>>>,
}

/// Every value that is not NULL lies in `least..=greatest`. Both are NULL if there is no such value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds<'a> {
    pub nulls: u64,
    pub least: Cell<'a>,
    pub greatest: Cell<'a>,
    /// Meaningful only if the slot is summed. 128 bits hold the sum of 2^64 rows.
    pub sum: i128,
}

struct Integers {
    least: i64,
    greatest: i64,
    sum: i128,
}

impl<'a> Summary<'a> {
    /// The count of an encoded summary.
    #[inline]
    pub fn count_in(bytes: &[u8]) -> Result<u64, Malformed> {
        read_count(&mut Reader(bytes))
    }

    /// `None` if nothing is known of the column.
    #[inline]
    pub fn bounds(&self, column: ColumnId) -> Option<&Bounds<'a>> {
        self.columns.get(column.index())?.as_ref()
    }

    #[inline]
    pub(crate) fn set(&mut self, column: ColumnId, bounds: Option<Bounds<'a>>) {
        if self.columns.len() <= column.index() {
            self.columns.resize(column.index().max(15) + 1, None);
        }
        self.columns[column.index()] = bounds;
    }
}

impl Layout {
    pub fn slot(&self, column: ColumnId) -> Option<&Slot> {
        self.slots.iter().find(|slot| slot.column == column)
    }

    /// No true summary is longer than this.
    #[inline]
    pub fn summary_bytes_max(&self) -> usize {
        // A number takes up to 10 bytes and a sum 19. A bound has its length, and may be 8 bytes longer than is kept.
        // Only a primary key is kept whole, and that is no longer than an index key.
        let bound = |kept: u16| 3 + usize::from(kept).min(KEY_BYTES_MAX) + 8;
        let bounds = |slot: &Slot| slot.bytes_kept.map_or(10 + 10 + 19, |kept| 2 * bound(kept));
        10 + self.slots.iter().map(|slot| 10 + bounds(slot)).sum::<usize>()
    }

    /// Appends the summary of one row.
    pub fn summarise(&self, row: &[Cell], out: &mut Vec<u8>) {
        wire::put_varint(out, 1);
        for slot in &self.slots {
            let cell = row::cell(row, slot.column);
            let mut bounds = Bounds { nulls: (cell == Cell::Null).into(), least: cell, greatest: cell, sum: 0 };
            let above;
            if let (Cell::Bytes(bytes), Some(kept)) = (cell, slot.bytes_kept.map(usize::from))
                && bytes.len() > kept
            {
                above = just_above(bytes, kept);
                (bounds.least, bounds.greatest) =
                    (Cell::Bytes(&bytes[..kept]), Cell::Bytes(above.as_deref().unwrap_or(&TOP)));
            }
            slot.write(1, &bounds, 0, out);
        }
    }

    /// Appends the summary of the rows of both.
    pub fn merge(&self, left: &[u8], right: &[u8], out: &mut Vec<u8>) -> Result<(), Malformed> {
        let (mut left, mut right) = (Reader(left), Reader(right));
        let (left_count, right_count) = (read_count(&mut left)?, read_count(&mut right)?);
        let count = left_count.checked_add(right_count).ok_or(IMPOSSIBLE)?;
        wire::put_varint(out, count);
        for slot in &self.slots {
            // Most slots are of this kind, and a block spends as long here as it does on hashes.
            if !slot.nullable && slot.bytes_kept.is_none() {
                let (a, b) =
                    (slot.read_integers(left_count, 0, &mut left)?, slot.read_integers(right_count, 0, &mut right)?);
                let (least, greatest) = (a.least.min(b.least), a.greatest.max(b.greatest));
                slot.write_integers(count, Integers { least, greatest, sum: a.sum.wrapping_add(b.sum) }, 0, out);
            } else {
                let bounds = slot.read(left_count, 0, &mut left)?.merge(&slot.read(right_count, 0, &mut right)?);
                slot.write(count, &bounds, 0, out);
            }
        }
        Ok(())
    }

    /// Decodes into a `summary` that has held no other layout's.
    #[inline]
    pub fn read<'a>(&self, reader: &mut Reader<'a>, summary: &mut Summary<'a>) -> Result<(), Malformed> {
        // A copy of the reader can stay in registers.
        let mut rest = *reader;
        summary.count = read_count(&mut rest)?;
        for slot in &self.slots {
            summary.set(slot.column, Some(slot.read(summary.count, 0, &mut rest)?));
        }
        *reader = rest;
        Ok(())
    }

    /// What [`Self::recode`] writes to a proof, for a summary that is decoded already.
    pub(crate) fn code_for_proof(&self, summary: &Summary, neighbour: &mut [i64], out: &mut Vec<u8>) {
        wire::put_varint(out, summary.count);
        for (slot, before) in self.slots.iter().zip(neighbour) {
            let bounds = summary.bounds(slot.column).expect("it was read by this layout");
            slot.write(summary.count, bounds, *before, out);
            *before = bounds.least.int().unwrap_or(*before);
        }
    }

    /// Copies a summary from one coding to the other. In a proof, each least integer is written as its distance from
    /// the same column's in the summary before, which `neighbour` remembers.
    pub(crate) fn recode(
        &self,
        to: Coding,
        neighbour: &mut [i64],
        reader: &mut Reader,
        out: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        let count = read_count(reader)?;
        wire::put_varint(out, count);
        for (slot, before) in self.slots.iter().zip(neighbour) {
            let (read_base, write_base) = if to == Coding::Proof { (0, *before) } else { (*before, 0) };
            let bounds = slot.read(count, read_base, reader)?;
            slot.write(count, &bounds, write_base, out);
            *before = bounds.least.int().unwrap_or(*before);
        }
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Coding {
    Plain,
    Proof,
}

const IMPOSSIBLE: Malformed = Malformed("summary");

#[inline(always)]
fn read_count(reader: &mut Reader) -> Result<u64, Malformed> {
    Some(reader.varint()?).filter(|&count| count > 0).ok_or(IMPOSSIBLE)
}

/// It sorts after all that a row can hold.
static TOP: [u8; row::BYTES_MAX] = [0xff; row::BYTES_MAX];

/// A string that sorts after `bytes` and is a little longer than `kept`, as they are. It is never much longer, or a
/// writer could widen every summary above a row by filling the row with 0xff.
fn just_above(bytes: &[u8], kept: usize) -> Option<Vec<u8>> {
    let more = bytes[kept..].iter().chain(&[0]).take(8).position(|&byte| byte != 0xff)?;
    Some([&bytes[..kept + more], &[0xff]].concat())
}

// Arithmetic here wraps. True summaries never overflow, and a false one is caught by its hash, not by a panic.
impl Slot {
    /// Whether some row holds this very bound, which one that was cut short may not be.
    pub fn is_exact(&self, bound: Cell) -> bool {
        bound.bytes().zip(self.bytes_kept).is_none_or(|(bytes, kept)| bytes.len() < kept.into())
    }

    #[inline(always)]
    fn write(&self, count: u64, bounds: &Bounds, base: i64, out: &mut Vec<u8>) {
        if self.nullable {
            wire::put_varint(out, bounds.nulls);
        }
        let values = count - bounds.nulls;
        match (bounds.least, bounds.greatest) {
            (Cell::Int(least), Cell::Int(greatest)) => {
                self.write_integers(values, Integers { least, greatest, sum: bounds.sum }, base, out);
            }
            (Cell::Bytes(least), Cell::Bytes(greatest)) => {
                wire::put_bytes(out, least);
                let greatest = if greatest == least { &[] } else { greatest };
                wire::put_varint(out, greatest.len() as u64);
                out.extend_from_slice(if greatest.len() == TOP.len() { &[] } else { greatest });
            }
            _ => {}
        }
    }

    #[inline(always)]
    fn read<'a>(&self, count: u64, base: i64, reader: &mut Reader<'a>) -> Result<Bounds<'a>, Malformed> {
        let nulls = if self.nullable { reader.varint()? } else { 0 };
        let values = count.checked_sub(nulls).ok_or(IMPOSSIBLE)?;
        if values == 0 {
            return Ok(Bounds::all_null(count));
        }
        if self.bytes_kept.is_some() {
            let least = reader.bytes()?;
            let greatest = match usize::try_from(reader.varint()?).unwrap_or(usize::MAX) {
                0 => least,
                row::BYTES_MAX => &TOP,
                length => reader.take(length)?,
            };
            return Ok(Bounds { nulls, least: Cell::Bytes(least), greatest: Cell::Bytes(greatest), sum: 0 });
        }
        let Integers { least, greatest, sum } = self.read_integers(values, base, reader)?;
        Ok(Bounds { nulls, least: Cell::Int(least), greatest: Cell::Int(greatest), sum })
    }

    #[inline(always)]
    fn write_integers(&self, values: u64, Integers { least, greatest, sum }: Integers, base: i64, out: &mut Vec<u8>) {
        wire::put_signed(out, least.wrapping_sub(base));
        if values > 1 {
            wire::put_varint(out, greatest.wrapping_sub(least) as u64);
        }
        if self.summed && greatest != least {
            wire::put_wide(out, sum.wrapping_sub(i128::from(least) * i128::from(values)) as u128);
        }
    }

    #[inline(always)]
    fn read_integers(&self, values: u64, base: i64, reader: &mut Reader) -> Result<Integers, Malformed> {
        let least = reader.signed()?.wrapping_add(base);
        let span = if values > 1 { reader.varint()? } else { 0 };
        let excess = if self.summed && span > 0 { reader.wide()? } else { 0 };
        let sum = (i128::from(least) * i128::from(values)).wrapping_add(excess as i128);
        Ok(Integers { least, greatest: least.wrapping_add(span as i64), sum })
    }
}

impl Bounds<'_> {
    pub(crate) fn all_null(count: u64) -> Self {
        Self { nulls: count, least: Cell::Null, greatest: Cell::Null, sum: 0 }
    }

    #[inline(always)]
    fn merge(&self, other: &Self) -> Self {
        let (least, greatest) = match (self.least, self.greatest, other.least, other.greatest) {
            (Cell::Int(a), Cell::Int(b), Cell::Int(c), Cell::Int(d)) => (Cell::Int(a.min(c)), Cell::Int(b.max(d))),
            (Cell::Null, _, least, greatest) | (least, greatest, Cell::Null, _) => (least, greatest),
            // Comparing TOP with itself would read all 64 KiB of it, for three bytes of a reply.
            (a, top @ Cell::Bytes(bytes), c, _) if bytes.len() == TOP.len() => (a.min(c), top),
            (a, b, c, d) => (a.min(c), b.max(d)),
        };
        Self { nulls: self.nulls + other.nulls, least, greatest, sum: self.sum.wrapping_add(other.sum) }
    }
}
