//! The values of one field of text or bytes. Rows name them by their numbers, so a value that repeats often is stored once.
//!
//! ```text
//! strings = 0 head varint(length) value*                     all have one length
//!         | 1 head bytes(list)
//!         | 2 head varint(length) bytes(the zstd frame of the list)
//! head    = byte(whether the list is terminated) varint(count)
//! list    = bytes(value)* | (value 0)*
//! ```
//!
//! No dictionary is shared between images, so a value is gone once its images are.

use super::{Care, IMAGE_BYTES_MAX, MALFORMED, ROWS_MAX, at_most, span_of, zstandard};
use fearless_simd::{Level, dispatch, prelude::*, u8x64};
use foldhash::HashMapExt;
use smallvec::{SmallVec, smallvec};
use std::{mem, ops::Range, sync::OnceLock};
use troth_model::{
    Malformed,
    wire::{self, Reader},
};

const EVEN: u8 = 0;
const LISTED: u8 = 1;
const COMPRESSED: u8 = 2;

/// A frame takes microseconds to decompress, so it must save this many bytes and an eighth.
const SAVED_BYTES_MIN: usize = 64;

pub struct Strings {
    count: usize,
    /// A range of the image.
    stored: Range<usize>,
    form: Form,
    /// Whether a zero follows each value of the list. Otherwise its length comes before it.
    is_terminated: bool,
    /// It is worked out when the first value is needed.
    list: OnceLock<Result<List, Malformed>>,
}

enum Form {
    Even { length: usize },
    Listed,
    Compressed { length: usize },
}

struct List {
    /// Empty unless the values were compressed.
    decompressed: Vec<u8>,
    values: Vec<Range<u32>>,
}

/// The values, ready to be looked up.
#[derive(Clone, Copy)]
pub struct OpenStrings<'a> {
    bytes: &'a [u8],
    /// `None` if all have `even_length`.
    values: Option<&'a [Range<u32>]>,
    even_length: usize,
}

/// Appends the values to `out`, and returns the number of each.
pub fn encode(values: &[&[u8]], care: Care, out: &mut Vec<u8>) -> Vec<i64> {
    let mut known = foldhash::HashMap::with_capacity(values.len());
    let mut distinct = Vec::with_capacity(values.len());
    let number_of = |&value| {
        *known.entry(value).or_insert_with(|| {
            distinct.push(value);
            distinct.len() as i64 - 1
        })
    };
    let mut numbers = Vec::from_iter(values.iter().map(number_of));
    let bytes_of = |values: &[&[u8]]| values.iter().map(|value| value.len()).sum::<usize>();
    // Numbers that only count up take no bits, and others about a byte each.
    if bytes_of(values) - bytes_of(&distinct) < 2 * values.len() && distinct.len() > 1 {
        distinct = values.to_vec();
        numbers = (0..values.len() as i64).collect();
    }

    write(&distinct, care, out);
    numbers
}

fn write(values: &[&[u8]], care: Care, out: &mut Vec<u8>) {
    // Text never holds a zero, and compresses a tenth better with one after each value than with a length before it.
    let mut list = Vec::with_capacity(values.iter().map(|value| value.len() + 1).sum());
    for value in values {
        list.extend_from_slice(value);
        list.push(0);
    }
    let zeros = list.chunks(128).map(|chunk| chunk.iter().map(|&byte| u8::from(byte == 0)).sum::<u8>());
    let is_terminated = zeros.map(usize::from).sum::<usize>() == values.len();
    if !is_terminated {
        list.clear();
        values.iter().for_each(|value| wire::put_bytes(&mut list, value));
    }
    let first_length = values.first().map(|first| first.len());
    let even_length = first_length.filter(|&length| values.iter().all(|value| value.len() == length));
    let plain_bytes = even_length.map_or(list.len(), |length| length * values.len());
    let frame = (plain_bytes > SAVED_BYTES_MIN).then(|| zstandard::compress(&list, care)).flatten();
    let frame = frame.filter(|frame| frame.len() + SAVED_BYTES_MIN + plain_bytes / 8 <= plain_bytes);

    let mut put_head = |kind| {
        out.extend([kind, is_terminated.into()]);
        wire::put_varint(out, values.len() as u64);
    };
    match (frame, even_length) {
        (Some(frame), _) => {
            put_head(COMPRESSED);
            wire::put_varint(out, list.len() as u64);
            wire::put_bytes(out, &frame);
        }
        (None, Some(length)) => {
            put_head(EVEN);
            wire::put_varint(out, length as u64);
            values.iter().for_each(|value| out.extend_from_slice(value));
        }
        (None, None) => {
            put_head(LISTED);
            wire::put_bytes(out, &list);
        }
    }
}

