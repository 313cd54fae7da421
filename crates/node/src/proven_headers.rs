//! The headers just ahead of a validator that is far behind, as its peers have proven them.
//!
//! With those it can execute blocks in batches. The process around a node fetches them, and the executor never waits for that.

use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc};
use tokio::sync::Notify;
use troth_model::{Header, Height};

/// With fewer left, more are fetched. They last for several seconds.
const LEFT_MIN: usize = 128;

#[derive(Clone, Default)]
pub struct ProvenHeaders(Arc<(Mutex<Ahead>, Notify)>);

#[derive(Default)]
struct Ahead {
    executed: Height,
    /// Those that follow `executed`, without a gap.
    headers: VecDeque<Header>,
}

impl Ahead {
    fn first_missing(&self) -> Height {
        Height(self.executed.0 + 1 + self.headers.len() as u64)
    }
}

impl ProvenHeaders {
    /// Up to `most` of the headers that follow the `executed` height. It has more fetched if few are left.
    pub(crate) fn after(&self, executed: Height, most: usize) -> Vec<Header> {
        let ahead = &mut *self.0.0.lock();
        ahead.headers.retain(|header| header.height > executed);
        ahead.executed = executed;
        if ahead.headers.len() < LEFT_MIN {
            self.0.1.notify_one();
        }
        ahead.headers.iter().take(most).cloned().collect()
    }

    /// Waits until the executor wants more, and returns the first height that it lacks.
    pub async fn wanted(&self) -> Height {
        self.0.1.notified().await;
        self.0.0.lock().first_missing()
    }

    /// Takes headers in order of height. **Each must have been proven under a certified one.**
    pub fn add(&self, proven: impl IntoIterator<Item = Header>) {
        let ahead = &mut *self.0.0.lock();
        for header in proven {
            if header.height == ahead.first_missing() {
                ahead.headers.push_back(header);
            }
        }
    }
}
