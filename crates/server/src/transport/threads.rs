//! The threads that serve clients. However many queries come, they take no more than these threads' share of the cores.

use std::{
    cell::Cell,
    io, thread,
    time::{Duration, Instant},
};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::oneshot,
};

use super::admission::policy::COSTLY_NICENESS;
use troth_node::scheduling;

/// They mostly sleep, and a disk serves many reads at once about as fast as one.
pub const COLD_THREADS: usize = 32;

/// A serving thread wakes at most once in this time for each of its connections. That is far less than any request takes,
/// so it cannot limit the rate of requests, and a few clients never wait for it.
const WAKE_INTERVAL_PER_CONNECTION: Duration = Duration::from_micros(8);
const WAKE_INTERVAL_MAX: Duration = Duration::from_millis(2);
/// A shorter pause would cost more than it saves.
const PAUSE_MIN: Duration = Duration::from_micros(200);

thread_local! {
    static CONNECTIONS: Cell<u32> = const { Cell::new(0) };
    static POLLED_AT: Cell<Instant> = Cell::new(Instant::now());
}

/// Counts a connection among those of its serving thread, on which it must be dropped.
pub struct Hosted(());

pub struct Threads {
    io_threads: Vec<IoThread>,
    cold: Runtime,
    cold_threads: usize,
    costly: Runtime,
    state_sync: Runtime,
}

/// A connection stays with one thread. Threads that share work wake each other for every request.
struct IoThread {
    handle: Handle,
    running: Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>,
}

/// Where to send work. Once the [`Threads`] are gone, it is dropped.
pub struct Handles {
    pub io_threads: Vec<Handle>,
    pub cold: Handle,
    pub cold_threads: usize,
    /// It has as many threads as there are I/O threads.
    pub costly: Handle,
    /// As many again, for validators alone.
    pub state_sync: Handle,
}

impl Threads {
    pub fn start(cores: usize, cold_threads_max: usize) -> io::Result<Self> {
        let cores = cores.min(thread::available_parallelism().map_or(1, usize::from));
        let pool = |name, threads, begin: fn()| {
            Builder::new_current_thread().max_blocking_threads(threads).thread_name(name).on_thread_start(begin).build()
        };
        let cold_threads = COLD_THREADS.min(cold_threads_max);
        Ok(Self {
            io_threads: (0..cores).map(|_| IoThread::start()).collect::<Result<_, _>>()?,
            cold: pool("cold", cold_threads, || ())?,
            cold_threads,
            costly: pool("costly", cores, || scheduling::give_way(COSTLY_NICENESS))?,
            state_sync: pool("state-sync", cores, || scheduling::give_way(COSTLY_NICENESS))?,
        })
    }

    pub fn handles(&self) -> Handles {
        Handles {
            io_threads: self.io_threads.iter().map(|io_thread| io_thread.handle.clone()).collect(),
            cold: self.cold.handle().clone(),
            cold_threads: self.cold_threads,
            costly: self.costly.handle().clone(),
            state_sync: self.state_sync.handle().clone(),
        }
    }

    /// Like dropping them, but it waits only so long for the lanes.
    pub fn stop(self, wait: Duration) {
        drop(self.io_threads);
        [self.cold, self.costly, self.state_sync].into_iter().for_each(|runtime| runtime.shutdown_timeout(wait));
    }
}

impl Hosted {
    pub fn on_this_thread() -> Self {
        CONNECTIONS.set(CONNECTIONS.get() + 1);
        Self(())
    }
}

impl Drop for Hosted {
    fn drop(&mut self) {
        CONNECTIONS.set(CONNECTIONS.get() - 1);
    }
}

/// Pauses a serving thread that has run out of work soon after it last looked for any, as a network card moderates its
/// interrupts. Waking for every packet costs a tenth of a query, in context switches and cold caches.
fn let_events_gather() {
    let interval = WAKE_INTERVAL_MAX.min(WAKE_INTERVAL_PER_CONNECTION * CONNECTIONS.get());
    let pause = interval.saturating_sub(POLLED_AT.get().elapsed());
    if pause >= PAUSE_MIN {
        thread::sleep(pause);
    }
    POLLED_AT.set(Instant::now());
}

impl IoThread {
    fn start() -> io::Result<Self> {
        // Work that another thread has woken would otherwise get one turn in 31.
        let runtime = Builder::new_current_thread()
            .global_queue_interval(2)
            .on_thread_park(let_events_gather)
            .enable_all()
            .build()?;
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        let thread = thread::Builder::new().name("http".into()).spawn(move || _ = runtime.block_on(stopped))?;
        Ok(Self { handle, running: Some((stop, thread)) })
    }
}

/// It waits for the thread to end, because that may hold the listening socket, whose port must be free afterwards.
impl Drop for IoThread {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join(); // It cannot have panicked: the runtime catches what its tasks do.
        }
    }
}
