//! The threads that do the work. The caller's may be drawing a screen, and must not wait for a proof or a disk.

use std::{
    panic,
    sync::{Arc, LazyLock, Mutex, PoisonError},
};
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

/// Like [`run`], for work that a short step must `prepare`. Work can go on for a moment after its call was cancelled, but
/// that step has by then either ended, or will never begin.
pub async fn run_prepared<F>(prepare: impl FnOnce() -> F + Send + 'static) -> F::Output
where
    F: Future<Output: Send + 'static> + Send,
{
    let slot = Arc::new(Mutex::new(Some(prepare)));
    let _withdrawal = TakeOnDrop(slot.clone());
    let result = run(async move {
        // The lock is held until the step has ended.
        let work = slot.lock().expect("nobody else can panic with it").take()?();
        Some(work.await)
    });
    result.await.expect("the step is withdrawn only when this call ends")
}

struct TakeOnDrop<T>(Arc<Mutex<Option<T>>>);

impl<T> Drop for TakeOnDrop<T> {
    fn drop(&mut self) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).take();
    }
}
