//! Summaries of up to eight integers that cannot be NULL, with one column in each lane of a vector.
//!
//! Most indexes have such a layout. This is only a quicker way to the bytes of [`super::summaries`], and leaves to that
//! whatever is unusual: a row whose integers do not come first, or a sum that may need over 56 bits.
//!
//! All of this is inlined, or it would be compiled without the instructions that the caller has found.

use super::{
    arena::{Arena, Span},
    integers::{IntegerBounds, IntegerSummary},
};
use crate::{
    Shape,
    scratch::{Pool, Reusable, Scratch},
    varint,
};
use fearless_simd::{Level, dispatch, i64x8, mask8x64, prelude::*, u8x64, u64x8};
use std::thread::LocalKey;
use troth_model::{
    Malformed, Slot, Value,
    seal::{self, HASH_BYTES},
    wire::Reader,
};

const LANES: usize = 8;
const VECTOR_BYTES: usize = 64;
/// While a count and the distance between two bounds fit in so many bits, the sum's field fits in 56.
const COUNT_BITS_MAX: u32 = 24;
const SPAN_BITS_MAX: u32 = 32;

pub struct NarrowSummariser<'a> {
    level: Level,
    shape: &'a Shape,
    slots: &'a [Slot],
    /// All ones in the lanes that have a slot, and in those whose slot is summed.
    used: [i64; LANES],
    summed: [i64; LANES],
    places: Places,
    /// The nodes that have no parent yet.
    stack: Scratch<Vec<(Span, Bounds)>>,
}

/// The sums wrap. Lanes without a slot hold zeros.
#[derive(Clone, Copy, Default)]
pub struct Bounds {
    count: u64,
    least: [i64; LANES],
    greatest: [i64; LANES],
    sum: [i64; LANES],
}

/// Where the summarised columns are in the rows whose columns that are not NULL are `present`. Most rows agree in that.
#[derive(Default)]
struct Places {
    present: u64,
    /// How many columns come before each slot's, in every byte of its lane.
    columns_before: [u64; LANES],
    /// How many varints reach to the last of them. It is 0 if there are other things among those.
    varints: u32,
}

impl<'a> NarrowSummariser<'a> {
    /// `None` unless the layout is narrow, and the processor can compact the bytes of a vector in one step.
    #[inline]
    pub fn new(shape: &'a Shape) -> Option<Self> {
        #[cfg(target_arch = "x86_64")]
        let level = Level::new().as_avx512().map(Level::Avx512);
        #[cfg(not(target_arch = "x86_64"))]
        let level = None;
        Self::at(level?, shape)
    }

    #[inline]
    fn at(level: Level, shape: &'a Shape) -> Option<Self> {
        let slots = &shape.layout().slots[..];
        let (mut used, mut summed) = ([0; LANES], [0; LANES]);
        for (lane, slot) in slots.iter().enumerate() {
            let column = shape.table.columns.get(slot.column.index())?;
            let is_plain = !slot.nullable && slot.bytes_kept.is_none() && !column.kind.holds_bytes();
            if lane == LANES || !is_plain || column.fill != Value::Null || slot.column.index() >= u64::BITS as usize {
                return None;
            }
            (used[lane], summed[lane]) = (-1, -i64::from(slot.summed));
        }
        Some(Self { level, shape, slots, used, summed, places: Places::default(), stack: Scratch::default() })
    }

    pub fn clear(&mut self) {
        self.stack.clear();
    }

    /// Appends the seal of a row, with a gap for its hash, unless the row is unusual.
    #[inline]
    pub fn leaf(&mut self, arena: &mut Arena, row: Span) -> Option<Span> {
        dispatch!(self.level, simd => self.leaf_with(simd, arena, row))
    }

    /// The same for the branch above two seals.
    #[inline]
    pub fn branch(&mut self, arena: &mut Arena, left: Span, right: Span) -> Result<Option<Span>, Malformed> {
        dispatch!(self.level, simd => self.branch_with(simd, arena, left, right))
    }

    #[inline(always)]
    fn leaf_with<S: Simd>(&mut self, simd: S, arena: &mut Arena, row: Span) -> Option<Span> {
        let row = arena.padded(row);
        let present = Reader(&row.bytes[..row.length]).varint().ok()?;
        if present != self.places.present {
            self.places = Places::new(self.shape, self.slots, present);
        }
        let bytes = u8x64::from_slice(simd, &row.bytes[..VECTOR_BYTES]);
        let places = u8x64::from_fn(simd, |place| place as u8);
        let is_end = bytes.simd_lt(0x80) & places.simd_lt(row.length.min(VECTOR_BYTES) as u8);
        if !(1..=is_end.to_bitmask().count_ones()).contains(&self.places.varints) {
            return None;
        }
        // The first varint is `present`, so the column after so many others begins where that many more have ended.
        let columns_before: u8x64<S> = u64x8::from_slice(simd, &self.places.columns_before).bitcast();
        let first_bytes = (places + 1).compress(is_end).swizzle_dyn(columns_before) + (places & 7);
        let [first, second]: [u64x8<S>; 2] =
            [bytes.swizzle_dyn(first_bytes & 63).bitcast(), bytes.swizzle_dyn((first_bytes + 8) & 63).bitcast()];
        let numbers = varint::numbers(first, second);
        let (halves, signs): (i64x8<S>, i64x8<S>) = ((numbers >> 1).bitcast(), (numbers & 1).bitcast());
        let values = (halves ^ -signs) & i64x8::from_slice(simd, &self.used);
        self.write_seal(simd, arena, 1, [values; 3])
    }

