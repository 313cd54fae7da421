//! Writing extents that begin and end within blocks, and giving the space that this saves back to the file system.
//!
//! Such extents are written together, into whole free blocks. Each is freed by itself, and a block that two of them share
//! is used again once both have gone. So only [zeroing](super::zeroing) writes to a block that a save relies on.

use super::{BLOCK_BYTES, Extent, File, LISTS_FREED_PER_EARLY_WRITE, Location, space::whole_blocks};
use crate::{StoreError, lock};

/// A run wastes half a block at its end.
const RUN_BYTES_MAX: usize = 512 << 10;
/// Shorter gaps are soon filled by new images.
const RELEASED_BYTES_MIN: u64 = 4 * BLOCK_BYTES as u64;
/// No extent can be written while a piece is being released.
const RELEASED_BYTES_MAX: u64 = 16 << 20;
const RELEASES_PER_STEP: usize = 128;
const GAPS_PER_STEP: usize = 16 << 10;

impl File {
    /// Writes packed images [early](Self::write_early). None of them is empty.
    pub fn write_packed(&self, mut parts: &[&[u8]], unsynced_bytes_max: u64) -> Result<Vec<Extent>, StoreError> {
        let blocks = |bytes: usize| bytes.div_ceil(BLOCK_BYTES) as u32;
        let mut extents = Vec::with_capacity(parts.len());
        while let Some(first) = parts.first() {
            self.reuse_discarded(LISTS_FREED_PER_EARLY_WRITE);
            let wanted = fitting(parts, RUN_BYTES_MAX).iter().map(|part| part.len()).sum();
            let run = lock(&self.free).take_long_run(blocks(first.len()), blocks(wanted))?;
            let (these, rest) = parts.split_at(fitting(parts, (run.end - run.start) as usize).len());
            let mut bytes = these.concat();
            bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
            let written = self.store.write(run.start, &bytes).map_err(StoreError::of_write);
            let mut end = run.start;
            for part in these.iter().filter(|_| written.is_ok()) {
                let mut extent = self.adopt(Location::packed(end, part));
                extent.is_kept = false;
                extents.push(extent);
                end += part.len() as u64;
            }
            lock(&self.free).give_back(end..run.end);
            written?;
            self.count_early(bytes.len() as u64, unsynced_bytes_max)?;
            parts = rest;
        }
        Ok(extents)
    }

    /// How long the file would be without the free space at its end.
    pub fn used_bytes(&self) -> u64 {
        lock(&self.free).used_end()
    }

    /// Gives some gaps back to the file system, from the offset `from` on. Returns where to go on, unless that was the last.
    pub fn release_free_space(&self, mut from: u64) -> Option<u64> {
        let mut releases = 0;
        for _ in 0..GAPS_PER_STEP {
            let free = lock(&self.free);
            let gap = free.next_gap(from)?;
            let mut piece = whole_blocks(&gap);
            from = gap.end;
            if gap.start < free.used_end() && piece.end - piece.start > RELEASED_BYTES_MAX {
                piece.end = piece.start + RELEASED_BYTES_MAX;
                from = piece.end;
            }
            if piece.end - piece.start >= RELEASED_BYTES_MIN {
                self.store.release(piece.start, piece.end - piece.start);
                releases += 1;
            }
            if releases == RELEASES_PER_STEP {
                break;
            }
        }
        Some(from)
    }
}

/// The first of `parts`, and as many more as fit in `room` with it.
fn fitting<'a, 'p>(parts: &'a [&'p [u8]], room: usize) -> &'a [&'p [u8]] {
    let ends = parts.iter().scan(0, |end, part| {
        *end += part.len();
        Some(*end)
    });
    &parts[..ends.take_while(|&end| end <= room).count().max(1)]
}
