//! The threads that serve clients. However many queries come, they take no more than these threads' share of the cores.

use std::{io, thread, time::Duration};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::oneshot,
};

use super::{admission::policy::COSTLY_NICENESS, rounds};
use troth_node::scheduling;

/// They mostly sleep, and a disk serves many reads at once about as fast as one.
pub const COLD_THREADS: usize = 32;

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

impl IoThread {
    fn start() -> io::Result<Self> {
        // Work that another thread has woken would otherwise get one turn in 31.
        let runtime = Builder::new_current_thread()
            .global_queue_interval(2)
            .on_thread_unpark(rounds::begin)
            .on_thread_park(rounds::end)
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
