//! The compact form of a cold segment's image, which stores its rows by columns.
//!
//! The rows are taken apart into [fields](columns) of [integers] and [strings]. Each field has one code for the whole image.
//! The coded values are laid out in *groups*, one for each page of the base and one for the tail, so a reader decodes only
//! the pages that it opens. The seals of the tail's pages are left out, since every reader hashes a tail anyway.
//!
//! ```text
//! packed = 160 varint(the image's length) varint(pages) group* tail bytes(kinds) strings* code* values
//!        | 161 varint(the image's length) the zstd frame of the image
//! group  = varint(rows) varint(first fork) varint(bytes of its values) bytes(seal)
//! tail   = a group with the seal of the base, and perhaps no rows
//! ```
//!
//! A packed image stands alone, and unpacks to exactly the image that it was made from, so patches stay valid. [`pack`]
//! checks that before anything relies on it. An image that columns would not give back takes the second form.

mod assembly;
mod bits;
pub mod blocks;
mod columns;
mod integers;
mod strings;
mod zstandard;

use crate::{
    Shape,
    run::{self, Item, Items, Sealed, TAIL_PAGE_ROWS},
    scratch::Scratch,
    seals::{Gaps, SealBatch},
    segment::{ImageBytes, LoadedImage, TailBytes},
};
use assembly::Assembly;
use bits::{BitReader, BitWriter, PADDING_BYTES};
use columns::{COLUMNS_MAX, FORK_FIELD, Fields, Kind, LEADING_FIELDS};
use fearless_simd::{Level, Simd, dispatch};
use integers::{GroupValues, IntegerCode};
use smallvec::SmallVec;
use std::{ops::Range, sync::Arc};
use strings::{OpenStrings, Strings};
use troth_model::{
    Malformed,
    seal::HASH_BYTES,
    wire::{self, Reader},
};

const COLUMNS: u8 = 160;
const ZSTD: u8 = 161;

/// A page has at most 24 rows, and a tail 31.
const GROUP_ROWS_MAX: usize = 32;
/// Longer values of a group only make a vector grow.
const USUAL_GROUP_BYTES_MAX: usize = 1 << 10;
const ROWS_MAX: usize = crate::rule::SEGMENT_WEIGHT as usize;
/// A segment's rows take under 100 KB, but its seals grow with the columns that are summarised.
const IMAGE_BYTES_MAX: usize = 16 << 20;
const MALFORMED: Malformed = Malformed("packed image");

/// How hard packing tries to save room. A reader need not know it.
#[derive(Clone, Copy)]
struct Care {
    zstd_level: i32,
    /// A code of integers is tried on all rows if its sample takes at most so many bits a row more than the best one's.
    doubt_bits: usize,
}

impl Care {
    /// For images. Level 3 leaves short texts a tenth longer, and level 12 saves 4% more in eight times as long.
    const LASTING: Self = Self { zstd_level: 5, doubt_bits: 1 };
    /// For rows that are read once and then deleted.
    const PASSING: Self = Self { zstd_level: 1, doubt_bits: 0 };
}

/// A packed image whose rows have not been decoded.
pub struct Columnar {
    /// Padding follows the image.
    bytes: Vec<u8>,
    /// The length of the image when it is unpacked.
    image_bytes: usize,
    pages: Vec<Group>,
    tail: Group,
    kinds: Vec<Kind>,
    strings: Vec<Strings>,
    codes: Vec<IntegerCode>,
}

/// The rows of a page, or of the tail.
pub struct Group {
    /// Their numbers in the image.
    pub rows: Range<usize>,
    /// The fork of the first.
    pub fork: u16,
    /// Ranges of the image.
    seal: Range<usize>,
    values: Range<usize>,
}

/// Rows that have been decoded.
#[derive(Default)]
pub struct Decoded {
    bytes: Scratch<Vec<u8>>,
    ends: SmallVec<[u32; GROUP_ROWS_MAX]>,
    forks: SmallVec<[u16; GROUP_ROWS_MAX]>,
}

/// The packed form of an image, unless the image is too large to have one.
pub fn pack(shape: &Shape, image: &[u8]) -> Option<Vec<u8>> {
    let gives_it_back = |packed: &Vec<u8>| unpack(shape, packed).is_ok_and(|unpacked| unpacked == image);
    by_columns(shape, image).ok().filter(gives_it_back).or_else(|| {
        let mut packed = vec![ZSTD];
        wire::put_varint(&mut packed, image.len() as u64);
        packed.extend(zstandard::compress(image, Care::LASTING)?);
        Some(packed).filter(gives_it_back)
    })
}

