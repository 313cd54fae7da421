//! The rows of a part: either all in one list, or in a packed image whose pages are decoded as readers reach them.

use super::{Kind, NodeRef};
use crate::{
    bits,
    columnar::{Columnar, Decoded, Group},
    prefetch,
    run::{self, Item},
    scratch::Scratch,
};
use fearless_simd::{Level, dispatch, prelude::*, u16x32};
use smallvec::SmallVec;
use std::{
    mem,
    ops::Range,
    slice,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};
use troth_model::{Malformed, proof::ProofWriter};

const PADDING: [u8; ProofWriter::PADDED_ROW_BYTES] = [0; _];

pub enum Rows {
    Listed(RowList),
    Packed(Box<PackedRows>),
}

pub struct RowList {
    /// One more entry follows the last row, to say where that ends.
    rows: Box<[Row]>,
    /// Padding follows the last row.
    bytes: Box<[u8]>,
}

pub struct Row {
    start: u32,
    pub fork: u16,
    /// How many branches have this row as their leftmost. In pre-order they come just before it.
    pub branches: u16,
}

pub struct PackedRows {
    image: Arc<Columnar>,
    pages: Box<[Page]>,
    /// The number of each row's page.
    page_of_row: Box<[u16]>,
    decoded_bytes: AtomicUsize,
}

struct Page {
    /// That of its first row.
    fork: u16,
    rows: Range<u16>,
    /// How many branches above the page have its first row as their leftmost.
    branches: u16,
    list: OnceLock<RowList>,
}

/// Neighbouring rows, and the entry after them.
#[derive(Clone, Copy)]
pub struct RowSpan<'a> {
    pub entries: &'a [Row],
    bytes: &'a [u8],
}

impl Rows {
    pub fn packed(image: Arc<Columnar>) -> Self {
        let groups = image.pages();
        let closed = |Group { rows, fork, .. }: &Group| Page {
            fork: *fork,
            rows: rows.start as u16..rows.end as u16,
            branches: 0,
            list: OnceLock::new(),
        };
        let mut pages = Box::from_iter(groups.iter().map(closed));
        count_branches(&mut pages, |page| page.fork, |page, branches| page.branches = branches);
        let mut page_of_row = Vec::with_capacity(groups.last().map_or(0, |last| last.rows.end));
        (0..).zip(groups).for_each(|(number, page)| page_of_row.resize(page.rows.end, number));
        let page_of_row = page_of_row.into();
        Self::Packed(Box::new(PackedRows { image, pages, page_of_row, decoded_bytes: 0.into() }))
    }

