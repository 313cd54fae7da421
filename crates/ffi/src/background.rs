//! The threads that do the work. The caller's may be drawing a screen, and must not wait for a proof or a disk.

use std::{panic, sync::LazyLock};
use tokio::{
    runtime::{Builder, Runtime},
    task::JoinSet,
};

/// Two, so that one long proof does not hold up every other reply.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(2).thread_name("troth").enable_all().build();
    runtime.expect("the system gives no threads")
});

/// UniFFI cancels a call by dropping its future. That drops the set, which ends `work` and closes its sockets.
pub async fn run<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    let mut set = JoinSet::new();
    set.spawn_on(work, RUNTIME.handle());
    let ended = set.join_next().await.expect("it holds one task");
    ended.unwrap_or_else(|error| panic::resume_unwind(error.into_panic()))
}
