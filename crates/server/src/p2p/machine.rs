//! The real clocks, the real disk and the real sockets to peers.

pub mod dials;
pub mod port;

use commonware_runtime::{Supervisor, tokio as engine};
use nix::time::{ClockId, clock_gettime};
use parking_lot::Mutex;
use std::{
    io,
    sync::{Arc, LazyLock},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use crate::vote_record::VoteRecordFolder;
use dials::Dials;
use port::{PeerAddresses, PeerNames};
use troth_node::{Belief, Clearance, Context, LogFailure, Machine, Step, VoteRecord};

/// The monotonic clock starts in 1970, so that nobody can mistake it for a date. It starts after the first day of that
/// year, because the engine takes the epoch itself to mean "long ago".
const MONOTONIC_START: Duration = Duration::from_secs(24 * 3600);

/// Unlike `Instant`, it counts the time that the machine is suspended, which would otherwise look like a jump of the wall clock.
#[cfg(target_os = "linux")]
const UPTIME: ClockId = ClockId::CLOCK_BOOTTIME;
#[cfg(not(target_os = "linux"))]
const UPTIME: ClockId = ClockId::CLOCK_MONOTONIC;

/// It lasts as long as the process, whatever roles that takes.
static BELIEF: Mutex<Belief> = Mutex::new(Belief::NONE);

pub type RealContext = Context<engine::Context, RealMachine>;

pub struct RealMachine {
    /// See [`troth_node::Timing::clock_ahead_s`].
    ahead: Duration,
    disk: engine::Context,
    voted: Arc<Mutex<VoteRecordFolder>>,
    /// As in `voted`, whose lock is held while the disk syncs.
    incarnation: Mutex<Option<u64>>,
    pub(super) peer_addresses: PeerAddresses,
    pub(super) peer_names: PeerNames,
    pub(super) dials: Dials,
}

pub fn context(
    engine: engine::Context,
    ahead: Duration,
    log_failure: LogFailure,
    voted: Arc<Mutex<VoteRecordFolder>>,
) -> RealContext {
    let incarnation = voted.lock().incarnation().into();
    let machine = RealMachine {
        ahead,
        disk: engine.child("disk"),
        voted,
        incarnation,
        peer_addresses: PeerAddresses::default(),
        peer_names: PeerNames::default(),
        dials: Dials::default(),
    };
    Context::new(engine, machine, log_failure)
}

fn uptime() -> Duration {
    clock_gettime(UPTIME).expect("the system has this clock").into()
}

fn monotonic_time() -> SystemTime {
    static STARTED: LazyLock<Duration> = LazyLock::new(uptime);
    UNIX_EPOCH + MONOTONIC_START + uptime().saturating_sub(*STARTED)
}

/// Notices a jump of the wall clock also while this process follows the chain or fetches a state.
pub async fn watch_clock(ahead: Duration) {
    loop {
        BELIEF.lock().observe(monotonic_time(), SystemTime::now() + ahead);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

impl Machine for RealMachine {
    type Disk = engine::Context;

    fn monotonic_time(&self) -> SystemTime {
        monotonic_time()
    }

    fn wall_time(&self) -> SystemTime {
        SystemTime::now() + self.ahead
    }

    /// [`watch_clock`] reads the clock as the process starts.
    fn started_at(&self) -> SystemTime {
        UNIX_EPOCH + MONOTONIC_START
    }

    fn lasting_belief(&self) -> Option<&Mutex<Belief>> {
        Some(&BELIEF)
    }

    fn execution_delay(&self, _: u64) -> Duration {
        Duration::ZERO
    }

    #[cfg(target_os = "linux")]
    fn name_thread(&self, name: &str) {
        if let Ok(name) = std::ffi::CString::new(name) {
            let _ = rustix::thread::set_name(&name); // It does the same work under any name.
        }
    }

    fn disk(&self) -> &engine::Context {
        &self.disk
    }

    fn vote_record(&self) -> VoteRecord {
        self.voted.lock().vote_record()
    }

    fn liars_max(&self) -> Option<usize> {
        self.voted.lock().liars_max()
    }

    fn allows_second_history(&self) -> bool {
        self.voted.lock().allows_second_history()
    }

    fn left_out(&self) -> Option<Vec<troth_model::PublicKey>> {
        self.voted.lock().awaited().exceptions()
    }

    /// It reads a note in the user's home, whose disk may be slow.
    fn has_later_start(&self) -> bool {
        tokio::task::block_in_place(|| self.voted.lock().has_later_start())
    }

    fn record_vote(&self, vote: Step) -> io::Result<()> {
        tokio::task::block_in_place(|| self.voted.lock().record(vote)).map_err(unrecorded)
    }

    fn clearance(&self) -> Option<Clearance> {
        self.voted.lock().clearance()
    }

    fn set_clearance(&self, clearance: Option<Clearance>) -> io::Result<()> {
        tokio::task::block_in_place(|| self.voted.lock().set_clearance(clearance)).map_err(unrecorded)
    }

    fn last_promise(&self) -> Step {
        self.voted.lock().last_promise()
    }

    fn record_promise(&self, promise: Step) -> io::Result<()> {
        tokio::task::block_in_place(|| self.voted.lock().record_promise(promise)).map_err(unrecorded)
    }

    fn record_doubt(&self) -> io::Result<()> {
        tokio::task::block_in_place(|| self.voted.lock().record_doubt()).map_err(unrecorded)
    }

    fn begin_epoch_in_doubt(&self) -> io::Result<()> {
        tokio::task::block_in_place(|| self.voted.lock().begin_epoch_in_doubt()).map_err(unrecorded)
    }

    fn take_vouching(&self) -> bool {
        self.voted.lock().take_vouching()
    }

    fn known_incarnation(&self) -> Option<u64> {
        *self.incarnation.lock()
    }

    fn has_committed_incarnation(&self, committed: Option<u64>) -> bool {
        self.voted.lock().has_committed_incarnation(committed)
    }

    fn record_incarnation(&self, view: u64) -> io::Result<()> {
        tokio::task::block_in_place(|| self.voted.lock().record_incarnation(view)).map_err(unrecorded)?;
        *self.incarnation.lock() = Some(view);
        Ok(())
    }
}

fn unrecorded(cause: io::Error) -> io::Error {
    io::Error::new(cause.kind(), format!("no vote can be recorded in `voted`: {cause}"))
}
