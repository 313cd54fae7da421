//! Reading a few fields of a summary or a row, without decoding the others.
//!
//! A summary is about twenty varints, and judging a node needs two or four of them. One vector comparison finds where they
//! all end, so the others are skipped without being loaded. [`Layout::read`] defines the bytes.

use crate::{PaddedRow, varint};
use fearless_simd::{Level, Simd, dispatch, prelude::*, u8x32};
use troth_model::{
    ColumnId, Layout, Malformed,
    seal::HASH_BYTES,
    wire::{self, Reader},
};

const SLOTS_MAX: usize = 16;
/// The ends of the varints are found in this many bytes at once.
const WINDOW_BYTES: usize = 64;
/// A summary is read in pieces of this length, which a hash must not fall short of.
const CHUNK_BYTES: usize = 32;
/// These exceed the longest seal of so many slots, and the varints in it.
const SEAL_BYTES_MAX: usize = 1024;
const VARINTS_MAX: usize = 128;
/// Pieces up to this long are copied as if they were exactly this long, which takes no branch.
const COPY_BYTES: usize = 32;

/// An encoded summary, and where its fields are. One is reused for many nodes.
pub struct PackedSummary {
    level: Level,
    /// The seal. Its hash, and the bytes after `length`, are arbitrary.
    bytes: [u8; SEAL_BYTES_MAX + WINDOW_BYTES],
    /// Twice the place where each varint ends, and 1 more if it is zero.
    ends: [u16; VARINTS_MAX + CHUNK_BYTES],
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

    /// Replaces what this held by the summary of `seal`. `layout` must [suit](Self::suits).
    #[inline(always)]
    pub fn read(&mut self, layout: &Layout, seal: &[u8]) -> Result<(), Malformed> {
        if !(HASH_BYTES + 1..=SEAL_BYTES_MAX).contains(&seal.len()) {
            return Err(Malformed("summary"));
        }
        dispatch!(self.level, simd => self.find_ends(simd, seal));
        let end_of = |varint: usize| self.ends[varint % VARINTS_MAX];
        let (count, mut last) = (self.number_at(HASH_BYTES as u16), 0);
        for (number, slot) in layout.slots.iter().enumerate() {
            let mut values = count;
            if slot.nullable {
                values = values.saturating_sub(self.number_at(end_of(last) / 2));
                last += 1;
            }
            let (least_start, has_span) = (end_of(last) / 2, values > 1);
            last += usize::from(values > 0);
            let least_end = end_of(last) / 2;
            last += usize::from(has_span);
            if slot.summed {
                last += usize::from(has_span & (end_of(last) % 2 == 0));
            }
            self.slots[number] = SlotFields { least_start, least_end, has_span, has_nulls: values < count };
        }
        (self.length, self.count) = (seal.len(), count);
        Ok(())
    }

    /// Copies the summary and notes where its varints end, with no jump that depends on their lengths.
    #[inline(always)]
    fn find_ends<S: Simd>(&mut self, simd: S, seal: &[u8]) {
        const USUAL_CHUNKS: usize = 3;
        let (mut found, mut done) = (0, HASH_BYTES);
        let doubled_ends = u8x32::from_fn(simd, |place| 2 * (place as u8 + 1));
        for _ in 0..(seal.len() - HASH_BYTES).div_ceil(CHUNK_BYTES).max(USUAL_CHUNKS) {
            // The last chunk overlaps what is before it, if only the hash, and so never leaves the seal.
            let start = done.min(seal.len() - CHUNK_BYTES);
            let chunk = u8x32::from_slice(simd, &seal[start..][..CHUNK_BYTES]);
            chunk.store_slice(&mut self.bytes[start..][..CHUNK_BYTES]);
            let is_end = chunk.simd_lt(0x80) & doubled_ends.simd_gt(2 * (done - start) as u8);
            let ends = chunk.simd_eq(0).select(doubled_ends + 1, doubled_ends).compress(is_end);
            let (low, high) = ends.widen();
            let room = &mut self.ends[found % VARINTS_MAX..][..CHUNK_BYTES];
            (low.combine(high) + 2 * start as u16).store_slice(room);
            found += is_end.to_bitmask().count_ones() as usize;
            done = start + CHUNK_BYTES;
        }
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
        let (room, mut copied) = (out.as_mut_slice(), HASH_BYTES);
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
        Self { level: Level::new(), bytes: [0; _], ends: [0; _], length: 0, count: 0, slots: Default::default() }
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

/// The remainder changes no position within a summary, and spares a check of bounds.
#[inline(always)]
fn window(bytes: &[u8; SEAL_BYTES_MAX + WINDOW_BYTES], start: usize) -> &[u8; WINDOW_BYTES] {
    bytes[start % SEAL_BYTES_MAX..].first_chunk().expect("a window follows every position")
}

/// A bit for each byte that ends a varint.
#[inline(always)]
fn ends_in(window: &[u8; WINDOW_BYTES]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if let Some(simd) = fearless_simd::Level::baseline().as_sse2() {
        use fearless_simd::{i8x16, u8x16};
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
            assert!(PackedSummary::suits(&layout) && HASH_BYTES + layout.summary_bytes_max() < SEAL_BYTES_MAX);
            let (mut proof, mut expected, mut decoded) = (Vec::new(), Vec::new(), Summary::default());
            let [mut writer, mut plain_writer] = [&mut proof, &mut expected].map(|out| ProofWriter::new(&layout, out));
            let summaries = Vec::from_iter((0..10).map(|_| random_summary(&layout, &mut random)));
            for summary in &summaries {
                let seal = [&random.random::<[u8; HASH_BYTES]>(), &summary[..]].concat();
                packed.level = *crate::vector_levels().choose(&mut random).unwrap();
                packed.read(&layout, &seal).unwrap();
                layout.read(&mut Reader(summary), &mut decoded).unwrap();
                assert_eq!(packed.count(), decoded.count);
                for (n, slot) in layout.slots.iter().enumerate() {
                    let bounds = decoded.bounds(slot.column).unwrap();
                    assert_eq!(packed.bounds(n), bounds.least.int().zip(bounds.greatest.int()));
                    assert_eq!(packed.has_nulls(n), bounds.nulls > 0);
                }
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