    /// The rows below a node. Of packed rows it returns `None` unless they are all in one page, which has been decoded.
    #[inline(always)]
    pub fn below(&self, node: NodeRef) -> Option<RowSpan<'_>> {
        let rows = node.rows();
        let (list, first) = match self {
            Self::Listed(list) => (list, 0),
            Self::Packed(packed) => {
                let page = &packed.pages[packed.page_of(node)];
                (page.list.get()?, page.rows.start)
            }
        };
        let entries = list.rows.get(usize::from(rows.start - first)..=usize::from(rows.end - first))?;
        Some(RowSpan { entries, bytes: &list.bytes })
    }

    /// Decodes the rows of a closed page, unless they are at hand. Returns the memory that this has added.
    #[inline]
    pub fn decode(&self, page: NodeRef) -> Result<usize, Malformed> {
        let Self::Packed(packed) = self else { return Ok(0) };
        packed.list(packed.page_of(page)).map(|(_, added_bytes)| added_bytes)
    }

    /// The same rows in one list, if they are packed and a list would take much less memory.
    pub fn unpacked(&self) -> Result<Option<Self>, Malformed> {
        let Self::Packed(packed) = self else { return Ok(None) };
        if 2 * self.memory_bytes() < 3 * packed.image.unpacked_bytes() {
            return Ok(None);
        }
        let mut rows = Vec::with_capacity(packed.page_of_row.len() + 1);
        let mut bytes = Scratch::<Vec<u8>>::default();
        for (page, group) in packed.pages.iter().zip(packed.image.pages()) {
            let decoded;
            let list = match page.list.get() {
                Some(list) => list,
                None => {
                    decoded = RowList::of_decoded(&packed.image.decode(slice::from_ref(group))?);
                    &decoded
                }
            };
            let span = RowSpan { entries: &list.rows, bytes: &list.bytes };
            let start = bytes.len() as u32;
            rows.extend(span.rows().map(|(row, _)| Row { start: start + row.start, ..*row }));
            bytes.extend_from_slice(span.bytes());
        }
        let mut padded = Vec::with_capacity(bytes.len() + PADDING.len());
        padded.extend_from_slice(&bytes);
        Ok(Some(Self::Listed(RowList::finish(rows, padded))))
    }

    /// The only row that could have `key`, and the memory that finding it has added. The root of a `base` leads to its page.
    pub fn candidate(&self, base: Option<NodeRef>, key: &[u8]) -> Result<(&[u8], usize), Malformed> {
        let (list, added_bytes) = match self {
            Self::Listed(list) => (list, 0),
            Self::Packed(packed) => {
                packed.list(run::descend(packed.image.pages().iter().map(|page| page.fork), key))?
            }
        };
        let mut rows = 0..list.rows.len() - 1;
        if let (Self::Listed(_), Some(mut node)) = (self, base) {
            while node.kind() == Kind::Branch {
                let sides = node.children();
                node = sides[usize::from(bits::is_set(key, list.rows[usize::from(sides[1].rows().start)].fork.into()))];
            }
            rows = node.rows().start.into()..node.rows().end.into();
        }
        let position = rows.start + run::descend(list.rows[rows].iter().map(|row| row.fork), key);
        Ok((RowSpan { entries: &list.rows[position..][..2], bytes: &list.bytes }.bytes(), added_bytes))
    }

    #[inline]
    pub fn prefetch(&self) {
        match self {
            Self::Listed(list) => prefetch::range(list.rows.as_ptr().cast(), size_of_val(&*list.rows)),
            Self::Packed(packed) => prefetch::range(std::ptr::from_ref(&**packed).cast(), size_of::<PackedRows>()),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            Self::Listed(list) => list.memory_bytes(),
            Self::Packed(packed) => {
                let tables_bytes =
                    size_of::<PackedRows>() + size_of_val(&*packed.pages) + size_of_val(&*packed.page_of_row);
                tables_bytes + packed.image.memory_bytes() + packed.decoded_bytes.load(Relaxed)
            }
        }
    }
}

impl PackedRows {
    /// The page of the first row below a node.
    #[inline(always)]
    fn page_of(&self, node: NodeRef) -> usize {
        self.page_of_row[usize::from(node.rows().start)].into()
    }

    /// A page's rows, and their memory if this call has decoded them.
    fn list(&self, number: usize) -> Result<(&RowList, usize), Malformed> {
        let page = &self.pages[number];
        if let Some(list) = page.list.get() {
            return Ok((list, 0));
        }
        let mut list = RowList::of_decoded(&self.image.decode(slice::from_ref(&self.image.pages()[number]))?);
        list.rows[0].branches += page.branches;
        let mut added_bytes = 0;
        let list = page.list.get_or_init(|| {
            added_bytes = list.memory_bytes();
            list
        });
        self.decoded_bytes.fetch_add(added_bytes, Relaxed);
        Ok((list, added_bytes))
    }
}

impl RowList {
    pub fn new(items: &[Item]) -> Self {
        let mut bytes = Vec::with_capacity(items.iter().map(|item| item.row.len()).sum::<usize>() + PADDING.len());
        let mut rows = Vec::with_capacity(items.len() + 1);
        for item in items {
            rows.push(Row { start: bytes.len() as u32, fork: item.fork, branches: 0 });
            bytes.extend_from_slice(item.row);
        }
        Self::finish(rows, bytes)
    }

