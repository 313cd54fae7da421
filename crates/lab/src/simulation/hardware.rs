//! The runtime that one server sees: the engine's deterministic one, with a clock and files of its own.

use commonware_p2p::{LimitedSender, Recipients};
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor,
    deterministic::Context,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use rand::{TryCryptoRng, TryRng};
use std::{
    fmt::Display,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::{Duration, SystemTime},
};

use super::files::{Drive, Files, OpenFile};

pub struct Hardware {
    context: Context,
    own: Own,
}

#[derive(Clone)]
struct Own {
    skew: Skew,
    files: Arc<Files>,
    drive: Arc<Drive>,
}

/// How far a clock is ahead. It can be set while the clock runs.
#[derive(Clone, Default)]
pub struct Skew(Arc<AtomicI64>);

impl Skew {
    pub fn set(&self, ahead_ms: i64) {
        self.0.store(ahead_ms, Ordering::Relaxed);
    }

    pub fn ahead_ms(&self) -> i64 {
        self.0.load(Ordering::Relaxed)
    }

    fn apply(&self, true_time: SystemTime) -> SystemTime {
        let error = Duration::from_millis(self.ahead_ms().unsigned_abs());
        if self.ahead_ms() < 0 { true_time - error } else { true_time + error }
    }
}

/// A sender that is over its quota says when to try again. This one says it by the server's own clock.
#[derive(Clone)]
pub struct SkewedSender<Sender>(pub Sender, pub Skew);

impl<Sender: LimitedSender> LimitedSender for SkewedSender<Sender> {
    type PublicKey = Sender::PublicKey;
    type Checked<'a> = Sender::Checked<'a>;

    fn check(&mut self, to: Recipients<Self::PublicKey>) -> Result<Self::Checked<'_>, SystemTime> {
        self.0.check(to).map_err(|retry| self.1.apply(retry))
    }
}

impl Hardware {
    pub fn new(context: Context, skew: Skew, files: Arc<Files>, sync_time: Duration) -> Self {
        let drive = Arc::new(Drive { context: context.child("drive"), sync_time });
        Self { context, own: Own { skew, files, drive } }
    }
}

impl Clock for Hardware {
    fn current(&self) -> SystemTime {
        self.own.skew.apply(self.context.current())
    }

    fn sleep(&self, time: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.context.sleep(time)
    }

    fn sleep_until(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.context.sleep(deadline.duration_since(self.current()).unwrap_or_default())
    }
}

impl governor::clock::Clock for Hardware {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Hardware {}

impl Storage for Hardware {
    type Blob = OpenFile;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(OpenFile, u64, BlobVersion), Error> {
        let (file, len) = self.own.files.open(partition, name, self.own.drive.clone());
        Ok((file, len, *versions.end()))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.own.files.remove(partition, name)
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.own.files.names(partition)
    }
}

// All else is the engine's own.

impl Supervisor for Hardware {
    fn name(&self) -> Name {
        self.context.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self { context: self.context.child(label), own: self.own.clone() }
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        Self { context: self.context.with_attribute(key, value), ..self }
    }
}

impl Spawner for Hardware {
    fn shared(self, blocking: bool) -> Self {
        Self { context: self.context.shared(blocking), ..self }
    }

    fn dedicated(self) -> Self {
        Self { context: self.context.dedicated(), ..self }
    }

    fn spawn<F, Task, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Task + Send + 'static,
        Task: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        self.context.spawn(|context| task(Self { context, own: self.own }))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.context.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.context.stopped()
    }
}

impl Metrics for Hardware {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(&self, name: N, help: H, metric: M) -> Registered<M> {
        self.context.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.context.encode()
    }
}

impl TryRng for Hardware {
    type Error = <Context as TryRng>::Error;

    fn try_next_u32(&mut self) -> Result<u32, Self::Error> {
        self.context.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Self::Error> {
        self.context.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Self::Error> {
        self.context.try_fill_bytes(bytes)
    }
}

impl TryCryptoRng for Hardware {}
