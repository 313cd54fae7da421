//! Overwriting free space, so that the file keeps nothing of the extents that have gone.

use super::{BLOCK_BYTES, File};
use crate::{StoreError, lock};
use std::{io::ErrorKind, ops::Range};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// No extent can be written while a piece is being zeroed, so pieces are short.
const PIECE_BYTES: u64 = 64 * BLOCK;

impl File {
    /// See [`crate::Storage::zero_free_space`].
    pub fn zero_free_space(&self, mut from: u64, bytes_max: u64) -> Result<Option<u64>, StoreError> {
        let mut done_bytes = 0;
        while done_bytes < bytes_max.max(1) {
            let free = lock(&self.free);
            let piece = free.next_gap(from).map(|gap| gap.start..gap.end.min(gap.start / BLOCK * BLOCK + PIECE_BYTES));
            match piece {
                Some(piece) if self.zero(&piece)? => {
                    done_bytes += (piece.end - piece.start).max(BLOCK);
                    from = piece.end;
                }
                _ => {
                    drop(free);
                    return self.sync().map(|()| None);
                }
            }
        }
        Ok(Some(from))
    }

    /// Zeroes some free bytes, and returns false if the file ends within them. The rest of their first and last blocks is
    /// written again unchanged, so it survives a power loss whichever sectors reach the disk.
    fn zero(&self, piece: &Range<u64>) -> Result<bool, StoreError> {
        let start = piece.start / BLOCK * BLOCK;
        let mut bytes = vec![0; (piece.end.next_multiple_of(BLOCK) - start) as usize];
        match self.store.read(start, &mut bytes) {
            Err(cause) if cause.kind() == ErrorKind::UnexpectedEof => {
                let first_end = start + BLOCK;
                return Ok(first_end < piece.end
                    && self.zero(&(piece.start..first_end))?
                    && self.zero(&(first_end..piece.end))?);
            }
            read => read.map_err(StoreError::of_read)?,
        }
        let free = &mut bytes[(piece.start - start) as usize..(piece.end - start) as usize];
        // Writing over a hole in the file would take up disk space.
        if free.iter().any(|&byte| byte != 0) {
            free.fill(0);
            self.store.write(start, &bytes).map_err(StoreError::of_write)?;
        }
        Ok(true)
    }
}
