//! Look-ups in a state whose disk can be slowed or stopped. The test's own thread stands for an I/O thread.

use futures::{FutureExt, executor::block_on, future::join_all};
use parking_lot::RwLock;
use std::{future::poll_fn, io, pin::pin, thread};
use troth_database::{Database, State, StateBuilder};
use troth_model::{Catalogue, Condition, Moment, Order, Rows, SecretKey, Sort, Timestamp, system};
use troth_trie::{MemoryBudget, MemoryStore, Store};

use super::{super::Threads, *};
use crate::transport::admission::policy::BURST;
use troth_node::fixtures::transaction;

#[derive(Default)]
struct Disk {
    store: MemoryStore,
    /// Whether the operating system has the whole file cached.
    is_cached: bool,
    /// If so, how many reads still find their bytes missing.
    misses: Mutex<usize>,
    /// A read of the disk waits while this is locked.
    stopped: RwLock<()>,
}

impl Store for Disk {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        drop(self.stopped.read());
        self.store.read(offset, buffer)
    }

    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let mut misses = self.misses.lock();
        let is_missing = *misses > 0;
        *misses -= usize::from(is_missing);
        Ok(self.is_cached && !is_missing && self.store.read_cached(offset, buffer)?)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.store.write(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.store.sync()
    }
}

struct Fixture {
    disk: Arc<Disk>,
    worker_pools: Arc<WorkerPools>,
    threads: Threads,
}

impl Fixture {
    fn new() -> Self {
        Self::with(Disk::default())
    }

    fn with(disk: Disk) -> Self {
        let (disk, scratch) = (Arc::new(disk), tempfile::tempdir().unwrap());
        let mut genesis =
            StateBuilder::new(disk.clone(), Catalogue::new(system::tables().to_vec()), scratch.path()).unwrap();
        genesis.add_key(0, transaction(0).signer()).unwrap();
        (1..2000).for_each(|member| genesis.add_key(member, SecretKey::from_seed(rand::random()).public()).unwrap());
        genesis.finish().unwrap();
        let threads = Threads::start(1, usize::MAX).unwrap();
        Self { disk, worker_pools: WorkerPools::new(&threads.handles()), threads }
    }

    /// It has a cache of its own, with nothing in it.
    fn cold_state(&self) -> State {
        Database::open(self.disk.clone(), MemoryBudget::of_cache(1 << 24)).unwrap().1
    }

    /// Looks up one key so many times, and says on which thread that was finished.
    async fn look_up(&self, state: &State, times: usize) -> Result<String, Refusal> {
        let (state, transaction) = (state.clone(), transaction(1));
        let work = move || {
            for _ in 0..times {
                state.admits(&transaction, Timestamp(0)).map_err(|_| Refusal::Stopping)?.unwrap();
            }
            Ok(thread::current().name().unwrap().into())
        };
        let (caller, timers) = (Caller::exempt(), self.threads.handles().io_threads.remove(0));
        let mut running = pin!(self.worker_pools.run(&caller, CHEAP_PAGES, work));
        poll_fn(|task| {
            let _entered = timers.enter();
            running.as_mut().poll(task)
        })
        .await
    }

    fn is_answered_at_once(&self, state: &State) -> bool {
        self.look_up(state, 1).now_or_never().is_some_and(|thread| thread.unwrap() == thread::current().name().unwrap())
    }
}

#[test]
fn a_cold_request_holds_up_no_warm_one() {
    let fixture = Fixture::new();
    let (warm, cold) = (fixture.cold_state(), fixture.cold_state());
    block_on(fixture.look_up(&warm, 1)).unwrap();

    let stopped = fixture.disk.stopped.write();
    let mut waiting = pin!(fixture.look_up(&cold, 1));
    assert!(waiting.as_mut().now_or_never().is_none());
    assert!(fixture.is_answered_at_once(&warm));
    drop(stopped);
    assert_eq!(block_on(waiting).unwrap(), "cold");
}

#[test]
fn what_the_operating_system_has_cached_is_read_in_place() {
    let fixture = Fixture::with(Disk { is_cached: true, ..Disk::default() });
    assert!(fixture.is_answered_at_once(&fixture.cold_state()));
}

