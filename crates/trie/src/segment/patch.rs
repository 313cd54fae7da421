//! A small difference between a segment's base and the one in its image. It saves an update or a delete from writing a
//! whole image for each index. It includes the seals of the pages that differ, so that applying it takes no hashing.
//!
//! ```text
//! patch = varint(count) varint(position of a removed row)*
//!         varint(count) bytes(added row)*
//!         (varint(position) varint(rows) bytes(seal))*
//! ```

use crate::{
    Shape, rule,
    run::{self, Item, Items, Sealed, Selection},
    seals::{Gaps, SealBatch},
    shape::Keys,
};
use smallvec::SmallVec;
use std::sync::Arc;
use troth_model::{
    Malformed,
    wire::{self, Reader},
};

/// A patch stays in memory, and is journaled whole at each change. Beyond these limits the image is written again.
const ADDED_WEIGHT_MAX: u32 = 12;
const REMOVED_ROWS_MAX: usize = 32;
const USUAL_BYTES_MAX: usize = 1024;

#[derive(Clone)]
pub struct Patch(pub Arc<[u8]>);

struct Parts<'a> {
    /// Positions in the image's base.
    removed: SmallVec<[u64; 8]>,
    added: SmallVec<[&'a [u8]; 8]>,
    changed_pages: Reader<'a>,
}

impl Patch {
    /// The bytes of the patch that turns an image's `stored` base into `base`, or `None` if it would be too large.
    pub fn write_between(
        stored: &[Item],
        base: &[Item],
        sealed: &Sealed,
        batch: &SealBatch,
    ) -> Option<(Vec<u8>, Gaps)> {
        let added = base.iter().filter(|item| item.stored_at.is_none()).map(|item| item.row);
        let added = SmallVec::<[_; 16]>::from_iter(added.take(ADDED_WEIGHT_MAX as usize + 1));
        if added.iter().map(|row| rule::weight(row)).sum::<u32>() > ADDED_WEIGHT_MAX {
            return None;
        }
        let removed_rows = stored.len() - (base.len() - added.len());
        if removed_rows > REMOVED_ROWS_MAX {
            return None;
        }

        let mut bytes = Vec::with_capacity(USUAL_BYTES_MAX);
        wire::put_varint(&mut bytes, removed_rows as u64);
        let mut kept = base.iter().filter_map(|item| item.stored_at).peekable();
        for position in 0..stored.len() as u16 {
            if kept.next_if_eq(&position).is_none() {
                wire::put_varint(&mut bytes, position.into());
            }
        }
        wire::put_varint(&mut bytes, added.len() as u64);
        for row in added {
            wire::put_bytes(&mut bytes, row);
        }
        let (mut position, mut gaps) = (0, Gaps::default());
        for (rows, seal) in sealed.pages() {
            let page = &base[position..position + usize::from(rows)];
            let is_stored = page[0].stored_at.is_some_and(|first| {
                stored[usize::from(first)].page_rows == rows
                    && page.iter().zip(first..).all(|(item, stored_at)| item.stored_at == Some(stored_at))
            });
            if !is_stored {
                wire::put_varint(&mut bytes, position as u64);
                wire::put_varint(&mut bytes, rows.into());
                gaps.put_seal(batch, seal, &mut bytes);
            }
            position += page.len();
        }
        Some((bytes, gaps))
    }

    /// Returns the patched base as if it had been read from a run of its own.
    pub fn apply<'a>(&'a self, shape: &Shape, stored: &[Item<'a>]) -> Result<Items<'a>, Malformed> {
        let Parts { removed, added, mut changed_pages } = self.parts()?;
        let mut removed = removed.into_iter().peekable();
        let mut kept = Selection::with_capacity(stored.len());
        for (position, &item) in (0..).zip(stored) {
            kept.offer(item, removed.next_if_eq(&position).is_none());
        }
        let mut items = run::insert(shape, &kept.items, added)?;

        for (position, item) in (0..).zip(items.iter_mut()) {
            item.origin = Some(position);
        }
        while !changed_pages.0.is_empty() {
            let position = changed_pages.varint()? as u16 as usize;
            let rows = changed_pages.varint()? as u16;
            let Some([first, rest @ ..]) = items.get_mut(position..position + usize::from(rows)) else {
                return Err(Malformed("patch"));
            };
            first.page_rows = rows;
            first.page_seal = changed_pages.bytes()?;
            for item in rest {
                item.page_rows = 0;
            }
        }
        Ok(items)
    }

    /// The only row of the patched base that could have `key`. `stored` is that of the image's base, with its position.
    pub fn candidate<'a>(
        &'a self,
        shape: &Shape,
        key: &[u8],
        stored: Option<(usize, &'a [u8])>,
    ) -> Result<Option<&'a [u8]>, Malformed> {
        let Parts { removed, added, .. } = self.parts()?;
        let mut keys = Keys::new(shape);
        for row in added {
            if keys.of(row)? == key {
                return Ok(Some(row));
            }
        }
        Ok(stored.filter(|&(position, _)| !removed.contains(&(position as u64))).map(|(_, row)| row))
    }

    fn parts(&self) -> Result<Parts<'_>, Malformed> {
        let mut reader = Reader(&self.0);
        let removed = (0..reader.varint()?).map(|_| reader.varint()).collect::<Result<_, _>>()?;
        let added = (0..reader.varint()?).map(|_| reader.bytes()).collect::<Result<_, _>>()?;
        Ok(Parts { removed, added, changed_pages: reader })
    }
}
