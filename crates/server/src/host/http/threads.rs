//! The threads that serve phones. However many queries come, they take no more than these threads' share of the cores.

use parking_lot::RwLock;
use rustix::process::{getpid, getpriority_process, setpriority_process};
use std::{io, iter, sync::Arc, thread, time::Duration};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::{oneshot, watch},
};

/// A costly query gets a quarter of a core that anything else wants. The other threads keep their priority: lowering it
/// made every query wait whenever the cores were busy.
const COSTLY_NICENESS: i32 = 5;
/// In a general overload, a desk gets half as much of a core as a thread of the chain. With a tenth, so many replies were
/// late that the overload kept itself going.
const GIVING_WAY_NICENESS: i32 = 3;
/// They mostly sleep, and a disk serves many reads at once about as fast as one.
pub const COLD_THREADS: usize = 32;

pub struct Threads {
    desks: Vec<Desk>,
    cold: Runtime,
    costly: Runtime,
    must_give_way: watch::Sender<bool>,
}

/// A connection stays with one thread. Threads that share work wake each other for every request.
///
/// It is a runtime of the single-threaded kind, which alone takes turns in order. The other kind sets aside all but the
/// newest 256 tasks, so in an overload thousands waited for seconds to be refused.
struct Desk {
    handle: Handle,
    /// Dropping it ends the thread.
    stop: oneshot::Sender<()>,
    thread: thread::JoinHandle<()>,
}

/// Where to send work. Once the [`Threads`] are gone, it is dropped.
pub struct Handles {
    pub desks: Vec<Handle>,
    pub cold: Handle,
    /// It has as many threads as there are desks.
    pub costly: Handle,
    /// While it is true, the desks run at a low priority.
    pub must_give_way: watch::Sender<bool>,
}

impl Threads {
    pub fn start(cores: usize) -> io::Result<Self> {
        let cores = cores.min(thread::available_parallelism().map_or(1, usize::from));
        let must_give_way = watch::Sender::new(false);
        Ok(Self {
            desks: (0..cores).map(|_| Desk::start(must_give_way.subscribe())).collect::<Result<_, _>>()?,
            cold: pool("cold", COLD_THREADS, 0)?,
            costly: pool("costly", cores, COSTLY_NICENESS)?,
            must_give_way,
        })
    }

    pub fn handles(&self) -> Handles {
        Handles {
            desks: self.desks.iter().map(|desk| desk.handle.clone()).collect(),
            cold: self.cold.handle().clone(),
            costly: self.costly.handle().clone(),
            must_give_way: self.must_give_way.clone(),
        }
    }

    /// Like dropping them, but it waits for the desks, and only so long for the lanes.
    pub fn stop(self, wait: Duration) {
        for Desk { stop, thread, .. } in self.desks {
            drop(stop);
            let _ = thread.join(); // It cannot have panicked: the runtime catches what its tasks do.
        }
        [self.cold, self.costly].into_iter().for_each(|runtime| runtime.shutdown_timeout(wait));
    }
}

impl Desk {
    fn start(must_give_way: watch::Receiver<bool>) -> io::Result<Self> {
        // New connections, and requests that another thread has woken, would otherwise get one turn in 31.
        let runtime = Builder::new_current_thread().global_queue_interval(2).enable_all().build()?;
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        let thread = Self::thread().spawn(move || Self::run(&runtime, must_give_way, stopped))?;
        Ok(Self { handle, stop, thread })
    }

    /// A thread may lower its priority, but not raise it again. So a stand-in drives the runtime for each spell of
    /// giving way. If none can be started, this thread carries on.
    fn run(runtime: &Runtime, mut must_give_way: watch::Receiver<bool>, mut stopped: oneshot::Receiver<()>) {
        let mut serve_until = |wanted: bool| {
            runtime.block_on(async {
                tokio::select! {
                    Ok(_) = must_give_way.wait_for(|&must| must == wanted) => true,
                    _ = &mut stopped => false,
                }
            })
        };
        while serve_until(true) {
            let stand_in = || {
                lower_priority(GIVING_WAY_NICENESS);
                serve_until(false)
            };
            let goes_on = thread::scope(|scope| Self::thread().spawn_scoped(scope, stand_in).ok()?.join().ok());
            if !goes_on.unwrap_or_else(|| serve_until(false)) {
                return;
            }
        }
    }

    fn thread() -> thread::Builder {
        thread::Builder::new().name("http".into())
    }
}

/// Its threads are all started now and kept, since one that a desk started while giving way would inherit its priority.
fn pool(name: &str, threads: usize, niceness: i32) -> io::Result<Runtime> {
    let pool = Builder::new_current_thread()
        .max_blocking_threads(threads)
        .thread_keep_alive(Duration::MAX)
        .thread_name(name)
        .on_thread_start(move || lower_priority(niceness))
        .build()?;
    // None is free until all are asked for, so each is a new one.
    let gate = Arc::new(RwLock::new(()));
    let _shut = gate.write();
    iter::repeat_n(gate.clone(), threads).for_each(|gate| drop(pool.spawn_blocking(move || drop(gate.read()))));
    Ok(pool)
}

/// Puts this thread so far below the process's first. Where that is not allowed, it serves all the same.
fn lower_priority(niceness: i32) {
    // Elsewhere this would lower the whole process.
    if cfg!(target_os = "linux") {
        let _ = getpriority_process(Some(getpid())).and_then(|first| setpriority_process(None, first + niceness));
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use futures::executor::block_on;
    use std::time::Instant;

    #[test]
    fn a_desk_gives_way_and_then_has_its_priority_back() {
        let (own, threads) = (getpriority_process(None).unwrap(), Threads::start(1).unwrap());
        let Handles { desks, must_give_way, cold, .. } = threads.handles();
        for (must, niceness) in [(true, (own + GIVING_WAY_NICENESS).min(19)), (false, own)].repeat(2) {
            must_give_way.send_replace(must);
            let began = Instant::now();
            while block_on(desks[0].spawn(async { getpriority_process(None).unwrap() })).unwrap() != niceness {
                assert!(began.elapsed() < Duration::from_secs(60), "it never ran at {niceness}");
            }
            let cold = cold.clone();
            let lane = async move { cold.spawn_blocking(|| getpriority_process(None).unwrap()).await.unwrap() };
            assert_eq!(block_on(desks[0].spawn(lane)).unwrap(), own);
        }
        must_give_way.send_replace(true);
        threads.stop(Duration::ZERO);
    }
}
