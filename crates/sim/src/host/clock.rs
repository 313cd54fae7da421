//! Keeps tokio's paused clocks in step with the simulation. Times here count from the start of the simulation.
//!
//! In each turn a process does all that it would do in the next [`TURN`], while the simulation waits for it.

use commonware_runtime::{Clock as _, deterministic::Context};
use parking_lot::Mutex;
use std::{
    sync::mpsc,
    time::{Duration, UNIX_EPOCH},
};
use tokio::{
    runtime::{Builder, EnterGuard, Runtime},
    time::{Instant, advance},
};

use crate::START;

/// As long as a usual link takes.
pub const TURN: Duration = Duration::from_millis(40);
/// A new runtime's clock starts at the real time and cannot go back, so simulated time stays this far ahead of that.
const LEAD: Duration = Duration::from_secs(7 * 24 * 3600);

/// What nodes get from tokio's `Instant`, so that their processes can compare it with their own.
pub struct Clock {
    runtime: Runtime,
    origin: Instant,
}

/// The simulation's end. Dropping it tells the process to stop.
pub struct Turns {
    begin: mpsc::Sender<Duration>,
    ended: mpsc::Receiver<()>,
}

/// The process's end.
pub struct Turn {
    origin: Instant,
    first: Duration,
    ends_at: Mutex<Duration>,
    channels: Mutex<Option<(mpsc::Receiver<Duration>, mpsc::Sender<()>)>>,
}

impl Default for Clock {
    fn default() -> Self {
        let runtime = paused_runtime();
        let origin = runtime.block_on(async {
            advance(LEAD).await;
            Instant::now()
        });
        Self { runtime, origin }
    }
}

impl Clock {
    pub fn enter(&self) -> EnterGuard<'_> {
        self.runtime.enter()
    }

    pub fn advance_to(&self, time: Duration) {
        self.runtime.block_on(async { advance(time.saturating_sub(self.origin.elapsed())).await });
    }
}

impl Turns {
    pub fn new(clock: &Clock, first: Duration) -> (Self, Turn) {
        let ((begin, begun), (end, ended)) = (mpsc::channel(), mpsc::channel());
        let turn = Turn { origin: clock.origin, first, ends_at: first.into(), channels: Some((begun, end)).into() };
        (Self { begin, ended }, turn)
    }

    /// Waits for the turn that begins at `time` to end, and returns whether the process still runs.
    pub fn give(&self, time: Duration) -> bool {
        self.begin.send(time).is_ok() && self.ended.recv().is_ok()
    }
}

impl Turn {
    pub fn first(&self) -> Duration {
        self.first
    }

    /// Blocks until the next turn, and returns false if there will be none.
    pub fn begin(&self) -> bool {
        let mut channels = self.channels.lock();
        match channels.as_ref().and_then(|(begun, _)| begun.recv().ok()) {
            Some(time) => *self.ends_at.lock() = time + TURN,
            None => *channels = None,
        }
        channels.is_some()
    }

    /// Lets this turn's time pass, and then blocks the whole runtime as [`Self::begin`] does.
    pub async fn next(&self) -> bool {
        let ends_at = *self.ends_at.lock();
        tokio::time::sleep(ends_at.saturating_sub(self.now())).await;
        self.channels.lock().iter().for_each(|(_, end)| _ = end.send(()));
        self.begin()
    }

    /// For a process that has exited.
    pub fn give_up(&self) {
        self.channels.lock().take();
    }

    pub fn is_over_for_good(&self) -> bool {
        self.channels.lock().is_none()
    }

    /// Call it within a runtime from [`Self::runtime_at`].
    pub fn now(&self) -> Duration {
        Duration::from_millis(self.origin.elapsed().as_millis() as u64)
    }

    /// Tokio rounds timers to whole milliseconds since a runtime was made. So the clock is set by a whole number of those, or the
    /// real time would decide how they are rounded.
    pub fn runtime_at(&self, time: Duration) -> Runtime {
        let runtime = paused_runtime();
        runtime.block_on(async {
            let lag = (self.origin + time) - Instant::now();
            advance(Duration::from_millis(lag.as_nanos().div_ceil(1_000_000) as u64)).await;
        });
        runtime
    }
}

/// All processes take their turns at the same moments.
pub fn next_turn(runtime: &Context) -> Duration {
    let now = runtime.current().duration_since(UNIX_EPOCH + START).expect("simulated time only advances");
    TURN * (now.as_nanos() / TURN.as_nanos() + 1) as u32
}

pub async fn sleep_until(runtime: &Context, time: Duration) {
    runtime.sleep_until(UNIX_EPOCH + START + time).await;
}

/// It cannot open a socket, so no call can escape from the simulation.
fn paused_runtime() -> Runtime {
    Builder::new_current_thread().enable_time().start_paused(true).build().expect("it needs nothing of the system")
}
