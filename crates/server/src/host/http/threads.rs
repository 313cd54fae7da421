//! The threads that serve phones. However many queries come, they take no more than these threads' share of the cores.

use std::{io, thread, time::Duration};
use tokio::runtime::{Builder, Handle, Runtime};

/// A costly query gets a quarter of a core that anything else wants. The other threads keep their priority: lowering it
/// made every query wait whenever the cores were busy.
const COSTLY_NICENESS: i32 = 5;
/// They mostly sleep, and a disk serves many reads at once about as fast as one.
pub const COLD_THREADS: usize = 32;

pub struct Threads {
    /// A connection stays with one thread. Threads that share work wake each other for every request.
    desks: Vec<Runtime>,
    cold: Runtime,
    costly: Runtime,
}

/// Where to send work. Once the [`Threads`] are gone, it is dropped.
pub struct Handles {
    pub desks: Vec<Handle>,
    pub cold: Handle,
    /// It has as many threads as there are desks.
    pub costly: Handle,
}

impl Threads {
    pub fn start(cores: usize) -> io::Result<Self> {
        let cores = cores.min(thread::available_parallelism().map_or(1, usize::from));
        let desk = |_| named(Builder::new_multi_thread().worker_threads(1).enable_all(), "http", 0);
        let pool = |name, threads, niceness| {
            named(Builder::new_current_thread().max_blocking_threads(threads), name, niceness)
        };
        Ok(Self {
            desks: (0..cores).map(desk).collect::<Result<_, _>>()?,
            cold: pool("cold", COLD_THREADS, 0)?,
            costly: pool("costly", cores, COSTLY_NICENESS)?,
        })
    }

    pub fn handles(&self) -> Handles {
        let handle = |runtime: &Runtime| runtime.handle().clone();
        Handles {
            desks: self.desks.iter().map(handle).collect(),
            cold: handle(&self.cold),
            costly: handle(&self.costly),
        }
    }

    /// Like dropping them, but it waits only so long for each.
    pub fn stop(self, wait: Duration) {
        self.desks.into_iter().chain([self.cold, self.costly]).for_each(|runtime| runtime.shutdown_timeout(wait));
    }
}

fn named(builder: &mut Builder, name: &str, niceness: i32) -> io::Result<Runtime> {
    let own = rustix::process::getpriority_process(None)?;
    let give_way = move || {
        // Elsewhere this would lower the whole process. Where it is not allowed, the thread serves all the same.
        if cfg!(target_os = "linux") {
            let _ = rustix::process::setpriority_process(None, own + niceness);
        }
    };
    builder.thread_name(name).on_thread_start(give_way).build()
}