    /// The same for rows that lie side by side already.
    pub fn of_decoded(decoded: &Decoded) -> Self {
        let (bytes, ends, forks) = decoded.parts();
        let mut rows = Vec::with_capacity(ends.len() + 1);
        let mut start = 0;
        rows.extend(ends.iter().zip(forks).map(|(&end, &fork)| Row {
            start: mem::replace(&mut start, end),
            fork,
            branches: 0,
        }));
        let mut padded = Vec::with_capacity(bytes.len() + PADDING.len());
        padded.extend_from_slice(bytes);
        Self::finish(rows, padded)
    }

    /// Both vectors have room for what follows the last row.
    fn finish(mut rows: Vec<Row>, mut bytes: Vec<u8>) -> Self {
        count_branches(&mut rows, |row| row.fork, |row, branches| row.branches = branches);
        rows.push(Row { start: bytes.len() as u32, fork: 0, branches: 0 });
        bytes.extend_from_slice(&PADDING);
        Self { rows: rows.into(), bytes: bytes.into() }
    }

    fn memory_bytes(&self) -> usize {
        size_of_val(&*self.rows) + self.bytes.len()
    }
}

impl<'a> RowSpan<'a> {
    /// The bytes of all the rows.
    #[inline(always)]
    pub fn bytes(self) -> &'a [u8] {
        &self.bytes[self.entries[0].start as usize..self.entries[self.entries.len() - 1].start as usize]
    }

    /// Each row with its entry.
    #[inline(always)]
    pub fn rows(self) -> impl ExactSizeIterator<Item = (&'a Row, super::PaddedRow<'a>)> {
        self.entries.windows(2).map(move |row| {
            let length = (row[1].start - row[0].start) as usize;
            (&row[0], super::PaddedRow { padded: &self.bytes[row[0].start as usize..], length })
        })
    }
}

/// Tells `note` for each of the leaves how many branches have it as their leftmost.
#[inline(always)]
fn count_branches<T>(leaves: &mut [T], fork_of: impl Fn(&T) -> u16, note: impl Fn(&mut T, u16)) {
    const LANES: usize = 32;
    // Each fork is a branch, whose leftmost leaf is the nearest earlier one with a lesser fork. Going backwards, a leaf thus
    // takes all the greater forks that no leaf has taken yet. Within a chunk, one comparison of vectors finds those.
    let mut beyond = SmallVec::<[u16; 64]>::new();
    dispatch!(Level::new(), simd => {
        for (number, chunk) in leaves.chunks_mut(LANES).enumerate().rev() {
            let mut forks = [0; LANES];
            forks.iter_mut().zip(&*chunk).for_each(|(fork, leaf)| *fork = fork_of(leaf));
            let (all, mut untaken) = (u16x32::from_slice(simd, &forks), 0u64);
            for (position, leaf) in chunk.iter_mut().enumerate().rev() {
                if (number, position) == (0, 0) {
                    note(leaf, untaken.count_ones() as u16 + beyond.len() as u16);
                    break;
                }
                let taken = untaken & all.simd_gt(forks[position]).to_bitmask();
                let mut branches = taken.count_ones() as u16;
                while beyond.last().is_some_and(|&later| later > forks[position]) {
                    beyond.pop();
                    branches += 1;
                }
                note(leaf, branches);
                untaken = untaken & !taken | 1 << position;
            }
            while number > 0 && let Some(position) = untaken.checked_ilog2() {
                beyond.push(forks[position as usize]);
                untaken ^= 1 << position;
            }
        }
    });
}

#[test]
fn each_branch_is_counted_at_its_leftmost_leaf() {
    use rand::prelude::*;
    let mut random = StdRng::seed_from_u64(1);
    for length in 0..200 {
        let mut leaves = Vec::from_iter((0..length).map(|fork| (fork, u16::MAX)));
        leaves.shuffle(&mut random);
        let mut expected = vec![0; leaves.len()];
        for (position, (fork, _)) in leaves.iter().enumerate().skip(1) {
            expected[leaves[..position].iter().rposition(|(earlier, _)| earlier < fork).unwrap_or(0)] += 1;
        }
        count_branches(&mut leaves, |leaf| leaf.0, |leaf, branches| leaf.1 = branches);
        assert_eq!(Vec::from_iter(leaves.iter().map(|leaf| leaf.1)), expected);
    }
}
