//! Keeps work that blocks away from a runtime's other tasks.
//!
//! A runtime of one thread stands still until such work is done. The simulator relies on that, since no thread then races with another.
//! The threads that serve clients are such runtimes, so an endpoint must use their worker pools instead.

use futures::future::{self, Either};
use std::{panic, thread};
use tokio::{
    runtime::{Handle, Runtime, RuntimeFlavor},
    task,
};

use crate::Error;

/// Begins `work` at once. Dropping the future does not stop it.
pub fn spawn<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> impl Future<Output = Result<T, Error>> + Send + 'static {
    let runtime = Handle::current();
    if has_one_thread(&runtime) {
        // It may start the engine's runtime, which no async task can.
        let thread = thread::spawn(move || {
            let _clock = runtime.enter();
            work()
        });
        return Either::Left(future::ready(thread.join().unwrap_or_else(|cause| panic::resume_unwind(cause))));
    }
    let task = task::spawn_blocking(work);
    Either::Right(async { task.await.map_err(|panic| Error::Failed(panic.to_string()))? })
}

/// Does `work` on this thread, and leaves the runtime's tasks to its others meanwhile.
pub fn in_place<T>(work: impl FnOnce() -> T) -> T {
    if has_one_thread(&Handle::current()) { work() } else { task::block_in_place(work) }
}

/// Runs both to their ends: `busy` on a thread of its own, and `other` on this one.
pub fn join<A: Send, B>(
    runtime: &Runtime,
    busy: impl Future<Output = A> + Send,
    other: impl Future<Output = B>,
) -> (A, B) {
    if has_one_thread(runtime.handle()) {
        return runtime.block_on(future::join(busy, other));
    }
    thread::scope(|scope| {
        let busy = scope.spawn(|| runtime.block_on(busy));
        let other = runtime.block_on(other);
        (busy.join().expect("the thread does not panic"), other)
    })
}

fn has_one_thread(runtime: &Handle) -> bool {
    runtime.runtime_flavor() == RuntimeFlavor::CurrentThread
}