/// The image that `packed` was made from. Any other bytes give an error, or an image that does not match its seal.
pub fn unpack(shape: &Shape, packed: &[u8]) -> Result<Vec<u8>, Malformed> {
    open(packed.to_vec())?.into_bytes(shape).map(|image| Arc::unwrap_or_clone(image.0))
}

/// Reads as little of a packed image as it can.
pub fn open(packed: Vec<u8>) -> Result<LoadedImage, Malformed> {
    let mut reader = Reader(&packed);
    match reader.byte()? {
        COLUMNS => Columnar::read(packed).map(LoadedImage::of_columns),
        ZSTD => {
            let (length, mut image) = (at_most(&mut reader, IMAGE_BYTES_MAX)?, Scratch::<Vec<u8>>::default());
            zstandard::decompress(reader.0, length, &mut image).map(|()| LoadedImage::Scratch(image))
        }
        _ => Err(MALFORMED),
    }
}

/// An empty vector with room for a packed image of this length, and for what [`open`] adds.
pub fn buffer_for(length: usize) -> Vec<u8> {
    Vec::with_capacity(length + PADDING_BYTES)
}

fn by_columns(shape: &Shape, image: &[u8]) -> Result<Vec<u8>, Malformed> {
    let mut reader = Reader(image);
    let mut items = run::read(reader.bytes()?)?;
    let pages = items.iter().enumerate().filter(|(_, item)| item.page_rows > 0);
    let mut groups = Vec::from_iter(pages.map(|(row, item)| (row..row + usize::from(item.page_rows), item.page_seal)));
    let base_rows = items.len();
    let base_seal = if reader.0.is_empty() { &[] } else { reader.bytes()? };
    items.extend_from_slice(&run::read(reader.0)?);
    groups.push((base_rows..items.len(), base_seal));
    if items.is_empty() || groups.iter().any(|(rows, _)| rows.len() > GROUP_ROWS_MAX) {
        return Err(MALFORMED);
    }
    write(shape, &items, &groups, image.len(), Care::LASTING)
}

/// The first form of `items`. Each of the `groups` has its rows and its seal, and the last one is the tail.
fn write(
    shape: &Shape,
    items: &[Item],
    groups: &[(Range<usize>, &[u8])],
    image_bytes: usize,
    care: Care,
) -> Result<Vec<u8>, Malformed> {
    let filled = groups.iter().map(|(rows, _)| rows.clone()).filter(|rows| !rows.is_empty());
    let mut streams = Vec::from_iter(filled.map(|rows| (rows, BitWriter::with_capacity(USUAL_GROUP_BYTES_MAX))));
    let fields = Fields::of(shape, items, &Vec::from_iter(streams.iter().map(|(rows, _)| rows.start)), care)?;
    let (mut codes, mut varying) = (Vec::new(), vec![0]);
    for field in 1..fields.values.len() {
        if integers::encode(&fields.values[..=field], &varying, care, &mut streams, &mut codes)
            && field >= LEADING_FIELDS
        {
            varying.push(field);
        }
    }
    let streams = Vec::from_iter(streams.into_iter().map(|(_, stream)| stream.finish()));

    let mut packed = Vec::with_capacity(image_bytes / 2);
    packed.push(COLUMNS);
    wire::put_varint(&mut packed, image_bytes as u64);
    wire::put_varint(&mut packed, groups.len() as u64 - 1);
    for (number, (rows, seal)) in groups.iter().enumerate() {
        let fork = items.get(rows.start).map_or(0, |first| first.fork);
        for field in [rows.len(), fork.into(), streams.get(number).map_or(0, Vec::len)] {
            wire::put_varint(&mut packed, field as u64);
        }
        wire::put_bytes(&mut packed, seal);
    }
    wire::put_bytes(&mut packed, &Vec::from_iter(fields.kinds.iter().map(|&kind| kind as u8)));
    [fields.strings, codes].iter().chain(&streams).for_each(|part| packed.extend_from_slice(part));
    Ok(packed)
}

impl Columnar {
    /// It refuses the form that is one zstd frame.
    pub fn of(packed: &[u8]) -> Result<Self, Malformed> {
        if packed.first() != Some(&COLUMNS) || packed.len() > crate::file::PACKED_BYTES_MAX {
            return Err(MALFORMED);
        }
        let mut bytes = buffer_for(packed.len());
        bytes.extend_from_slice(packed);
        Self::read(bytes)
    }

