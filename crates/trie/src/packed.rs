//! Reading a few fields of a summary or a row, without decoding the others.
//!
//! A summary is about twenty varints, and judging a node needs two or four of them. One vector comparison finds where they
//! all end, so the others are skipped without being loaded. [`Layout::read`] defines the bytes.

use crate::{PaddedRow, varint};
use troth_model::{
    ColumnId, Layout, Malformed,
    wire::{self, Reader},
};

const SLOTS_MAX: usize = 16;
/// The ends of the varints are found in this many bytes at once.
const WINDOW_BYTES: usize = 64;
/// It exceeds the longest summary of so many slots.
const SUMMARY_BYTES_MAX: usize = 1024;
/// Pieces up to this long are copied as if they were exactly this long, which takes no branch.
const COPY_BYTES: usize = 32;

/// An encoded summary, and where its fields are. One is reused for many nodes.
pub struct PackedSummary {
    /// Those after `length` are left over from earlier summaries.
    bytes: [u8; SUMMARY_BYTES_MAX + WINDOW_BYTES],
    length: usize,
    count: u64,
    slots: [SlotFields; SLOTS_MAX],
}

#[derive(Clone, Copy, Default)]
struct SlotFields {
    /// Where the least value is. The range is empty if every value is NULL.
    least_start: u16,
    least_end: u16,
    has_span: bool,
    has_nulls: bool,
}

impl PackedSummary {
    /// Whether the summaries of `layout` can be read in this way.
    pub fn suits(layout: &Layout) -> bool {
        layout.slots.len() <= SLOTS_MAX && layout.slots.iter().all(|slot| slot.bytes_kept.is_none())
    }

    /// Replaces what this held. `layout` must [suit](Self::suits).
    #[inline(always)]
    pub fn read(&mut self, layout: &Layout, summary: &[u8]) -> Result<(), Malformed> {
        self.length = summary.len();
        self.bytes.get_mut(..summary.len()).ok_or(Malformed("summary"))?.copy_from_slice(summary);
        self.count = Reader(summary).varint()?;
        let mut fields = Varints::new(&self.bytes);
        fields.skip();
        for (slot, found) in layout.slots.iter().zip(&mut self.slots) {
            let mut values = self.count;
            if slot.nullable {
                values = values.saturating_sub(varint::read(&mut Reader(fields.ahead()))?);
                fields.skip();
            }
            let least_start = fields.position as u16;
            if values > 0 {
                fields.skip();
            }
            let (least_end, has_span) = (fields.position as u16, values > 1);
            if has_span {
                let has_sum = slot.summed && fields.ahead()[0] != 0;
                fields.skip();
                if has_sum {
                    fields.skip();
                }
            }
            *found = SlotFields { least_start, least_end, has_span, has_nulls: values < self.count };
        }
        Ok(())
    }

    #[inline]
    pub fn count(&self) -> u64 {
        self.count
    }

    #[inline]
    pub fn has_nulls(&self, slot: usize) -> bool {
        self.slots[slot].has_nulls
    }

    /// The least and the greatest value, unless every value is NULL.
    #[inline(always)]
    pub fn bounds(&self, slot: usize) -> Option<(i64, i64)> {
        let fields = self.slots[slot];
        let least = self.least(fields)?;
        let span = if fields.has_span { self.number_at(fields.least_end) } else { 0 };
        Some((least, least.wrapping_add(span as i64)))
    }

    /// Appends the summary as a proof has it: each least value becomes its distance from that in `neighbour`, and replaces
    /// it there. All the bytes between them are copied.
    #[inline]
    pub fn code_for_proof(&self, neighbour: &mut [i64], out: &mut Vec<u8>) {
        let mut end = out.len();
        out.resize(end + self.length + neighbour.len() * varint::ROOM_BYTES + COPY_BYTES, 0);
        let (room, mut copied) = (out.as_mut_slice(), 0);
        for (&fields, before) in self.slots.iter().zip(neighbour) {
            let Some(least) = self.least(fields) else { continue };
            end += self.copy(copied, fields.least_start.into(), &mut room[end..]);
            end = varint::put(room, end, wire::to_zigzag(least.wrapping_sub(*before)));
            (*before, copied) = (least, fields.least_end.into());
        }
        end += self.copy(copied, self.length, &mut room[end..]);
        out.truncate(end);
    }

