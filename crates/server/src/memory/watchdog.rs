//! Stops a server that is about to run out of memory, with a message. The system would kill it a moment later, with none.
//!
//! The shares cannot rule that out: some parts of the interiors never go to the disk, a recalled loan may not come back in full,
//! and the limit can be lowered, or shared with other programs, while the server runs.

use std::{
    process,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};
use troth_node::execution::{anonymous_bytes, give_back_all};

use super::{Allowed, DIVIDED_BYTES_MIN, HEADROOM_BYTES_MIN, reserve_bytes};
use crate::{Error, membership::roster::Roster};

/// For what the kernel holds on the server's behalf, and what the server takes between two looks.
const ROOM_BYTES_MIN: u64 = 64_000_000;
/// It looks again before it could have used up its room at this pace.
const GROWTH_BYTES_PER_MS: u64 = 4_000_000;
const LOOK_INTERVAL_MIN: Duration = Duration::from_millis(5);
/// The limits take several files to read, and the server's own size only one.
const LIMITS_LIFE: Duration = Duration::from_millis(250);
const MB: u64 = 1_000_000;

/// It watches until it is dropped.
pub struct Watchdog {
    _running: mpsc::Sender<()>,
}

impl Watchdog {
    pub fn start(roster: &Roster) -> Result<Self, Error> {
        let reserve_bytes = reserve_bytes(roster.trust().committee().0.len());
        let (running, ended) = mpsc::channel();
        let thread = thread::Builder::new().name("watchdog".into()).spawn(move || {
            if let Some((held_bytes, ceiling_bytes)) = watch(&ended) {
                let needed_bytes = reserve_bytes + DIVIDED_BYTES_MIN.max(held_bytes + HEADROOM_BYTES_MIN);
                let [held, ceiling, needed] = [held_bytes, ceiling_bytes, needed_bytes].map(|bytes| bytes / MB);
                tracing::error!(
                    "this server stops for lack of memory: it holds {held} MB, and can get only {ceiling} MB; \
                     raise its limit to at least {needed} MB, and see docs/storage.md"
                );
                // An orderly stop would wait for a block that is still taking memory. A crash loses nothing.
                process::exit(1);
            }
        });
        thread.map(|_| Self { _running: running }).map_err(Error::System)
    }
}

/// Returns what this process holds and the most that it can get, once those are too close.
fn watch(ended: &mpsc::Receiver<()>) -> Option<(u64, u64)> {
    let measure = || {
        // A file that cannot be read, as when the process is out of files, gives 0.
        let allowed = Allowed::find().filter(|allowed| allowed.machine_bytes.min(allowed.group_bytes) > 0)?;
        anonymous_bytes().map(|held_bytes| (held_bytes, ceiling_bytes(&allowed, held_bytes)))
    };
    let room = |(held_bytes, ceiling_bytes): (u64, u64)| ceiling_bytes.saturating_sub(held_bytes + ROOM_BYTES_MIN);
    let (mut last, mut measured_at) = (measure(), Instant::now());
    loop {
        let wait = last.map_or(LIMITS_LIFE, |last| Duration::from_millis(room(last) / GROWTH_BYTES_PER_MS));
        if ended.recv_timeout(wait.clamp(LOOK_INTERVAL_MIN, LIMITS_LIFE)) != Err(RecvTimeoutError::Timeout) {
            return None;
        }
        last = anonymous_bytes().zip(last.map(|(_, ceiling_bytes)| ceiling_bytes));
        if measured_at.elapsed() >= LIMITS_LIFE {
            (last, measured_at) = (measure(), Instant::now());
        }
        if last.map(room) == Some(0) {
            give_back_all();
            last = measure();
            if last.map(room) == Some(0) {
                return last;
            }
        }
    }
}

/// What other programs hold counts only if this one holds a third of all. Otherwise the system will probably kill one of those.
fn ceiling_bytes(allowed: &Allowed, held_bytes: u64) -> u64 {
    let within = |(all_bytes, free_bytes): (u64, u64)| match held_bytes >= all_bytes / 3 {
        true => all_bytes.min(held_bytes.saturating_add(free_bytes)),
        false => all_bytes,
    };
    within((allowed.machine_bytes, allowed.machine_free_bytes))
        .min(within((allowed.group_bytes, allowed.group_bytes.saturating_sub(allowed.group_held_bytes))))
}

#[test]
fn other_programs_count_only_against_a_server_that_the_system_would_kill() {
    let ceiling = |machine_free_bytes, group_bytes, group_held_bytes| {
        let allowed =
            Allowed { machine_bytes: 8000, machine_free_bytes, group_bytes, group_held_bytes, is_group_shared: true };
        [100, 3000].map(|held_bytes| ceiling_bytes(&allowed, held_bytes))
    };
    assert_eq!(ceiling(4000, 4000, 3900), [4000, 3100]);
    assert_eq!(ceiling(50, u64::MAX, 0), [8000, 3050]);
}
