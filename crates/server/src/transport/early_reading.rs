//! A time reading that begins during a connection's TLS handshake, for the nonce that the client's hello announces.

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use troth_model::{Nonce, TimeReading};
use troth_node::Refusal;

/// An older reading would say too little about how far this server lags now.
const AGE_MAX: Duration = Duration::from_millis(500);

type PendingReading = BoxFuture<'static, Result<TimeReading, Refusal>>;

/// Begins the reading of a nonce.
pub type BeginReading = Arc<dyn Fn(Nonce) -> EarlyReading + Send + Sync>;

pub struct EarlyReading {
    nonce: Nonce,
    began: Instant,
    reading: Mutex<Option<PendingReading>>,
}

impl EarlyReading {
    pub fn new(nonce: Nonce, reading: impl Future<Output = Result<TimeReading, Refusal>> + Send + 'static) -> Self {
        Self { nonce, began: Instant::now(), reading: Mutex::new(Some(reading.boxed())) }
    }

    /// Returns the reading, if it is recent and is for `nonce`. A client's pool may give a connection to another request.
    pub fn take(&self, nonce: Nonce) -> Option<PendingReading> {
        self.reading.lock().take_if(|_| self.nonce == nonce && self.began.elapsed() <= AGE_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::future::pending;

    #[test]
    fn a_reading_serves_only_its_own_nonce_once_and_soon() {
        let nonce = Nonce([1; 32]);
        // The first counts as recent however slowly this test runs.
        let [prompt, late] = [Instant::now() + 1000 * AGE_MAX, Instant::now() - 2 * AGE_MAX]
            .map(|began| EarlyReading { began, ..EarlyReading::new(nonce, pending()) });
        assert!(prompt.take(Nonce([2; 32])).is_none());
        assert!(prompt.take(nonce).is_some());
        assert!(prompt.take(nonce).is_none());
        assert!(late.take(nonce).is_none());
    }
}
