//! Finding damage anywhere in a store at the speed of its disk.
//!
//! The checksums form a tree from the superblock down, so extents that all match theirs are the ones that were saved. Nothing is
//! decoded or hashed as a row, and the file is read from start to end in long runs.

use super::{File, Location, Pointer};
use crate::StoreError;
use rayon::prelude::*;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The extents that begin in one such part of the file are read together, with the gaps between them.
const RUN_BYTES: u64 = 1 << 20;

impl File {
    /// Reads every extent that `pointers` lead to. It tells `report` how many of them it has read, and of how many.
    pub fn check_all(&self, pointers: Vec<Pointer>, report: &(dyn Fn(u64, u64) + Sync)) -> Result<(), StoreError> {
        let mut extents = self.reached_from(pointers)?;
        extents.dedup();
        let done = AtomicU64::new(0);
        let runs = extents.chunk_by(|one, next| one.offset() / RUN_BYTES == next.offset() / RUN_BYTES);
        // The threads take the runs in turn, so that a disk with a head need not seek.
        runs.par_bridge().try_for_each_init(Vec::new, |buffer, run| {
            self.check_run(run, buffer)?;
            report(done.fetch_add(run.len() as u64, Relaxed) + run.len() as u64, extents.len() as u64);
            Ok(())
        })
    }

    fn check_run(&self, run: &[Location], buffer: &mut Vec<u8>) -> Result<(), StoreError> {
        let start = run[0].offset();
        let within = |extent: &Location| (extent.offset() - start) as usize;
        buffer.resize(run.iter().map(|extent| within(extent) + extent.length()).max().unwrap_or(0), 0);
        self.store.read(start, buffer).map_err(StoreError::of_read)?;
        run.iter().try_for_each(|extent| extent.check(&buffer[within(extent)..][..extent.length()]))
    }
}
