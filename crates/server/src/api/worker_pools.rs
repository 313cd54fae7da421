//! Which thread reads the state for a request, so that neither a cold nor a costly one holds up the rest.
//!
//! Nobody knows what a query will need, and handing one over costs as much as proving it. So each is tried on the thread
//! that received it, within a read budget. One that runs short starts again in a lane for those that wait for the disk, or in
//! one for those that need many pages. Each lane has a [`FairQueue`] of its own. See `journal/serving.md`.
//!
//! Waking a thread costs more than the read that it would wait for. So a query that needs the disk first pauses, and tries again in place.

use parking_lot::Mutex;
use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{runtime::Handle, sync::oneshot, time::sleep};
use troth_model::{Query, Scan};
use troth_trie::{ReadBudget, Shortage};

use crate::transport::{
    admission::{
        fair_queue::{Class, FairQueue, Source},
        policy::{CHEAP_PAGES, FEW_ROWS, QUERY_WAIT_MAX, UNLIMITED_PAGES, USUAL_SCAN_SIZE},
        scheduler::Caller,
    },
    threads::Handles,
};
use troth_node::Refusal;

/// A read that would have to wait is started all the same, and a solid-state disk has finished it after this long.
const USUAL_READ_TIME: Duration = Duration::from_millis(1);
/// A query seldom needs more reads than this. One whose read has not arrived goes to the cold lane at once.
const RETRIES_IN_PLACE: usize = 3;

pub struct WorkerPools {
    cold: Arc<WorkerPool>,
    costly: Arc<WorkerPool>,
}

/// Threads that take their work from one queue.
pub struct WorkerPool {
    /// Without any, each caller does its own work.
    threads: Option<Handle>,
    queue: FairQueue<Job>,
    idle_threads: Mutex<usize>,
}

/// It is told whether to do its work or to refuse it.
type Job = Box<dyn FnOnce(Result<(), Refusal>) + Send>;

type Outcome<T> = Result<Result<T, Refusal>, Shortage>;

/// The pages that `query` may enter and still be cheap.
pub fn cheap_pages(query: &Query) -> usize {
    let mut rows = query.scans.iter().flat_map(|scan| &scan.rows);
    let is_limited = rows.all(|rows| rows.limit.is_some_and(|limit| limit <= FEW_ROWS));
    let pages = if is_limited { CHEAP_PAGES } else { UNLIMITED_PAGES };
    pages * USUAL_SCAN_SIZE / query.scans.iter().map(Scan::size).fold(USUAL_SCAN_SIZE, usize::max)
}

impl WorkerPools {
    pub fn new(threads: &Handles) -> Arc<Self> {
        let cold = WorkerPool::new(&threads.cold, threads.cold_threads);
        let costly = WorkerPool::new(&threads.costly, threads.io_threads.len());
        Arc::new(Self { cold, costly })
    }

    /// `work` may be begun several times. It is costly if it enters more than `pages`.
    pub async fn run<T: Send + 'static>(
        &self,
        caller: &Caller,
        pages: usize,
        work: impl Fn() -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        // Otherwise a flood could line up requests that all wait for the next block, and then take the thread at once.
        caller.turn().await;
        let in_place = ReadBudget { pages, may_wait: false };
        let (mut done, mut spent) = in_place.run(&work);
        for retry in 0..RETRIES_IN_PLACE {
            if spent.short_of != Some(Shortage::Disk) || retry > 0 && spent.reads == 0 {
                break;
            }
            sleep(USUAL_READ_TIME).await;
            (done, spent) = in_place.run(&work);
        }
        let (outcome, work) = match spent.short_of.map_or(Ok(done), Err) {
            Err(Shortage::Disk) => {
                let again = move || (attempt(ReadBudget { pages, may_wait: true }, &work), work);
                let wait_max = caller.is_query().then_some(QUERY_WAIT_MAX);
                self.cold.run_within(caller.source, caller.class(), wait_max, again).await?
            }
            outcome => (outcome, work),
        };
        match outcome {
            Ok(done) => done,
            Err(_) => self.costly.run(caller.source, caller.class(), work).await?,
        }
    }

    /// How long the oldest query that needs the disk has waited for a thread, among those of addresses within their share.
    pub fn wait_for_disk(&self) -> Duration {
        self.cold.queue.longest_wait(Instant::now())
    }

    /// For work that is known to be costly.
    pub async fn run_costly<T: Send + 'static>(
        &self,
        caller: &Caller,
        work: impl FnOnce() -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        self.costly.run(caller.source, caller.class(), work).await?
    }
}

fn attempt<T>(read_budget: ReadBudget, work: impl FnOnce() -> Result<T, Refusal>) -> Outcome<T> {
    let (done, spent) = read_budget.run(work);
    spent.short_of.map_or(Ok(done), Err)
}

impl WorkerPool {
    pub fn new(threads: &Handle, count: usize) -> Arc<Self> {
        let threads = (count > 0).then(|| threads.clone());
        Arc::new(Self { threads, queue: FairQueue::new(), idle_threads: count.into() })
    }

    /// Work whose caller hangs up while it waits is never begun.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        source: Source,
        class: Class,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        self.run_within(source, class, None, work).await
    }

    /// The same, but a saturated lane refuses the work once it has waited for `wait_max`.
    async fn run_within<T: Send + 'static>(
        self: &Arc<Self>,
        source: Source,
        class: Class,
        wait_max: Option<Duration>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let Some(threads) = &self.threads else { return Ok(work()) };
        self.queue.shed(Instant::now()).into_iter().for_each(|job| job(Err(Refusal::Busy)));
        let (finish, finished) = oneshot::channel();
        let lane = self.clone();
        let job = move |admitted: Result<(), Refusal>| {
            let began = Instant::now();
            let done = admitted.map(|()| work());
            if lane.queue.is_overloaded(Instant::now()) {
                lane.queue.charge(source, began.elapsed());
            }
            drop(finish.send(done));
        };
        let _place = self.queue.push(source, class, wait_max, Box::new(job), Instant::now());
        self.start_an_idle_thread(threads);
        finished.await.map_err(|_| Refusal::Stopping)?
    }

    fn start_an_idle_thread(self: &Arc<Self>, threads: &Handle) {
        let mut idle_threads = self.idle_threads.lock();
        if *idle_threads > 0 {
            *idle_threads -= 1;
            drop(idle_threads);
            let lane = self.clone();
            threads.spawn_blocking(move || {
                while let Some(job) = lane.next_job() {
                    // A job that panics fails its own request, and must not take a thread from the lane.
                    drop(catch_unwind(AssertUnwindSafe(|| job(Ok(())))));
                }
            });
        }
    }

    /// The thread counts as idle again if there is none. The lock keeps a job from arriving in between.
    fn next_job(&self) -> Option<Job> {
        let mut idle_threads = self.idle_threads.lock();
        let job = self.queue.pop(Instant::now());
        *idle_threads += usize::from(job.is_none());
        job
    }
}

#[cfg(test)]
mod tests;
