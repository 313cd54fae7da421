//! A small Patricia trie in a flat form. A segment's base and its tail are both *runs*.
//!
//! A run holds rows in key order, each with its *fork*: the first bit in which its key differs from the key before. The
//! forks determine the trie, since every subtree splits at its least fork. A seal for every node would take more room
//! than the rows, so a run keeps only those of its *pages*, the largest subtrees with at most a given number of rows.
//!
//! ```text
//! run  = page*
//! page = varint(rows) bytes(seal) (varint(fork) bytes(row))*
//! ```

mod edit;

pub use edit::{Edit, Selection, apply, apply_into, insert};

use crate::{
    bits, rule,
    seals::{SealBatch, SealId},
    with_stack,
};
use smallvec::SmallVec;
use troth_model::{
    Malformed,
    seal::{self, HASH_BYTES},
    wire::{self, Reader},
};

/// The most rows in a page of a base. Smaller pages would mean less hashing when one is opened, and a larger file.
pub const BASE_PAGE_ROWS: usize = 24;
/// The same for a tail, where every insert hashes one page again.
pub const TAIL_PAGE_ROWS: usize = 4;

/// A subtree with no more rows than this is too shallow to need a check of the stack. No page is larger.
const SHALLOW_ROWS_MAX: usize = 64;
/// With its fork and its share of a seal. Shorter rows only make a vector grow.
const USUAL_ROW_BYTES_MIN: usize = 40;

/// One row of a run that is being read or changed.
#[derive(Clone, Copy)]
pub struct Item<'a> {
    pub row: &'a [u8],
    /// The first row's fork has no meaning.
    pub fork: u16,
    /// The row's position in the run that it was read from, or `None` if it is new.
    pub origin: Option<u16>,
    /// The same before a patch was applied to that run.
    pub stored_at: Option<u16>,
    /// If the row began a page of that run, the page's rows and its seal. Otherwise 0 and nothing.
    pub page_rows: u16,
    pub page_seal: &'a [u8],
}

impl<'a> Item<'a> {
    pub fn new(row: &'a [u8], fork: u16) -> Self {
        Self { row, fork, origin: None, stored_at: None, page_rows: 0, page_seal: &[] }
    }
}

pub fn read(run: &[u8]) -> Result<Vec<Item<'_>>, Malformed> {
    let mut items = Vec::new();
    read_into(run, &mut items).map(|()| items)
}

/// The same, into an empty vector.
pub fn read_into<'a>(run: &'a [u8], items: &mut Vec<Item<'a>>) -> Result<(), Malformed> {
    let mut reader = Reader(run);
    items.reserve(run.len() / USUAL_ROW_BYTES_MIN + 1);
    while !reader.0.is_empty() {
        let rows = reader.varint()? as u16;
        let mut page = (rows, reader.bytes()?);
        for _ in 0..rows {
            let (page_rows, page_seal) = std::mem::take(&mut page);
            let fork = reader.varint()? as u16;
            let origin = Some(items.len() as u16);
            items.push(Item { row: reader.bytes()?, fork, origin, stored_at: origin, page_rows, page_seal });
        }
    }
    Ok(())
}

/// Reads only the rows of a run.
pub struct Rows<'a> {
    reader: Reader<'a>,
    left_in_page: u64,
}

impl<'a> Rows<'a> {
    pub fn new(run: &'a [u8]) -> Self {
        Self { reader: Reader(run), left_in_page: 0 }
    }

    #[inline(always)]
    pub fn next_row(&mut self) -> Result<Option<&'a [u8]>, Malformed> {
        while self.left_in_page == 0 {
            if self.reader.0.is_empty() {
                return Ok(None);
            }
            self.left_in_page = self.reader.varint()?;
            let _seal = self.reader.bytes()?;
        }
        self.left_in_page -= 1;
        let _fork = self.reader.varint()?;
        self.reader.bytes().map(Some)
    }
}

/// A run that has been written with zeros in place of the hashes that its batch has yet to work out.
pub struct Unhashed {
    /// `None` if the run is empty.
    pub root: Option<SealId>,
    pages: Pages,
}

type Pages = SmallVec<[Page; 12]>;

struct Page {
    rows: u16,
    seal: SealId,
    /// Where the seal starts in the buffer.
    seal_at: u32,
}

impl Unhashed {
    /// The number of rows and the seal of each page.
    pub fn pages(&self) -> impl ExactSizeIterator<Item = (u16, SealId)> {
        self.pages.iter().map(|page| (page.rows, page.seal))
    }

