//! Which thread reads the state for a request, so that neither a cold nor a costly one holds up the rest.
//!
//! Nobody knows what a query will need, and handing one over costs as much as proving it. So each is tried on the thread
//! that received it, within a ration. One that runs short starts again in a lane for those that wait for the disk, or in
//! one for those that need many pages. A full lane refuses at once. See `journal/serving.md`.

use std::sync::Arc;
use tokio::{
    runtime::Handle,
    sync::{Semaphore, oneshot},
};
use troth_model::{Query, Scan};
use troth_trie::{Ration, Shortage};

use super::threads::{COLD_THREADS, Handles};
use crate::Refusal;

/// What a cheap request may enter. A page of 100 rows takes about 20, and over 200 if no index gives its order.
pub const CHEAP_PAGES: usize = 256;
/// One that asks for more rows than this is either short or very long, so less is wasted on finding out which.
const FEW_ROWS: u64 = 1_000;
const UNLIMITED_PAGES: usize = 32;
/// A larger scan costs more at every node, so it gets fewer pages.
const USUAL_SCAN_SIZE: usize = 32;
const PLACES_PER_THREAD: usize = 32;

pub struct Lanes {
    cold: Lane,
    costly: Lane,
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
        Arc::new(Self { cold, costly })
    }

    /// `work` may be begun up to three times. It is costly if it enters more than `pages`.
    pub async fn run<T: Send + 'static>(
        &self,
        pages: usize,
        work: impl Fn() -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let (outcome, work) = match attempt(Ration { pages, may_wait: false }, &work) {
            Err(Shortage::Disk) => {
                self.cold.run(move || (attempt(Ration { pages, may_wait: true }, &work), work)).await?
            }
            outcome => (outcome, work),
        };
        match outcome {
            Ok(done) => done,
            Err(_) => self.costly.run(work).await?,
        }
    }
}

fn attempt<T>(ration: Ration, work: impl FnOnce() -> Result<T, Refusal>) -> Outcome<T> {
    let (done, spent) = ration.run(work);
    spent.short_of.map_or(Ok(done), Err)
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

#[cfg(test)]
mod tests;
