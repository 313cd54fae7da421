//! Putting the rows of a group together again from their [fields](super::columns).
//!
//! A row is a sequence of varints and strings. Coding those in the row's order would take several branches for each, so
//! each column's varints are first made for all the rows at once, in the processor's vectors. Writing a row then takes one
//! store and one addition for each.
//!
//! All of this is inlined, or it would be compiled without the instructions that the caller has found.

use super::{
    GROUP_ROWS_MAX, MALFORMED,
    columns::{CHAINED, HEADER_BYTES, HEADER_HASHES, HEADER_INTEGERS, Kind, LEADING_FIELDS, MASK_FIELD, POSITION_BITS},
    integers::GroupValues,
    strings::OpenStrings,
};
use crate::{
    scratch::{Pool, Reusable},
    varint,
};
use fearless_simd::{i64x8, prelude::*, u64x8};
use std::{iter, thread::LocalKey};
use troth_model::{Domain, Malformed, digest, wire};

/// A string up to this long is copied as if it were exactly this long, which takes no branch.
const COPY_BYTES: usize = 64;
const LANES: usize = 8;

/// Working memory, which serves for one group after another.
#[derive(Default)]
pub struct Assembly {
    /// Those from `word_count` on are left over from earlier groups.
    words: Vec<Words>,
    word_count: usize,
    strings: Vec<StringColumn>,
    /// The strings that no image holds: headers, and masks of over 64 columns.
    made: Vec<u8>,
    rows: usize,
}

/// Up to eight bytes of a varint for each row. A longer varint takes two of these.
#[derive(Default)]
#[repr(align(64))]
struct Words {
    bytes: [u64; GROUP_ROWS_MAX],
    /// How many of those count.
    lengths: [u64; GROUP_ROWS_MAX],
}

struct StringColumn {
    /// How many of the words come before it in a row.
    words_before: usize,
    /// Which of the image's strings the values are among. `None` if they were made here.
    stored: Option<usize>,
    starts: [u32; GROUP_ROWS_MAX],
    lengths: GroupValues,
}

impl Assembly {
    /// Takes the fields of so many rows.
    #[inline(always)]
    pub fn prepare<S: Simd>(
        &mut self,
        simd: S,
        kinds: &[Kind],
        fields: &[GroupValues],
        strings: &[OpenStrings],
        rows: usize,
    ) -> Result<(), Malformed> {
        self.clear();
        self.rows = rows.min(GROUP_ROWS_MAX);
        let masks = [&fields[MASK_FIELD], &fields[MASK_FIELD + 1]];
        if kinds.len() > 64 {
            self.add_wide_masks(masks);
        } else {
            self.add_varints(simd, masks[0], false, (&[1; _], 0));
        }

        let (mut fields, mut string) = (&fields[LEADING_FIELDS..], 0);
        for (column, &kind) in kinds.iter().enumerate() {
            let presence @ (mask, bit) = (masks[column / 64], column as u32 % 64);
            match (kind, fields) {
                (Kind::Integer, [values, ..]) => self.add_varints(simd, values, true, presence),
                (Kind::Version, [heights, positions, ..]) => {
                    let mut versions = *positions;
                    for row in 0..GROUP_ROWS_MAX {
                        versions[row] |= heights[row] << POSITION_BITS;
                    }
                    self.add_varints(simd, &versions, true, presence);
                }
                (Kind::Bytes, [numbers, ..]) => {
                    let (mut starts, mut lengths) = ([0; GROUP_ROWS_MAX], [0; GROUP_ROWS_MAX]);
                    for row in 0..self.rows {
                        if mask[row] >> bit & 1 == 1 {
                            let span = strings[string].span(numbers[row])?;
                            (starts[row], lengths[row]) = (span.start as u32, span.len() as i64);
                        }
                    }
                    self.add_varints(simd, &lengths, false, presence);
                    let words_before = self.word_count;
                    self.strings.push(StringColumn { words_before, stored: Some(string), starts, lengths });
                }
                (Kind::Header, _) => self.add_headers(fields, &strings[string..])?,
                _ => {}
            }
            fields = &fields[kind.fields().0..];
            string += kind.fields().1;
        }
        Ok(())
    }

