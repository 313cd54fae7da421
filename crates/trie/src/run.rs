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
mod items;

pub use edit::{Edit, Selection, apply, insert};
pub use items::Items;

use crate::{
    bits, rule,
    seals::{Gaps, SealBatch, SealId},
    varint,
};
use smallvec::SmallVec;
use std::hint::select_unpredictable;
use troth_model::{
    Malformed,
    wire::{self, Reader},
};

/// The most rows in a page of a base. Smaller pages would mean less hashing when one is opened, and a larger file.
pub const BASE_PAGE_ROWS: usize = 24;
/// The same for a tail, where every insert hashes one page again.
pub const TAIL_PAGE_ROWS: usize = 4;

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

pub fn read(run: &[u8]) -> Result<Items<'_>, Malformed> {
    let mut reader = Reader(run);
    let mut items = Items::with_capacity((run.len() / USUAL_ROW_BYTES_MIN + 1).min(rule::SEGMENT_WEIGHT as usize));
    while !reader.0.is_empty() {
        let rows = reader.varint()? as u16;
        let page_seal = reader.bytes()?;
        let first = items.len();
        for position in first..first + usize::from(rows) {
            let ((fork, row), origin) = (read_row(&mut reader)?, Some(position as u16));
            items.push(Item { origin, stored_at: origin, ..Item::new(row, fork) });
        }
        if let Some(first) = items.get_mut(first) {
            (first.page_rows, first.page_seal) = (rows, page_seal);
        }
    }
    Ok(items)
}

/// Appends the run from which [`read`] would get `items`.
pub fn write_as_read(items: &[Item], out: &mut Vec<u8>) {
    for item in items {
        if item.page_rows > 0 {
            wire::put_varint(out, item.page_rows.into());
            wire::put_bytes(out, item.page_seal);
        }
        wire::put_varint(out, item.fork.into());
        wire::put_bytes(out, item.row);
    }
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
        Ok(self.next_with_fork()?.map(|(_, row)| row))
    }

    #[inline(always)]
    fn next_with_fork(&mut self) -> Result<Option<(u16, &'a [u8])>, Malformed> {
        while self.left_in_page == 0 {
            if self.reader.0.is_empty() {
                return Ok(None);
            }
            self.left_in_page = self.reader.varint()?;
            let _seal = self.reader.bytes()?;
        }
        self.left_in_page -= 1;
        read_row(&mut self.reader).map(Some)
    }
}

/// Reads a row and its fork.
#[inline(always)]
fn read_row<'a>(reader: &mut Reader<'a>) -> Result<(u16, &'a [u8]), Malformed> {
    Ok((reader.varint()? as u16, reader.bytes()?))
}

/// A run whose nodes are in a batch, which has their summaries and works out their hashes.
pub struct Sealed {
    /// `None` if the run is empty.
    pub root: Option<SealId>,
    pages: Pages,
}

type Pages = SmallVec<[Page; 12]>;

struct Page {
    rows: u16,
    seal: SealId,
}

/// A subtree whose nodes are in a batch.
struct Subtree {
    /// The position of its first row.
    start: usize,
    seal: SealId,
}

impl Sealed {
    /// Divides a run into pages, and adds its nodes to `batch`.
    pub fn new(batch: &mut SealBatch, items: &[Item], page_rows: usize) -> Result<Self, Malformed> {
        let mut pages = Pages::new();
        // The subtrees that still lack their right siblings, from left to right.
        let mut open = SmallVec::<[Subtree; 32]>::new();
        let mut end = 0;
        while end < items.len() {
            let (rows, seal) = match unchanged_page(items, end, page_rows) {
                Some(page) => (page.len(), batch.known(page[0].page_seal)),
                None => (1, batch.leaf(items[end].row)?),
            };
            let mut right = Subtree { start: end, seal };
            end += rows;
            // A branch is complete once the next row forks off above it.
            let is_complete = |right: &Subtree| items.get(end).is_none_or(|next| next.fork < items[right.start].fork);
            pages.push(Page { rows: rows as u16, seal });
            while is_complete(&right)
                && let Some(left) = open.pop()
            {
                right = Subtree { seal: batch.branch(left.seal, right.seal)?, ..left };
                if end - right.start <= page_rows {
                    pages.truncate(pages.len() - 2);
                    pages.push(Page { rows: (end - right.start) as u16, seal: right.seal });
                }
            }
            open.push(right);
        }
        Ok(Self { root: open.pop().map(|root| root.seal), pages })
    }