    #[inline(always)]
    fn branch_with<S: Simd>(
        &mut self,
        simd: S,
        arena: &mut Arena,
        left: Span,
        right: Span,
    ) -> Result<Option<Span>, Malformed> {
        let (right_count, [right_least, right_greatest, right_sum]) = self.take(simd, arena, right)?;
        let (left_count, [left_least, left_greatest, left_sum]) = self.take(simd, arena, left)?;
        let bounds = [left_least.min(right_least), left_greatest.max(right_greatest), left_sum + right_sum];
        let Some(count) = left_count.checked_add(right_count) else { return Ok(None) };
        Ok(self.write_seal(simd, arena, count, bounds))
    }

    /// A child's count, and its least values, greatest values and sums.
    #[inline(always)]
    fn take<S: Simd>(&mut self, simd: S, arena: &Arena, child: Span) -> Result<(u64, [i64x8<S>; 3]), Malformed> {
        let bounds = match self.stack.pop_if(|(seal, _)| *seal == child) {
            Some((_, bounds)) => bounds,
            None => self.decode(seal::summary(arena.padded(child).bytes))?,
        };
        let Bounds { count, least, greatest, sum } = bounds;
        Ok((count, [least.simd_into(simd), greatest.simd_into(simd), sum.simd_into(simd)]))
    }

    fn decode(&self, summary: &[u8]) -> Result<Bounds, Malformed> {
        let columns = &mut [IntegerBounds::NO_VALUES; LANES][..self.slots.len()];
        let mut decoded = IntegerSummary { layout: self.shape.layout(), count: 0, columns };
        decoded.add_encoded(summary)?;
        let mut bounds = Bounds { count: decoded.count, ..Bounds::default() };
        for (lane, column) in decoded.columns.iter().enumerate() {
            (bounds.least[lane], bounds.greatest[lane], bounds.sum[lane]) = column.wrapped();
        }
        Ok(bounds)
    }

    #[inline(always)]
    fn write_seal<S: Simd>(
        &mut self,
        simd: S,
        arena: &mut Arena,
        count: u64,
        [least, greatest, sum]: [i64x8<S>; 3],
    ) -> Option<Span> {
        let (span, summed): (u64x8<S>, _) = ((greatest - least).bitcast(), i64x8::from_slice(simd, &self.summed));
        let too_wide = (span & summed.bitcast::<u64x8<S>>()) >> SPAN_BITS_MAX;
        if count >> COUNT_BITS_MAX != 0 || too_wide.simd_ne(0).any_true() {
            return None;
        }
        let (least_first, least_second) = varint::zero_padded(((least << 1) ^ (least >> 63)).bitcast());
        let (span_first, span_second) = varint::zero_padded(span);
        let (excess, _) = varint::zero_padded(((sum - least * count as i64) & summed).bitcast());

        // Each slot gets 32 bytes: ten for its least value, ten for its span, and its sum's field in the last eight.
        let (first_and_third, second_and_last) = (
            least_first.interleave(span_first >> 48 | span_second << 16),
            (least_second | span_first << 16).interleave(excess),
        );
        let (low, high) =
            (first_and_third.0.interleave(second_and_last.0), first_and_third.1.interleave(second_and_last.1));
        // A varint has no zero byte unless it is zero, and a sum's field is left out exactly if it is zero.
        let always_kept = 1 | u64::from(count > 1) << 10;
        let out = arena.room(HASH_BYTES + varint::ROOM_BYTES + 4 * VECTOR_BYTES);
        let mut end = varint::put(out, HASH_BYTES, count);
        for (pair, used) in [low.0, low.1, high.0, high.1].into_iter().zip(self.used.as_chunks::<2>().0) {
            let bytes: u8x64<S> = pair.bitcast();
            let forced = always_kept & used[0] as u64 | (always_kept & used[1] as u64) << 32;
            let is_kept = bytes.simd_ne(0) | mask8x64::from_bitmask(simd, forced);
            bytes.compress(is_kept).store_slice(&mut out[end..][..VECTOR_BYTES]);
            end += is_kept.to_bitmask().count_ones() as usize;
        }
        let seal = arena.commit(end);
        self.stack.push((seal, Bounds { count, least: least.into(), greatest: greatest.into(), sum: sum.into() }));
        Some(seal)
    }
}

impl Places {
    #[inline(never)]
    fn new(shape: &Shape, slots: &[Slot], present: u64) -> Self {
        let mut places = Self { present, ..Self::default() };
        let first_of_bytes = (0..u64::BITS)
            .zip(&shape.table.columns)
            .find(|(bit, column)| present >> bit & 1 == 1 && column.kind.holds_bytes());
        for (slot, columns_before) in slots.iter().zip(&mut places.columns_before) {
            let bit = u32::from(slot.column.0);
            if present >> bit & 1 == 0 || first_of_bytes.is_some_and(|(first, _)| first < bit) {
                return Self { present, ..Self::default() };
            }
            let before = (present & !(u64::MAX << bit)).count_ones();
            *columns_before = u64::from_ne_bytes([before as u8; 8]);
            places.varints = places.varints.max(before + 2);
        }
        places
    }
}

impl Reusable for Vec<(Span, Bounds)> {
    const KEPT_BYTES_MAX: usize = 128 << 10;

    fn pool() -> &'static LocalKey<Pool<Self>> {
        thread_local!(static POOL: Pool<Vec<(Span, Bounds)>> = Pool::default());
        &POOL
    }

    fn clear(&mut self) {
        Vec::clear(self);
    }

    fn memory_bytes(&self) -> usize {
        self.capacity() * size_of::<(Span, Bounds)>()
    }
}