    /// Appends the rows to `bytes`, and where each ends to `ends`. It fails if strings would take `bytes` beyond `bytes_max`.
    #[inline(always)]
    pub fn write(
        &self,
        strings: &[OpenStrings],
        bytes: &mut Vec<u8>,
        ends: &mut [u32],
        bytes_max: usize,
    ) -> Result<(), Malformed> {
        let mut end = bytes.len();
        let string_bytes = self.strings.iter().flat_map(|column| &column.lengths).sum::<i64>() as usize;
        if end + string_bytes > bytes_max {
            return Err(MALFORMED);
        }
        bytes.resize(end + string_bytes + self.rows * self.word_count * size_of::<u64>() + COPY_BYTES, 0);
        let (out, words) = (&mut bytes[..], &self.words[..self.word_count]);
        for (row, row_end) in ends.iter_mut().enumerate().take(GROUP_ROWS_MAX) {
            let mut written_words = 0;
            for column in &self.strings {
                end = put_words(out, end, &words[written_words..column.words_before], row);
                written_words = column.words_before;
                let source = column.stored.map_or(&self.made[..], |number| strings[number].bytes());
                let (string, length) = (&source[column.starts[row] as usize..], column.lengths[row] as usize);
                match string.first_chunk::<COPY_BYTES>() {
                    Some(padded) if length <= COPY_BYTES => out[end..end + COPY_BYTES].copy_from_slice(padded),
                    _ => out[end..end + length].copy_from_slice(&string[..length]),
                }
                end += length;
            }
            end = put_words(out, end, &words[written_words..], row);
            *row_end = end as u32;
        }
        bytes.truncate(end);
        Ok(())
    }

    /// A row has a varint only if that `bit` of its mask is set.
    #[inline(always)]
    fn add_varints<S: Simd>(&mut self, simd: S, values: &GroupValues, are_signed: bool, presence: (&GroupValues, u32)) {
        if self.words.len() < self.word_count + 2 {
            self.words.resize_with(self.word_count + 2, Words::default);
        }
        let [first, second, ..] = &mut self.words[self.word_count..] else { unreachable!("there is room for two") };
        let ((masks, bit), zero) = (presence, u64x8::splat(simd, 0));
        let mut second_lengths = zero;
        for row in (0..self.rows.min(GROUP_ROWS_MAX)).step_by(LANES) {
            let lanes = row..row + LANES;
            let signed = i64x8::from_slice(simd, &values[lanes.clone()]);
            let numbers: u64x8<S> = if are_signed { (signed << 1) ^ (signed >> 63) } else { signed }.bitcast();
            let masks: u64x8<S> = i64x8::from_slice(simd, &masks[lanes.clone()]).bitcast();
            let present = zero - ((masks >> bit) & 1);
            let [(first_bytes, first_length), (second_bytes, second_length)] = varint::words(numbers);
            first_bytes.store_slice(&mut first.bytes[lanes.clone()]);
            (first_length & present).store_slice(&mut first.lengths[lanes.clone()]);
            second_bytes.store_slice(&mut second.bytes[lanes.clone()]);
            (second_length & present).store_slice(&mut second.lengths[lanes]);
            second_lengths |= second_length;
        }
        self.word_count += if second_lengths.simd_eq(zero).all_true() { 1 } else { 2 };
    }

    /// `make` appends what a row has.
    fn add_made(&mut self, mut make: impl FnMut(usize, &mut Vec<u8>)) {
        let (mut starts, mut lengths) = ([0; GROUP_ROWS_MAX], [0; GROUP_ROWS_MAX]);
        for row in 0..self.rows {
            let start = self.made.len();
            make(row, &mut self.made);
            (starts[row], lengths[row]) = (start as u32, (self.made.len() - start) as i64);
        }
        self.strings.push(StringColumn { words_before: self.word_count, stored: None, starts, lengths });
    }

    fn add_wide_masks(&mut self, [low, high]: [&GroupValues; 2]) {
        self.add_made(|row, out| wire::put_wide(out, u128::from(low[row] as u64) | u128::from(high[row] as u64) << 64));
    }

    /// A column has this kind only if every row has a header.
    fn add_headers(&mut self, fields: &[GroupValues], strings: &[OpenStrings]) -> Result<(), Malformed> {
        let (mut header, mut outcome) = ([0; HEADER_BYTES], Ok(()));
        self.add_made(|row, out| {
            outcome = outcome.and(next_header(&mut header, fields, strings, row));
            wire::put_bytes(out, &header);
        });
        outcome
    }
}

impl Reusable for Assembly {
    /// Enough for a table of about 40 columns.
    const KEPT_BYTES_MAX: usize = 48 << 10;

    fn pool() -> &'static LocalKey<Pool<Self>> {
        thread_local!(static POOL: Pool<Assembly> = Pool::default());
        &POOL
    }

    #[inline(always)]
    fn clear(&mut self) {
        self.word_count = 0;
        self.strings.clear();
        self.made.clear();
    }

    fn memory_bytes(&self) -> usize {
        self.words.capacity() * size_of::<Words>()
            + self.strings.capacity() * size_of::<StringColumn>()
            + self.made.capacity()
    }
}

/// Writes one row's bytes of `words` at `end`, and returns where they end.
#[inline(always)]
fn put_words(out: &mut [u8], mut end: usize, words: &[Words], row: usize) -> usize {
    for Words { bytes, lengths } in words {
        out[end..end + size_of::<u64>()].copy_from_slice(&bytes[row].to_le_bytes());
        end += usize::from(lengths[row] as u8);
    }
    end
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
