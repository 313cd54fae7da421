//! What a phone needs of the machine that it runs on.

use crate::{Call, Client, Delivery, Error, Fault, HintSource, Now};
use std::{sync::atomic::AtomicUsize, time::Duration};
use troth_model::Checked;

/// Clocks, connections and a home. There is one for tokio and files, and one for JavaScript.
#[expect(async_fn_in_trait, reason = "JavaScript's futures cannot be sent to another thread, and tokio's still can")]
pub trait Platform {
    /// Whether [`Self::can_fetch_hint`] is ever true. As a constant, it keeps that code out of a browser's download.
    const FETCHES_HINTS: bool = false;

    fn now(&self) -> Now;

    /// Secret, and never the same twice, even in a copy of this process. So it must come from the operating system
    /// each time, and not from a generator in memory.
    fn random(&self) -> [u8; 32];

    async fn sleep_until(&self, steady: Duration);

    /// Adds to `heard` as the bytes of the reply arrive. Dropping the future ends the call.
    async fn call(&self, call: Call, heard: &AtomicUsize) -> Result<Delivery, Fault>;

    /// Whether it knows of a publisher that it can ask.
    fn can_fetch_hint(&self) -> bool {
        false
    }

    /// A publisher's hint and how long that holds, if it is about the same list of servers.
    async fn fetch_hint(&self, _source: HintSource) -> Option<Checked> {
        None
    }

    /// Runs `act` on the client once it knows all that the home does, and stores what it learnt before returning.
    /// All who share the home must take turns at this, so that they accept replies in one order, as one client would.
    /// Waiting for a turn must not block the thread, since the future is dropped if that outlasts the request.
    async fn at_home<T>(&self, client: &SharedClient, act: impl FnOnce(&mut Client) -> T) -> Result<T, Error>;

    /// Keeps [`Client::experience`], if it has anywhere to. Failing to is no error.
    /// It must be written before the next [`Self::at_home`] acts, since checking a reply may be the last thing a run does.
    fn keep_experience(&self, experience: impl FnOnce() -> Vec<u8>);
}

/// One [`Client`] for requests that overlap. It is never held while they wait.
#[derive(Debug)]
pub struct SharedClient(pub(crate) std::sync::Mutex<Client>);

impl SharedClient {
    pub fn lock(&self) -> std::sync::MutexGuard<'_, Client> {
        self.0.lock().expect("the client panicked")
    }
}