    fn read(bytes: Vec<u8>) -> Result<Self, Malformed> {
        let has_seals = |image: &Self| image.pages.iter().all(|page| page.seal.len() > HASH_BYTES);
        Some(Self::read_rows(bytes)?).filter(has_seals).ok_or(MALFORMED)
    }

    /// Reads the first form, whose pages need not have seals.
    fn read_rows(mut bytes: Vec<u8>) -> Result<Self, Malformed> {
        let mut reader = Reader(&bytes[1..]);
        let image_bytes = at_most(&mut reader, IMAGE_BYTES_MAX)?;
        let page_count = at_most(&mut reader, ROWS_MAX)?;
        let mut pages = Vec::with_capacity(page_count + 1);
        let (mut rows, mut values) = (0..0, 0..0);
        for _ in 0..=page_count {
            rows = rows.end..rows.end + at_most(&mut reader, GROUP_ROWS_MAX)?;
            let fork = at_most(&mut reader, u16::MAX.into())? as u16;
            values = values.end..values.end + at_most(&mut reader, bytes.len())?;
            pages.push(Group {
                rows: rows.clone(),
                fork,
                values: values.clone(),
                seal: span_of(&bytes, reader.bytes()?),
            });
        }

        let tags = Some(reader.bytes()?).filter(|tags| tags.len() <= COLUMNS_MAX).ok_or(MALFORMED)?;
        let kinds = tags.iter().map(|&tag| Kind::of_tag(tag)).collect::<Result<Vec<_>, _>>()?;
        let strings = (0..kinds.iter().map(|kind| kind.fields().1).sum()).map(|_| Strings::read(&bytes, &mut reader));
        let strings = strings.collect::<Result<Vec<_>, _>>()?;
        let fields = LEADING_FIELDS + kinds.iter().map(|kind| kind.fields().0).sum::<usize>();
        let mut codes = Vec::with_capacity(fields);
        for field in 1..fields {
            codes.push(IntegerCode::read(&mut reader, field)?);
        }

        let first_value = bytes.len() - reader.0.len();
        for group in &mut pages {
            group.values = first_value + group.values.start..first_value + group.values.end;
        }
        let tail = pages.pop().expect("the last group is the tail");
        let is_whole = rows.end <= ROWS_MAX
            && tail.values.end == bytes.len()
            && pages.iter().all(|page| !page.rows.is_empty())
            && (tail.seal.is_empty() || tail.seal.len() > HASH_BYTES)
            && strings.iter().map(Strings::memory_bytes).sum::<usize>() <= IMAGE_BYTES_MAX;
        bytes.extend([0; PADDING_BYTES]);
        is_whole.then_some(Self { bytes, image_bytes, pages, tail, kinds, strings, codes }).ok_or(MALFORMED)
    }

    /// How long it says that the image is.
    pub fn unpacked_bytes(&self) -> usize {
        self.image_bytes
    }

    /// Those of the base and of the tail.
    pub fn rows(&self) -> usize {
        self.tail.rows.end
    }

    /// The pages of the base.
    pub fn pages(&self) -> &[Group] {
        &self.pages
    }

    pub fn seal(&self, page: &Group) -> &[u8] {
        &self.bytes[page.seal.clone()]
    }

    /// Its memory once its strings have been opened.
    pub fn memory_bytes(&self) -> usize {
        let strings_bytes: usize = self.strings.iter().map(Strings::memory_bytes).sum();
        size_of::<Self>()
            + self.bytes.capacity()
            + size_of_val(&*self.pages)
            + size_of_val(&*self.codes)
            + strings_bytes
    }

    /// Decodes the rows of some groups, each of which has one or more.
    pub fn decode(&self, groups: &[Group]) -> Result<Decoded, Malformed> {
        let strings = self.strings.iter().map(|strings| strings.open(&self.bytes));
        let strings = strings.collect::<Result<SmallVec<[_; 8]>, _>>()?;
        dispatch!(Level::new(), simd => self.decode_with(simd, groups, &strings))
    }