impl Strings {
    /// `reader` is at a place in `image`.
    pub fn read(image: &[u8], reader: &mut Reader) -> Result<Self, Malformed> {
        let (kind, is_terminated, count) = (reader.byte()?, reader.byte()? != 0, at_most(reader, ROWS_MAX)?);
        let (form, stored) = match kind {
            EVEN => {
                let length = at_most(reader, IMAGE_BYTES_MAX)?;
                (Form::Even { length }, reader.take(count * length)?)
            }
            LISTED => (Form::Listed, reader.bytes()?),
            COMPRESSED => (Form::Compressed { length: at_most(reader, IMAGE_BYTES_MAX)? }, reader.bytes()?),
            _ => return Err(MALFORMED),
        };
        Ok(Self { count, stored: span_of(image, stored), form, is_terminated, list: OnceLock::new() })
    }

    /// The memory that it takes once it has been opened.
    pub fn memory_bytes(&self) -> usize {
        let list_bytes = self.count * size_of::<Range<u32>>();
        size_of::<Self>()
            + match self.form {
                Form::Even { .. } => 0,
                Form::Listed => list_bytes,
                Form::Compressed { length } => list_bytes + length,
            }
    }

    pub fn open<'a>(&'a self, image: &'a [u8]) -> Result<OpenStrings<'a>, Malformed> {
        let stored = &image[self.stored.clone()];
        if let Form::Even { length } = self.form {
            return Ok(OpenStrings { bytes: stored, values: None, even_length: length });
        }
        let list = self.list.get_or_init(|| self.list(stored)).as_ref().map_err(|_| MALFORMED)?;
        let bytes = if matches!(self.form, Form::Listed) { stored } else { &list.decompressed };
        Ok(OpenStrings { bytes, values: Some(&list.values), even_length: 0 })
    }

    fn list(&self, stored: &[u8]) -> Result<List, Malformed> {
        let mut decompressed = Vec::new();
        let bytes = match self.form {
            Form::Compressed { length } => {
                zstandard::decompress(stored, length, &mut decompressed).map(|()| &decompressed[..])?
            }
            _ => stored,
        };
        let mut values = Vec::with_capacity(self.count);
        if self.is_terminated {
            let (ends, mut start) = (zeros_in(bytes, self.count), 0);
            values.extend(ends.iter().map(|&end| mem::replace(&mut start, end + 1)..end));
        } else {
            let mut reader = Reader(bytes);
            for _ in 0..self.count {
                let span = span_of(bytes, reader.bytes()?);
                values.push(span.start as u32..span.end as u32);
            }
        }
        Ok(List { decompressed, values })
    }
}

/// Where the first `count` zeros are.
fn zeros_in(bytes: &[u8], count: usize) -> SmallVec<[u32; ROWS_MAX + 64]> {
    /// So many places are noted for every chunk, whether or not it has as many zeros, since a loop's end is hard to predict.
    const USUAL_ZEROS: usize = 4;
    let (chunks, rest) = bytes.as_chunks();
    let mut last = [1; 64];
    last[..rest.len()].copy_from_slice(rest);
    let (mut places, mut found): (SmallVec<_>, _) = (smallvec![0; count + 64], 0);
    dispatch!(Level::new(), simd => {
        let places = &mut places[..];
        for (number, chunk) in chunks.iter().chain([&last]).enumerate() {
            let mut zeros = u8x64::from_slice(simd, chunk).simd_eq(0).to_bitmask();
            let (mut place, end) = (found, found + zeros.count_ones() as usize);
            loop {
                for place in &mut places[place..place + USUAL_ZEROS] {
                    *place = 64 * number as u32 + zeros.trailing_zeros();
                    zeros &= zeros.wrapping_sub(1);
                }
                place += USUAL_ZEROS;
                if zeros == 0 {
                    break;
                }
            }
            found = end;
            if found >= count {
                break;
            }
        }
    });
    places.truncate(found.min(count));
    places
}

impl<'a> OpenStrings<'a> {
    /// What the values lie in.
    #[inline(always)]
    pub fn bytes(self) -> &'a [u8] {
        self.bytes
    }

    /// Where a value lies in those.
    #[inline(always)]
    pub fn span(self, number: i64) -> Result<Range<usize>, Malformed> {
        let number = usize::from(u16::try_from(number).map_err(|_| MALFORMED)?);
        let span = match self.values {
            Some(values) => values.get(number).map(|span| span.start as usize..span.end as usize).ok_or(MALFORMED)?,
            None => number * self.even_length..(number + 1) * self.even_length,
        };
        if span.end <= self.bytes.len() { Ok(span) } else { Err(MALFORMED) }
    }

    pub fn get(self, number: i64) -> Result<&'a [u8], Malformed> {
        self.span(number).map(|span| &self.bytes[span])
    }
}

#[test]
fn zeros_are_found_however_thickly_they_lie() {
    for (length, step, count) in [(0, 1, 0), (700, 1, 512), (700, 1, 0), (128, 64, 9), (1000, 7, 100), (1000, 90, 512)]
    {
        let bytes = Vec::from_iter((1..=length).map(|place| u8::from(place % step != 0)));
        let expected = (0..length).filter(|&place| bytes[place as usize] == 0).take(count);
        assert_eq!(zeros_in(&bytes, count)[..], Vec::from_iter(expected));
    }
}
