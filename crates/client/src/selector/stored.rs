//! What a phone knows of the servers, as bytes that outlive it.
//!
//! The monotonic clock starts anew with each run, so moments are stored by the wall clock. Should that be wrong, or the
//! bytes be damaged, the worst that follows is a poor choice for a few minutes.

use super::{AVOID_AFTER_LIE, ServerSelector, Standing};
use crate::Now;
use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;
use troth_model::{Timestamp, wire};

#[derive(BorshSerialize, BorshDeserialize)]
struct Stored {
    favourite: Option<u16>,
    pace_ms: Option<u16>,
    servers: Vec<Server>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Server {
    avoided_until: Timestamp,
    suspected_until: Timestamp,
}

impl ServerSelector {
    pub fn encode(&self, now: Now) -> Vec<u8> {
        let dated = |until: Duration| until.checked_sub(now.steady).map_or(Timestamp(0), |left| now.wall.after(left));
        let server = |standing: &Standing| Server {
            avoided_until: dated(standing.avoided_until),
            // If this record is the last, the run ended while asking. That still counts however late the next one starts.
            suspected_until: if standing.open_tasks > 0 {
                Timestamp(u64::MAX)
            } else {
                dated(standing.suspected_until)
            },
        };
        wire::encode(&Stored {
            favourite: self.favourite.map(|server| server as u16),
            pace_ms: self.pace.map(|pace| pace.as_millis().try_into().unwrap_or(u16::MAX)),
            servers: self.standings.iter().map(server).collect(),
        })
    }

    /// Whatever follows the record is left over from a longer one.
    pub fn restore(&mut self, mut bytes: &[u8], now: Now) {
        let Some(stored) = Stored::deserialize(&mut bytes).ok().filter(|stored| stored.servers.len() == self.servers())
        else {
            return;
        };
        let steady = |until: Timestamp, longest| match until.since(now.wall) {
            Duration::ZERO => Duration::ZERO,
            left => now.steady + left.min(longest),
        };
        for (standing, server) in self.standings.iter_mut().zip(&stored.servers) {
            standing.avoided_until = steady(server.avoided_until, AVOID_AFTER_LIE);
            standing.suspected_until = steady(server.suspected_until, AVOID_AFTER_LIE);
        }
        self.pace = stored.pace_ms.map(|millis| Duration::from_millis(millis.into()));
        self.favourite = stored.favourite.map(usize::from);
    }
}
