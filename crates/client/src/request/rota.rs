//! The rota, by which all clients send their late calls to the same server at the same time.
//!
//! An unanswered query must call every server, so no backoff can lower the number of a crowd's retries. Spread evenly, they
//! fill every server's link, and then no query is answered. By the rota they fill one link at a time, which the network
//! tolerates as it does a faulty server. First calls and consensus get through on the other links, so the retries die out.
//!
//! The slots go by the wall clock. A wrong clock only shifts them. See `journal/2027-01-08-retries-by-a-rota.md`.

use std::time::Duration;
use troth_model::Timestamp;

/// Every server has one slot in this time, which fits into the second half of the usual timeout.
const LAP_MAX_MS: u64 = 8000;
/// A smaller network has a shorter lap instead of longer slots, since a call may have to wait for the next slot.
const SLOT_MAX_MS: u64 = LAP_MAX_MS / 12;

#[derive(Clone, Copy, Debug)]
pub(super) struct Rota {
    servers: u64,
    slot_ms: u64,
    skew: u64,
}

pub fn switch(name: &str) -> u64 {
    static ALL: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| std::env::var("TROTH_TRY").unwrap_or_default());
    ALL.split(',').find_map(|one| one.strip_prefix(name)).map_or(0, |rest| rest.trim_start_matches('=').parse().unwrap_or(1))
}

impl Rota {
    pub fn new(servers: usize) -> Self {
        let servers = servers.max(1) as u64;
        let skew = fastrand::Rng::with_seed(std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 1)).u64(0..=switch("skew"));
        Self { servers, slot_ms: (LAP_MAX_MS / servers).clamp(1, SLOT_MAX_MS), skew }
    }

    pub fn slot(self) -> Duration {
        Duration::from_millis(self.slot_ms)
    }

    pub fn lap(self) -> Duration {
        Duration::from_millis(self.servers * self.slot_ms)
    }

    /// How long it is until the next slot of `server`. It is zero during that slot.
    pub fn wait(self, server: usize, now: Timestamp) -> Duration {
        let lap_ms = self.servers * self.slot_ms;
        let since_ms = ((now.0 + self.skew) % lap_ms + lap_ms - server as u64 * self.slot_ms) % lap_ms;
        Duration::from_millis(if since_ms < self.slot_ms { 0 } else { lap_ms - since_ms })
    }
}