    #[inline(always)]
    fn decode_with<S: Simd>(&self, simd: S, groups: &[Group], strings: &[OpenStrings]) -> Result<Decoded, Malformed> {
        let mut fields = SmallVec::<[GroupValues; 20]>::from_elem([0; _], 1 + self.codes.len());
        let (fields, mut assembly, mut decoded) = (&mut fields[..], Scratch::<Assembly>::default(), Decoded::default());
        for group in groups {
            let rows = group.rows.len();
            fields[0] = std::array::from_fn(|row| (group.rows.start + row) as i64);
            let mut stream = BitReader::at(&self.bytes, 8 * group.values.start);
            for (field, code) in (1..).zip(&self.codes) {
                let (earlier, later) = fields.split_at_mut(field);
                code.decode(&mut stream, earlier, &mut later[0], rows)?;
            }
            if stream.position.div_ceil(8) != group.values.end {
                return Err(MALFORMED);
            }
            let first = decoded.ends.len();
            decoded.forks.push(group.fork);
            decoded.forks.extend(fields[FORK_FIELD][1..rows].iter().map(|&fork| fork as u16));
            decoded.ends.resize(first + rows, 0);
            assembly.prepare(simd, &self.kinds, fields, strings, rows)?;
            assembly.write(strings, &mut decoded.bytes, &mut decoded.ends[first..], self.image_bytes)?;
        }
        Ok(decoded)
    }

    /// The tail that the image was written with, if it had one. It hashes the tail, and decodes no page.
    pub fn tail(&self, shape: &Shape) -> Result<Option<TailBytes>, Malformed> {
        let Some((base_seal, rows)) = self.tail_rows()? else { return Ok(None) };
        let (items, mut batch) = (rows.items(), SealBatch::new(shape));
        let (mut bytes, mut gaps) = (Scratch::<Vec<u8>>::default(), Gaps::default());
        wire::put_bytes(&mut bytes, base_seal);
        Sealed::new(&mut batch, &items, TAIL_PAGE_ROWS)?.write(&batch, &items, &mut bytes, &mut gaps);
        batch.hash();
        gaps.fill_in(&batch, &mut bytes);
        Ok(Some(TailBytes(bytes[..].into())))
    }

    /// The seal of the base and the rows of that tail.
    pub fn tail_rows(&self) -> Result<Option<(&[u8], Decoded)>, Malformed> {
        let rows = (!self.tail.rows.is_empty()).then(|| self.decode(std::slice::from_ref(&self.tail))).transpose()?;
        Ok(rows.map(|rows| (self.seal(&self.tail), rows)))
    }

    /// The rows of the base as a run would give them. `decoded` holds all the pages.
    pub fn base<'a>(&'a self, decoded: &'a Decoded) -> Items<'a> {
        let mut items = decoded.items();
        for (position, item) in (0..).zip(items.iter_mut()) {
            (item.origin, item.stored_at) = (Some(position), Some(position));
        }
        for page in &self.pages {
            let first = &mut items[page.rows.start];
            (first.page_rows, first.page_seal) = (page.rows.len() as u16, self.seal(page));
        }
        items
    }

    /// The whole image.
    pub fn unpack(&self, shape: &Shape) -> Result<ImageBytes, Malformed> {
        let mut base = Scratch::<Vec<u8>>::default();
        run::write_as_read(&self.base(&self.decode(&self.pages)?), &mut base);
        let mut image = Vec::with_capacity(self.image_bytes);
        wire::put_bytes(&mut image, &base);
        self.tail(shape)?.into_iter().for_each(|tail| image.extend_from_slice(&tail.0));
        (image.len() == self.image_bytes).then(|| ImageBytes(image.into())).ok_or(MALFORMED)
    }
}

impl Decoded {
    /// The bytes of all the rows, where each ends, and its fork.
    pub fn parts(&self) -> (&[u8], &[u32], &[u16]) {
        (&self.bytes, &self.ends, &self.forks)
    }

    pub fn items(&self) -> Items<'_> {
        let (mut items, mut start) = (Items::with_capacity(self.ends.len()), 0);
        for (&end, &fork) in self.ends.iter().zip(&self.forks) {
            items.push(Item::new(&self.bytes[start..end as usize], fork));
            start = end as usize;
        }
        items
    }
}

fn at_most(reader: &mut Reader, most: usize) -> Result<usize, Malformed> {
    usize::try_from(reader.varint()?).ok().filter(|&number| number <= most).ok_or(MALFORMED)
}

/// Where `part` lies within `whole`.
fn span_of(whole: &[u8], part: &[u8]) -> Range<usize> {
    let start = part.as_ptr().addr() - whole.as_ptr().addr();
    start..start + part.len()
}
