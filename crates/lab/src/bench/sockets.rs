//! Counts the sockets that the load holds, and keeps them within this process's limit of open files.
//!
//! Real phones each have their own limit. A load machine that runs out must say so, and must not blame the servers.

use rustix::process::{Resource, getrlimit};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Kept for the runtime, the watcher's connections and the report.
const OTHER_FILES: usize = 200;
/// A throttled phone has a listener for each server, two pipes, and both ends of a few relayed connections.
const FILES_PER_PHONE: usize = 24;

pub struct Sockets {
    /// How many the load may hold.
    pub budget: usize,
    open: AtomicUsize,
    peak: AtomicUsize,
}

impl Sockets {
    pub fn within_file_limit(throttled_phones: u64) -> Self {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 20) as usize;
        let reserved = OTHER_FILES + FILES_PER_PHONE * throttled_phones as usize;
        Self::new(files - reserved.min(files * 3 / 4))
    }

    pub fn new(budget: usize) -> Self {
        Self { budget, open: AtomicUsize::new(0), peak: AtomicUsize::new(0) }
    }

    pub fn opened(&self) {
        self.peak.fetch_max(self.open.fetch_add(1, Relaxed) + 1, Relaxed);
    }

    pub fn closed(&self) {
        self.open.fetch_sub(1, Relaxed);
    }

    /// The most that were open at once since the last call.
    pub fn take_peak(&self) -> usize {
        self.peak.swap(self.open.load(Relaxed), Relaxed)
    }

    /// Whether idle visitors should leave early, so that there is still room for new ones.
    pub fn are_scarce(&self) -> bool {
        self.open.load(Relaxed) * 100 >= self.budget * 88
    }

    /// Whether a request that may have to connect can be sent. The rest of the budget is for the hedges and retries of
    /// requests that were sent already.
    pub fn have_room(&self) -> bool {
        self.open.load(Relaxed) * 100 < self.budget * 94
    }
}