    #[inline(always)]
    fn least(&self, fields: SlotFields) -> Option<i64> {
        (fields.least_start < fields.least_end).then_some(wire::from_zigzag(self.number_at(fields.least_start)))
    }

    /// A seal has been hashed up to a root, so its numbers are well formed.
    #[inline(always)]
    fn number_at(&self, position: u16) -> u64 {
        varint::read(&mut Reader(window(&self.bytes, position.into()))).unwrap_or(0)
    }

    /// Returns the length of the range.
    #[inline(always)]
    fn copy(&self, start: usize, end: usize, to: &mut [u8]) -> usize {
        to[..COPY_BYTES].copy_from_slice(&window(&self.bytes, start)[..COPY_BYTES]);
        if end - start > COPY_BYTES {
            to[..end - start].copy_from_slice(&self.bytes[start..end]);
        }
        end - start
    }
}

impl Default for PackedSummary {
    fn default() -> Self {
        Self { bytes: [0; _], length: 0, count: 0, slots: Default::default() }
    }
}

/// The start of a live row, whose first columns are integers.
pub struct PackedRow<'a> {
    bytes: &'a [u8; WINDOW_BYTES + varint::ROOM_BYTES],
    ends: u64,
}

impl<'a> PackedRow<'a> {
    /// The table's first `columns` must all be integers. `None` if one besides `_until` is NULL, or if they are too long.
    #[inline(always)]
    pub fn new(row: PaddedRow<'a>, columns: usize) -> Option<Self> {
        let bytes: &[u8; _] = row.padded().first_chunk()?;
        let present = Reader(bytes).varint().ok()? ^ 1 << ColumnId::UNTIL.index();
        let row = Self { bytes, ends: ends_in(bytes.first_chunk()?) };
        (present.trailing_ones() as usize >= columns && row.ends_after(columns) != 0).then_some(row)
    }

    /// The value in one of those columns, other than `_until`.
    #[inline(always)]
    pub fn integer(&self, column: ColumnId) -> i64 {
        // The first varint says which columns are present, and `_until` has none.
        let start = self.ends_after(column.index().saturating_sub(1)).trailing_zeros() as usize + 1;
        let number = varint::read(&mut Reader(&self.bytes[start % WINDOW_BYTES..][..varint::ROOM_BYTES]));
        wire::from_zigzag(number.unwrap_or(0))
    }

    /// The ends of all but so many varints.
    #[inline(always)]
    fn ends_after(&self, varints: usize) -> u64 {
        (0..varints).fold(self.ends, |ends, _| ends & ends.wrapping_sub(1))
    }
}

/// A position in a sequence of varints.
struct Varints<'a> {
    bytes: &'a [u8; SUMMARY_BYTES_MAX + WINDOW_BYTES],
    position: usize,
    /// A bit for the last byte of each varint that is still ahead in the window from `window_start`.
    ends: u64,
    window_start: usize,
}

impl<'a> Varints<'a> {
    #[inline(always)]
    fn new(bytes: &'a [u8; SUMMARY_BYTES_MAX + WINDOW_BYTES]) -> Self {
        Self { bytes, position: 0, ends: ends_in(window(bytes, 0)), window_start: 0 }
    }

    #[inline(always)]
    fn ahead(&self) -> &'a [u8; WINDOW_BYTES] {
        window(self.bytes, self.position)
    }

    #[inline(always)]
    fn skip(&mut self) {
        if self.ends == 0 {
            std::hint::cold_path();
            (self.ends, self.window_start) = (ends_in(self.ahead()), self.position);
        }
        self.position = self.window_start + self.ends.trailing_zeros() as usize + 1;
        self.ends &= self.ends.wrapping_sub(1);
    }
}

/// The remainder changes no position within a summary, and spares a check of bounds.
#[inline(always)]
fn window(bytes: &[u8; SUMMARY_BYTES_MAX + WINDOW_BYTES], start: usize) -> &[u8; WINDOW_BYTES] {
    bytes[start % SUMMARY_BYTES_MAX..].first_chunk().expect("a window follows every position")
}

