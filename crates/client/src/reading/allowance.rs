//! How long a whole answer may take.
//!
//! An answer starts with the client's timeout, and waiting for a page uses that up. Progress earns time back, up to the
//! timeout again. So an export of any length finishes, and pages that get nowhere end in a timeout. The time that the
//! caller takes between pages does not count.

use crate::{Accepted, Error, Failure, Failures, Fault, errand::TURN};
use std::time::Duration;
use troth_verify::{Findings, Verified};

/// The slowest progress that keeps an answer alive. It is less than a 2G link carries.
const PROGRESS_BYTES_PER_SECOND: u64 = 4 << 10;

#[derive(Debug, Default)]
pub(super) struct TimeAllowance {
    /// How much of the timeout is gone.
    used: Duration,
    page_began: Duration,
    /// The servers that have sent a page that they cut short.
    senders: Vec<usize>,
}

impl TimeAllowance {
    /// Returns how long the page may take.
    pub fn begin_page(&mut self, timeout: Duration, now: Duration) -> Result<Duration, Error> {
        self.page_began = now;
        if self.used >= timeout {
            let stalled = |&server| Failure { server, fault: Fault::Stalled };
            return Err(Error::Timeout(Failures(self.senders.iter().map(stalled).collect())));
        }
        Ok(timeout - self.used)
    }

    /// Returns how long the page took.
    pub fn end_page(&mut self, reply: &Accepted<Verified<Findings>>, now: Duration) -> Duration {
        let took = now.saturating_sub(self.page_began);
        let pieces = &reply.value.pieces;
        let earned = if pieces.iter().all(|piece| piece.end.is_none()) {
            Duration::MAX
        } else if self.senders.contains(&reply.warrant.server) {
            time_for(pieces.iter().map(|piece| piece.cost.progress_bytes as u64).sum())
        } else {
            // Each server's first page is free if it comes within its turn. Otherwise enough lying mirrors could use up
            // the time before an honest server is asked.
            self.senders.push(reply.warrant.server);
            took.min(TURN + time_for(reply.warrant.wire_bytes))
        };
        self.used = self.used.saturating_add(took).saturating_sub(earned);
        took
    }
}

fn time_for(bytes: u64) -> Duration {
    Duration::from_millis(bytes * 1000 / PROGRESS_BYTES_PER_SECOND)
}
