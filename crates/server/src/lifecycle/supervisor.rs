//! Gives a validator or a mirror its threads, and starts it again in the same process.

use futures::future::{self, Either};
use std::{net::SocketAddr, path::Path, pin::pin, time::Duration};
use troth_model::Hash;

use crate::{
    Error,
    api::{self, monitoring::Monitoring},
    folder,
    host::{file_headers, page_cache},
    memory,
    recovery::state_sync,
    vote_record::Claim,
};

pub const STOP_WAIT: Duration = Duration::from_secs(2);
/// A block has too little work for more threads than this.
const HASHERS_MAX: usize = 8;

/// Claims `dir`, and calls `serve` with new threads [as often as needed](restart_as_needed).
pub fn keep_running(
    dir: &Path,
    network: Hash,
    memory_bytes: u64,
    servers: usize,
    metrics_listen: Option<SocketAddr>,
    mut serve: impl FnMut(
        &tokio::runtime::Runtime,
        &api::Threads,
        Option<&Error>,
        &mut state_sync::Attempts,
    ) -> Result<(), Error>,
) -> Result<(), Error> {
    let cores = memory::cores(memory_bytes, servers);
    let _claim = Claim::take(dir)?;
    page_cache::drop_pages_of(&dir.join(folder::LOG));
    file_headers::repair(&dir.join(folder::LOG));
    crate::make_room_for_sockets().map_err(Error::System)?;
    crate::host::sockets::check_limit()?;
    troth_node::scheduling::take_short_turns();
    troth_node::execution::Priority::allow_hurry();
    // It fails only if this process has a pool already, which will do.
    let _ = rayon::ThreadPoolBuilder::new()
        .num_threads(cores.min(HASHERS_MAX))
        .thread_name(|_| "hasher".into())
        .build_global();
    let _monitoring = Monitoring::start(metrics_listen, dir, memory_bytes);
    restart_as_needed(dir, network, |trouble, attempts| {
        // These fetch snapshots and run timers. No request runs on them, so none can hold them up.
        let phones = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(cores)
            .thread_name("phones")
            .enable_all()
            .build();
        let phones = phones.map_err(Error::System)?;
        let threads = api::Threads::start(memory::serving_threads(cores), memory::cold_threads_max(memory_bytes))
            .map_err(Error::System)?;
        let served = serve(&phones, &threads, trouble, attempts);
        api::health::note_stopped();
        if !served.as_ref().is_err_and(calls_for_restart) {
            // Its port must be free when this returns, but a snapshot that is being installed need not finish.
            phones.shutdown_timeout(STOP_WAIT);
            threads.stop(STOP_WAIT);
        }
        served
    })
}

/// Calls `serve` again after each change of role, and after each failure that a snapshot can repair, which it is then given.
pub fn restart_as_needed(
    dir: &Path,
    network: Hash,
    mut serve: impl FnMut(Option<&Error>, &mut state_sync::Attempts) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut attempts = state_sync::Attempts::new(dir, network)?;
    let mut trouble = None;
    loop {
        match serve(trouble.as_ref(), &mut attempts) {
            Err(cause) if calls_for_restart(&cause) => {
                trouble = Some(cause).filter(Error::calls_for_snapshot);
                trouble.iter().for_each(|failure| tracing::warn!("{failure}; fetching from peers"));
            }
            ended => {
                attempts.record.close();
                return ended;
            }
        }
    }
}

fn calls_for_restart(cause: &Error) -> bool {
    cause.calls_for_snapshot() || matches!(cause, Error::NewRole)
}

/// `None` if `stop` comes first. The work is dropped inside the runtime, since dropping a request in flight can spawn a task.
pub fn until_stopped<T>(
    runtime: &tokio::runtime::Runtime,
    work: impl Future<Output = T>,
    stop: impl Future<Output = ()> + Unpin,
) -> Option<T> {
    runtime.block_on(async {
        match future::select(pin!(work), stop).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    })
}

#[test]
fn work_that_is_stopped_may_spawn_a_task_as_it_is_dropped() {
    struct Request;
    impl Drop for Request {
        fn drop(&mut self) {
            tokio::spawn(async {});
        }
    }
    let work = async {
        let _request = Request;
        future::pending::<()>().await;
    };
    assert_eq!(until_stopped(&tokio::runtime::Runtime::new().unwrap(), work, future::ready(())), None);
}
