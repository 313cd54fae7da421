//! Which thread reads the state for a request, so that neither a cold nor a costly one holds up the rest.
//!
//! Nobody knows what a query will need, and handing one over costs as much as proving it. So each is tried on the thread
//! that received it, within a ration. One that runs short starts again in a lane for those that wait for the disk, or in
//! one for those that need many pages. A full lane refuses at once. See `journal/serving.md`.

#[cfg(target_os = "linux")]
use nix::sys::resource;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, oneshot},
};
use troth_model::{Query, Scan};
use troth_trie::{Ration, Shortage, Spent};

use super::threads::{COLD_THREADS, Handles};
use crate::Refusal;

/// What a cheap request may enter. A page of 100 rows takes about 20, and over 200 if no index gives its order.
pub const CHEAP_PAGES: usize = 256;
/// One that asks for more rows than this is either short or very long, so less is wasted on finding out which.
const FEW_ROWS: u64 = 1_000;
const UNLIMITED_PAGES: usize = 32;
/// A larger scan costs more at every node, so it gets fewer pages.
const USUAL_SCAN_SIZE: usize = 32;
/// While reads wait for less than this on average, the kernel has them cached, and they are not worth handing over.
const QUICK_READ: Duration = Duration::from_micros(80);
/// How long a request may then read before it is handed over after all.
const READING_MAX: Duration = Duration::from_millis(2);
/// The average goes by about this many requests.
const REMEMBERED: u64 = 32;
/// No read counts for more. One that long sends the next few to the lane.
const STALLED_READ: Duration = Duration::from_millis(3);
const PLACES_PER_THREAD: usize = 32;

pub struct Lanes {
    cold: Lane,
    costly: Lane,
    /// How long a read of the store has lately waited for the disk.
    read_nanos: AtomicU64,
    has_read_disk: fn() -> bool,
}

pub struct Lane {
    threads: Handle,
    places: Arc<Semaphore>,
}

type Outcome<T> = Result<Result<T, Refusal>, Shortage>;

/// The pages that `query` may enter and still be cheap.
pub fn cheap_pages(query: &Query) -> usize {
    let mut rows = query.scans.iter().flat_map(|scan| &scan.rows);
    let is_limited = rows.all(|rows| rows.limit.is_some_and(|limit| limit <= FEW_ROWS));
    let pages = if is_limited { CHEAP_PAGES } else { UNLIMITED_PAGES };
    pages * USUAL_SCAN_SIZE / query.scans.iter().map(Scan::size).fold(USUAL_SCAN_SIZE, usize::max)
}

impl Lanes {
    pub fn new(threads: &Handles) -> Arc<Self> {
        let cold = Lane::new(&threads.cold, COLD_THREADS * PLACES_PER_THREAD);
        let costly = Lane::new(&threads.costly, threads.desks.len() * PLACES_PER_THREAD);
        Arc::new(Self { cold, costly, read_nanos: 0.into(), has_read_disk })
    }

    /// `work` may be begun up to three times. It is costly if it enters more than `pages`.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        pages: usize,
        work: impl Fn() -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let is_quick = Duration::from_nanos(self.read_nanos.load(Relaxed)) < QUICK_READ;
        let reading = if is_quick { READING_MAX } else { Duration::ZERO };
        let (outcome, work) = match self.attempt(Ration { pages, reading }, &work) {
            Err(Shortage::Reading) => {
                let (lanes, ration) = (self.clone(), Ration { pages, reading: Duration::MAX });
                self.cold.run(move || (lanes.attempt(ration, &work), work)).await?
            }
            outcome => (outcome, work),
        };
        match outcome {
            Ok(done) => done,
            Err(_) => self.costly.run(work).await?,
        }
    }

    fn attempt<T>(&self, ration: Ration, work: impl FnOnce() -> Result<T, Refusal>) -> Outcome<T> {
        let (done, Spent { reads, reading, short_of, .. }) = ration.run(work);
        if let Some(read) = reading.checked_div(reads) {
            // A read that was slow only for want of a core, or of a lock, would gain nothing by another thread.
            let read = if read >= QUICK_READ && (self.has_read_disk)() { read } else { Duration::ZERO };
            let (read, before) = (read.min(STALLED_READ).as_nanos() as u64, self.read_nanos.load(Relaxed));
            self.read_nanos.store((before * (REMEMBERED - 1) + read) / REMEMBERED, Relaxed);
        }
        short_of.map_or(Ok(done), Err)
    }
}

impl Lane {
    pub fn new(threads: &Handle, places: usize) -> Self {
        Self { threads: threads.clone(), places: Semaphore::new(places).into() }
    }

    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Result<T, Refusal> {
        let place = self.places.clone().try_acquire_owned().map_err(|_| Refusal::Busy)?;
        let (finish, finished) = oneshot::channel();
        self.threads.spawn_blocking(move || {
            // A phone that has hung up is owed nothing.
            let done = (!finish.is_closed()).then(work);
            drop(place);
            drop(done.map(|done| finish.send(done)));
        });
        finished.await.map_err(|_| Refusal::Stopping)
    }
}

/// Whether this thread has made the kernel go to the disk since it last asked. Where the system does not tell, it may have.
fn has_read_disk() -> bool {
    #[cfg(target_os = "linux")]
    if let Ok(usage) = resource::getrusage(resource::UsageWho::RUSAGE_THREAD) {
        thread_local!(static BLOCKS_READ: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });
        static IS_COUNTED: std::sync::LazyLock<bool> =
            std::sync::LazyLock::new(|| std::path::Path::new("/proc/self/io").exists());
        let blocks = usage.block_reads() as u64;
        return BLOCKS_READ.replace(blocks) != blocks || !*IS_COUNTED;
    }
    true
}

#[cfg(test)]
mod tests;
