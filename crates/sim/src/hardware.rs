//! The machine that one server sees: a wall clock, a processor and files of its own.

use commonware_runtime::{BlobVersion, Clock, Error, Storage, Supervisor, deterministic::Context};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::StdRng};
use std::{
    io,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use troth_node::{Clearance, Machine, Step, VoteRecord};

use super::{
    START, Speed,
    disk::Voted,
    files::{Drive, Files, OpenFile, SyncTime},
    memory::Memory,
};

pub struct Hardware {
    /// When its process started, which may have been before its node.
    pub started_at: SystemTime,
    skew: Skew,
    files: Arc<Files>,
    voted: Arc<Mutex<Voted>>,
    memory: Memory,
    drive: Arc<Drive>,
    speed: SharedSpeed,
    /// The source of its noise, if it had a speed at its start.
    random: Option<Mutex<StdRng>>,
}

/// It can be taken away while the server runs. Without one, execution takes no time.
pub type SharedSpeed = Arc<Mutex<Option<Speed>>>;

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

impl Hardware {
    pub fn new(
        context: &mut Context,
        skew: Skew,
        (files, voted, memory): (Arc<Files>, Arc<Mutex<Voted>>, Memory),
        sync_time: SyncTime,
        speed: SharedSpeed,
    ) -> Self {
        memory.compare(&voted.lock());
        let random = speed.lock().map(|_| StdRng::from_rng(context).into());
        Self {
            started_at: context.current(),
            skew,
            files,
            voted,
            memory,
            drive: Arc::new(Drive { context: context.child("drive"), sync_time }),
            speed,
            random,
        }
    }

    fn change_record(&self, change: impl FnOnce(&mut Voted)) -> io::Result<()> {
        change(&mut self.voted.lock());
        self.set_clearance(self.clearance())
    }
}

impl Machine for Hardware {
    type Disk = Self;

    fn monotonic_time(&self) -> SystemTime {
        self.drive.context.current()
    }

    fn wall_time(&self) -> SystemTime {
        self.skew.apply(self.monotonic_time())
    }

    fn started_at(&self) -> SystemTime {
        self.started_at
    }

    fn execution_delay(&self, work: u64) -> Duration {
        let Some((speed, random)) = self.speed.lock().zip(self.random.as_ref()) else { return Duration::ZERO };
        let age = self.monotonic_time().duration_since(UNIX_EPOCH + START).expect("simulated time only advances");
        speed.block_time(work, age, &mut *random.lock())
    }

    fn disk(&self) -> &Self {
        self
    }

    fn vote_record(&self) -> VoteRecord {
        self.voted.lock().record
    }

    fn liars_max(&self) -> Option<usize> {
        self.voted.lock().liars_max
    }

    fn clearance(&self) -> Option<Clearance> {
        self.memory.clearance()
    }

    fn set_clearance(&self, clearance: Option<Clearance>) -> io::Result<()> {
        self.memory.write(&self.voted.lock(), clearance);
        Ok(())
    }

    fn record_vote(&self, vote: Step) -> io::Result<()> {
        self.change_record(|voted| voted.record(vote))
    }

    fn last_promise(&self) -> Step {
        self.voted.lock().promise
    }

    fn record_promise(&self, promise: Step) -> io::Result<()> {
        self.change_record(|voted| voted.promise = promise)
    }

    fn record_doubt(&self) -> io::Result<()> {
        self.change_record(|voted| voted.record = VoteRecord::Doubtful)
    }

    fn known_incarnation(&self) -> Option<u64> {
        self.voted.lock().incarnation
    }

    fn record_incarnation(&self, view: u64) -> io::Result<()> {
        self.voted.lock().incarnation = Some(view);
        Ok(())
    }
}

impl Storage for Hardware {
    type Blob = OpenFile;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(OpenFile, u64, BlobVersion), Error> {
        let (file, len) = self.files.open(partition, name, self.drive.clone());
        Ok((file, len, *versions.end()))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.files.remove(partition, name)
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.files.names(partition)
    }
}