    /// The number of rows and the seal of each page.
    pub fn pages(&self) -> impl ExactSizeIterator<Item = (u16, SealId)> {
        self.pages.iter().map(|page| (page.rows, page.seal))
    }

    /// How many bytes [`Self::write`] appends.
    pub fn length(&self, batch: &SealBatch, items: &[Item]) -> usize {
        let with_length = |bytes: &[u8]| varint::length(bytes.len() as u64) + bytes.len();
        let heads = self.pages().map(|(rows, seal)| varint::length(rows.into()) + with_length(batch.seal(seal)));
        let rows = with_stored_forks(items).map(|(fork, row)| varint::length(fork) + with_length(row));
        heads.sum::<usize>() + rows.sum::<usize>()
    }

    /// Appends the run.
    pub fn write(&self, batch: &SealBatch, items: &[Item], out: &mut Vec<u8>, gaps: &mut Gaps) {
        let mut rows = with_stored_forks(items);
        for page in &self.pages {
            wire::put_varint(out, page.rows.into());
            gaps.put_seal(batch, page.seal, out);
            for (fork, row) in rows.by_ref().take(page.rows.into()) {
                wire::put_varint(out, fork);
                wire::put_bytes(out, row);
            }
        }
    }
}

/// The first row's fork depends on the run's history. Execution charges by a run's length, which must not.
#[inline(always)]
fn with_stored_forks<'a>(items: &[Item<'a>]) -> impl Iterator<Item = (u64, &'a [u8])> {
    items.iter().enumerate().map(|(n, item)| (if n == 0 { 0 } else { item.fork.into() }, item.row))
}

pub fn weight(items: &[Item]) -> u32 {
    items.iter().map(|item| rule::weight(item.row)).sum()
}

pub fn fits_one_segment(items: &[Item]) -> bool {
    items.len() < rule::SEGMENT_WEIGHT as usize && weight(items) < rule::SEGMENT_WEIGHT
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

/// The rows from `start` on, if they are a stored page of at most `rows_max` rows that is still a subtree of `items`.
#[inline(always)]
fn unchanged_page<'s, 'a>(items: &'s [Item<'a>], start: usize, rows_max: usize) -> Option<&'s [Item<'a>]> {
    let rows = Some(usize::from(items[start].page_rows)).filter(|rows| (1..=rows_max).contains(rows))?;
    let page = items.get(start..start + rows)?;
    stored_seal(page)?;
    let fork_around = (start > 0).then_some(page[0].fork).max(items.get(start + rows).map(|next| next.fork));
    page[1..].iter().all(|item| Some(item.fork) > fork_around).then_some(page)
}

/// The position of the row that a descent by the bits of `key` ends at. If any row has that key, it is this one.
pub fn descend(forks: impl Iterator<Item = u16>, key: &[u8]) -> usize {
    let mut descent = Descent::towards(key);
    forks.enumerate().skip(1).fold(0, |position, (n, fork)| if descent.moves_to(fork) { n } else { position })
}

/// The same with the row itself, straight from the run's bytes. `None` if the run is empty.
pub fn nearest<'a>(run: &'a [u8], key: &[u8]) -> Result<Option<(usize, &'a [u8])>, Malformed> {
    let (mut rows, mut descent) = (Rows::new(run), Descent::towards(key));
    let Some(first) = rows.next_row()? else { return Ok(None) };
    let (mut nearest, mut position) = ((0, first), 0);
    while let Some((fork, row)) = rows.next_with_fork()? {
        position += 1;
        nearest = select_unpredictable(descent.moves_to(fork), (position, row), nearest);
    }
    Ok(Some(nearest))
}

/// A descent that is shown the forks of a run in their order.
struct Descent<'k> {
    key: &'k [u8],
    /// Every later row that forks at or after this bit lies to the right of a left turn, and is out of reach.
    left_turn: u16,
}

impl<'k> Descent<'k> {
    fn towards(key: &'k [u8]) -> Self {
        Self { key, left_turn: u16::MAX }
    }

    /// Whether the descent ends at the row with this fork, unless it moves on later. Keys are random, so it does not branch.
    #[inline(always)]
    fn moves_to(&mut self, fork: u16) -> bool {
        let (is_in_reach, turns_right) = (fork < self.left_turn, bits::is_set(self.key, fork.into()));
        let turn = select_unpredictable(turns_right, u16::MAX, fork);
        self.left_turn = select_unpredictable(is_in_reach, turn, self.left_turn);
        is_in_reach & turns_right
    }
}