#[test]
fn a_read_that_arrives_during_a_pause_needs_no_other_thread_and_a_slower_one_does() {
    let fixture = Fixture::with(Disk { is_cached: true, ..Disk::default() });
    for (misses, thread) in [(1, thread::current().name().unwrap()), (2, "cold")] {
        let state = fixture.cold_state();
        *fixture.disk.misses.lock() = misses;
        assert_eq!(block_on(fixture.look_up(&state, 1)).unwrap(), thread);
    }
}

#[test]
fn a_costly_request_goes_to_its_own_lane_whether_warm_or_cold() {
    let fixture = Fixture::new();
    let state = fixture.cold_state();
    for _ in 0..2 {
        assert_eq!(block_on(fixture.look_up(&state, CHEAP_PAGES + 1)).unwrap(), "costly");
    }
}

#[test]
fn costly_requests_wait_for_their_own_lane_and_hold_up_no_cheap_one() {
    let fixture = Fixture::new();
    let (warm, cold) = (fixture.cold_state(), fixture.cold_state());
    block_on(fixture.look_up(&warm, 1)).unwrap();

    let (open, gate) = std::sync::mpsc::channel::<()>();
    let mut first = pin!(fixture.worker_pools.costly.run(Source::numbered(0), Class::Query, move || gate.recv()));
    assert!(first.as_mut().now_or_never().is_none());
    let mut queued = pin!(join_all((0..100).map(|_| fixture.look_up(&warm, CHEAP_PAGES + 1))));
    assert!(queued.as_mut().now_or_never().is_none());

    assert!(fixture.is_answered_at_once(&warm));
    assert_ne!(block_on(fixture.look_up(&cold, 1)).unwrap(), "costly");
    drop(open);
    assert!(block_on(queued).iter().all(Result::is_ok));
}

#[test]
fn a_lane_passes_over_a_source_that_has_used_it_and_work_that_nobody_waits_for() {
    let threads = Threads::start(1, usize::MAX).unwrap();
    let lane = WorkerPool::new(&threads.handles().state_sync, 1);
    let served = Arc::new(Mutex::new(Vec::new()));
    let queue_up = |source, name| {
        let served = served.clone();
        let mut job = Box::pin(lane.run(Source::numbered(source), Class::Query, move || served.lock().push(name)));
        assert!(job.as_mut().now_or_never().is_none());
        job
    };

    let (began, has_begun) = std::sync::mpsc::channel();
    let (open, gate) = std::sync::mpsc::channel::<()>();
    let mut slow = pin!(lane.run(Source::numbered(0), Class::Query, move || (began.send(()), gate.recv())));
    assert!(slow.as_mut().now_or_never().is_none());
    has_begun.recv().unwrap();
    let jobs = [queue_up(0, "greedy"), queue_up(1, "modest"), queue_up(0, "greedy")];
    drop(queue_up(1, "abandoned"));
    thread::sleep(2 * BURST);
    drop(open);
    block_on(join_all(jobs));
    assert_eq!(*served.lock(), ["modest", "greedy", "greedy"]);
}

#[test]
fn a_query_with_no_small_limit_or_with_a_large_scan_is_found_costly_sooner() {
    let pages = |limit, sorts| {
        let order = Order(vec![Sort::ascending(system::headers::HEIGHT); sorts]);
        let scan = Scan { rows: Some(Rows { order, limit }), ..Scan::new(system::headers::TABLE, Condition::TRUE) };
        cheap_pages(&Query { as_of: Moment::Now, scans: vec![scan] })
    };
    assert_eq!(
        [Some(100), Some(u64::MAX), None].map(|limit| pages(limit, 1)),
        [CHEAP_PAGES, UNLIMITED_PAGES, UNLIMITED_PAGES]
    );
    assert!(pages(Some(100), 4 * USUAL_SCAN_SIZE) <= CHEAP_PAGES / 4);
}

#[test]
#[cfg(target_os = "linux")]
fn only_costly_requests_give_way_to_other_threads() {
    let niceness = || rustix::process::getpriority_process(None).unwrap();
    let (own, threads) = (niceness(), Threads::start(1, usize::MAX).unwrap());
    let Handles { io_threads, cold, costly, .. } = threads.handles();
    let tasks = [
        io_threads[0].spawn(async move { niceness() }),
        cold.spawn_blocking(niceness),
        costly.spawn_blocking(niceness),
    ];
    let seen = tasks.map(|task| block_on(task).unwrap());
    assert_eq!((niceness(), seen), (own, [0, 0, 5].map(|more| (own + more).min(19))));
}
