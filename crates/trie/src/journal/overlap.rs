//! Gives part of a large save to a second thread.
//!
//! A server that is catching up can execute only as fast as it saves. The thread is the save's own and not a pool's, since
//! a pool's threads may all be waiting for this save. See `journal/2027-01-08-catching-up-on-four-cores.md`.

use crate::{Root, StoreError, file::File, segment::Segment};
use std::{
    panic,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
};

/// Fewer images are written in a few milliseconds, which is not worth a further sync.
const OVERLAPPED_IMAGES_MIN: usize = 128;

/// The segments of a save that have an image to write, each with the number of its trie.
#[derive(Default)]
pub struct NewImages<'a> {
    pub segments: Vec<(u32, &'a Segment)>,
}

impl NewImages<'_> {
    /// Writes the images while `work` runs. This thread then helps with those that are left.
    pub fn write_during(&self, file: &File, work: impl FnOnce() -> Result<(), StoreError>) -> Result<(), StoreError> {
        let next = AtomicUsize::new(0);
        let write = || {
            while let Some((_, segment)) = self.segments.get(next.fetch_add(1, Relaxed)) {
                segment.images().try_for_each(|image| image.write(file))?;
            }
            Ok(())
        };
        self.overlap(write, || work().and_then(|()| write()))
    }

    /// May sync what has been written while `work` runs, which leaves less for the sync that must follow.
    pub fn sync_during(&self, file: &File, work: impl FnOnce() -> Result<(), StoreError>) -> Result<(), StoreError> {
        self.overlap(|| file.sync(), work)
    }

    /// Drops `roots` while `work` runs, or else after it.
    pub fn free_during(
        &self,
        roots: Vec<Root>,
        work: impl FnOnce() -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let free = || {
            roots.into_iter().for_each(Root::free);
            Ok(())
        };
        if self.is_small() { work().and_then(|()| free()) } else { self.overlap(free, work) }
    }

    fn is_small(&self) -> bool {
        self.segments.len() < OVERLAPPED_IMAGES_MIN
    }

    /// `help` is left out if the save is small, or the system has no thread to spare.
    fn overlap(
        &self,
        help: impl FnOnce() -> Result<(), StoreError> + Send,
        work: impl FnOnce() -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        if self.is_small() {
            return work();
        }
        thread::scope(|scope| {
            let helper = thread::Builder::new().name("save-helper".into()).spawn_scoped(scope, help);
            let worked = work();
            let helped = helper.map(|helper| helper.join().unwrap_or_else(|cause| panic::resume_unwind(cause)));
            helped.unwrap_or(Ok(())).and(worked)
        })
    }
}
