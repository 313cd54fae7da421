//! How a request asks for a time reading. A validator's timekeeper supplies it, and a mirror asks upstream.

use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use troth_model::{Freshness, Hash, Nonce, TimeReading};

use super::{StampRequest, WISHES_MAX};
use crate::Refusal;

#[derive(Clone)]
pub struct Readings {
    wishes: mpsc::Sender<StampRequest>,
}

impl Readings {
    pub(crate) fn new() -> (Self, mpsc::Receiver<StampRequest>) {
        let (wishes, wished) = mpsc::channel(WISHES_MAX);
        (Self { wishes }, wished)
    }

    /// Starts on a reading at once, so that the query can be proven before it is awaited.
    pub fn read_time(&self, nonce: Nonce) -> impl Future<Output = Result<TimeReading, Refusal>> + use<> {
        self.stamp(nonce.leaf(), false)
    }

    /// The same with 2f + 1 stamps, which a strict read needs.
    pub fn read_time_strictly(&self, nonce: Nonce) -> impl Future<Output = Result<TimeReading, Refusal>> + use<> {
        self.stamp(nonce.leaf(), true)
    }

    /// Ends if a reading for this request shows that the newest header is at least so old, and otherwise never.
    pub async fn stall(&self, freshness: Freshness, age: Duration) {
        let shows_stall = |reading: TimeReading| reading.header_age() >= age;
        match freshness {
            Freshness::Nonce(nonce) if self.read_time(nonce).await.is_ok_and(shows_stall) => {}
            _ => std::future::pending().await,
        }
    }

    /// Starts on a reading for any leaf of a batch, such as the root of a mirror's.
    pub fn stamp(&self, leaf: Hash, is_strict: bool) -> impl Future<Output = Result<TimeReading, Refusal>> + use<> {
        let (reading, read) = oneshot::channel();
        drop(self.wishes.try_send(StampRequest { leaf, is_strict, reading })); // If there is no room, `read` says so.
        async { read.await.map_err(|_| Refusal::NoReading) }
    }
}