/// A bit for each byte that ends a varint.
#[inline(always)]
fn ends_in(window: &[u8; WINDOW_BYTES]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if let Some(simd) = fearless_simd::Level::baseline().as_sse2() {
        use fearless_simd::{i8x16, prelude::*, u8x16};
        let mut continues = 0;
        for (n, chunk) in window.as_chunks::<16>().0.iter().enumerate() {
            let bytes: i8x16<_> = u8x16::from_slice(simd, chunk).bitcast();
            continues |= bytes.simd_lt(0).to_bitmask() << (16 * n);
        }
        return !continues;
    }
    ends_without_vectors(window)
}

/// The multiplication gathers the top bits of eight bytes into one.
#[inline(always)]
fn ends_without_vectors(window: &[u8; WINDOW_BYTES]) -> u64 {
    let of_word =
        |word| ((!u64::from_le_bytes(word) & 0x8080_8080_8080_8080).wrapping_mul(0x2_0408_1020_4081) >> 56) as u8;
    u64::from_le_bytes(std::array::from_fn(|n| of_word(window.as_chunks().0[n])))
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::prelude::*;
    use troth_model::{
        Cell, Slot, Summary,
        proof::{Node, ProofWriter},
        seal::HASH_BYTES,
    };

    /// The summary of a few rows, some of whose columns have one value throughout.
    fn random_summary(layout: &Layout, random: &mut StdRng) -> Vec<u8> {
        let shifts = Vec::from_iter(layout.slots.iter().map(|_| random.random_range(-30..90i32).max(0) as u32));
        let mut of_row = |_| {
            let cell = |(slot, &shift): (&Slot, _)| match slot.nullable && random.random() {
                true => Cell::Null,
                false => Cell::Int(random.random::<i64>().checked_shr(shift).unwrap_or(7)),
            };
            let mut summary = Vec::new();
            layout.summarise(&Vec::from_iter(layout.slots.iter().zip(&shifts).map(cell)), &mut summary);
            summary
        };
        let merge = |left: Vec<u8>, right: Vec<u8>| {
            let mut both = Vec::new();
            layout.merge(&left, &right, &mut both).unwrap();
            both
        };
        (0..=shifts[0] % 7).map(&mut of_row).reduce(merge).unwrap()
    }

    #[test]
    fn a_packed_summary_has_the_bounds_and_the_coding_that_clients_work_out() {
        let (mut random, mut packed) = (StdRng::seed_from_u64(1), PackedSummary::default());
        for slots in (1..=SLOTS_MAX as u8).cycle().take(500) {
            let slot =
                |n| Slot { column: ColumnId(n), nullable: random.random(), bytes_kept: None, summed: random.random() };
            let layout = Layout { slots: (0..slots).map(slot).collect() };
            assert!(PackedSummary::suits(&layout) && layout.summary_bytes_max() < SUMMARY_BYTES_MAX);
            let (mut proof, mut expected, mut decoded) = (Vec::new(), Vec::new(), Summary::default());
            let [mut writer, mut plain_writer] = [&mut proof, &mut expected].map(|out| ProofWriter::new(&layout, out));
            let summaries = Vec::from_iter((0..10).map(|_| random_summary(&layout, &mut random)));
            for summary in &summaries {
                packed.read(&layout, summary).unwrap();
                layout.read(&mut Reader(summary), &mut decoded).unwrap();
                assert_eq!(packed.count(), decoded.count);
                for (n, slot) in layout.slots.iter().enumerate() {
                    let bounds = decoded.bounds(slot.column).unwrap();
                    assert_eq!(packed.bounds(n), bounds.least.int().zip(bounds.greatest.int()));
                    assert_eq!(packed.has_nulls(n), bounds.nulls > 0);
                }
                let seal = [&[0; HASH_BYTES], &summary[..]].concat();
                writer.write_sealed_by(&seal, |neighbour, out| packed.code_for_proof(neighbour, out)).unwrap();
                plain_writer.write(Node::Sealed(&seal)).unwrap();
            }
            drop((writer, plain_writer));
            assert_eq!(proof, expected);
        }
    }

    #[test]
    fn every_processor_finds_the_same_ends() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..1000 {
            let window: [u8; WINDOW_BYTES] = random.random();
            let expected = window.iter().rev().fold(0, |ends, &byte| ends << 1 | u64::from(byte < 0x80));
            assert_eq!([ends_in(&window), ends_without_vectors(&window)], [expected; 2]);
        }
    }
}