    /// Completes the run in `buffer`, after [`SealBatch::hash`].
    pub fn fill_in(&self, batch: &SealBatch, buffer: &mut [u8]) {
        for page in &self.pages {
            buffer[page.seal_at as usize..][..HASH_BYTES].copy_from_slice(&seal::hash(batch.seal(page.seal)).0);
        }
    }
}

/// Appends a run to `out`, and adds its nodes to `batch`.
pub fn write(
    batch: &mut SealBatch,
    items: &[Item],
    page_rows: usize,
    out: &mut Vec<u8>,
) -> Result<Unhashed, Malformed> {
    let mut writer = Writer { batch, page_rows, out, pages: Pages::new() };
    let root = (!items.is_empty()).then(|| writer.write_pages(items)).transpose()?;
    Ok(Unhashed { root, pages: writer.pages })
}

pub fn weight(items: &[Item]) -> u32 {
    items.iter().map(|item| rule::weight(item.row)).sum()
}

/// Splits a subtree of two or more rows into its children.
pub fn split<'s, 'a>(items: &'s [Item<'a>]) -> (&'s [Item<'a>], &'s [Item<'a>]) {
    // With the position in the same number as the fork, finding the least takes no branch.
    let least = items.iter().enumerate().skip(1).map(|(n, item)| u64::from(item.fork) << 48 | n as u64).min();
    items.split_at((least.expect("a branch has two or more rows") << 16 >> 16) as usize)
}

/// The stored seal of a subtree, if the subtree is exactly one unchanged page of the run that it was read from.
pub fn stored_seal<'a>(subtree: &[Item<'a>]) -> Option<&'a [u8]> {
    let first = subtree.first().filter(|first| usize::from(first.page_rows) == subtree.len())?;
    let is_unchanged = subtree.iter().zip(first.origin?..).all(|(item, origin)| item.origin == Some(origin));
    is_unchanged.then_some(first.page_seal)
}

/// The position of the row that a descent by the bits of `key` ends at. If any row has that key, it is this one.
pub fn descend(forks: impl Iterator<Item = u16>, key: &[u8]) -> usize {
    let mut position = 0;
    // Every later row that forks at or after this bit lies to the right of a left turn, and is out of reach.
    let mut left_turn = u16::MAX;
    for (n, fork) in forks.enumerate().skip(1) {
        if fork >= left_turn {
            continue;
        }
        if bits::is_set(key, fork.into()) {
            position = n;
            left_turn = u16::MAX;
        } else {
            left_turn = fork;
        }
    }
    position
}

struct Writer<'w, 's> {
    batch: &'w mut SealBatch<'s>,
    page_rows: usize,
    out: &'w mut Vec<u8>,
    pages: Pages,
}

impl Writer<'_, '_> {
    fn write_pages(&mut self, items: &[Item]) -> Result<SealId, Malformed> {
        if items.len() > SHALLOW_ROWS_MAX {
            return with_stack(|| self.add_branch(items, Self::write_pages));
        }
        if items.len() > self.page_rows {
            return self.add_branch(items, Self::write_pages);
        }
        let seal = self.add_subtree(items)?;
        wire::put_varint(self.out, items.len() as u64);
        wire::put_bytes(self.out, self.batch.seal(seal));
        let seal_at = (self.out.len() - self.batch.seal(seal).len()) as u32;
        self.pages.push(Page { rows: items.len() as u16, seal, seal_at });
        for (n, item) in items.iter().enumerate() {
            // The first row's fork depends on the run's history. Execution charges by a run's length, which must not.
            let is_first = n == 0 && self.pages.len() == 1;
            wire::put_varint(self.out, if is_first { 0 } else { item.fork.into() });
            wire::put_bytes(self.out, item.row);
        }
        Ok(seal)
    }

    fn add_subtree(&mut self, items: &[Item]) -> Result<SealId, Malformed> {
        match (stored_seal(items), items) {
            (Some(seal), _) => Ok(self.batch.known(seal)),
            (None, [only]) => self.batch.leaf(only.row),
            (None, _) => self.add_branch(items, Self::add_subtree),
        }
    }

    fn add_branch(
        &mut self,
        items: &[Item],
        add_child: impl Fn(&mut Self, &[Item]) -> Result<SealId, Malformed>,
    ) -> Result<SealId, Malformed> {
        let (left, right) = split(items);
        let left = add_child(self, left)?;
        let right = add_child(self, right)?;
        self.batch.branch(left, right)
    }
}
