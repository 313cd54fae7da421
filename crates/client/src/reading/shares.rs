//! Which server to ask for the next page, so that no liar can make an answer much dearer than it should be.
//!
//! The client cannot know how many bytes the honest answer takes. But it knows each server's *depth*: how many that server
//! has sent towards one way of completing the answer. An honest server's depth never passes the honest bytes. If j servers
//! lie, then one of the j + 1 deepest is honest, so the honest answer is at least as large as the depth of the last of
//! those. For every j, the client therefore keeps
//!
//! ```text
//! all bytes received <= j * (one largest reply + 8 * the depth of the server ranked j + 1)
//! ```
//!
//! While that leaves room for a reply it goes on with the deepest attempt, so that honest servers do no work twice.
//! Otherwise it asks the server ranked j + 1. `docs/guarantees.md` has the bound that follows.

use super::allowance::Timing;
use crate::{
    Accepted, Fault,
    errand::{TURN, Turn},
};
use troth_model::Reply;
use troth_verify::{AnswerBudget, AnswerError, Findings, Verified};

const LARGEST_REPLY: u64 = Reply::BYTES_MAX as u64;
/// A higher figure lets a liar cost more. A lower one asks more often for second opinions on a large honest answer.
const MULTIPLE: u64 = 8;
/// No server is asked with less room than this. Honest pages are about a quarter of it.
const ROOM_MIN: u64 = LARGEST_REPLY / 2;
/// A page that is cut short counts as at least this, so that the rule limits round trips as well as bytes.
const PAGE_BYTES_MIN: u64 = 256 << 10;
/// No honest server cuts a page as small as this, except for a query with hundreds of conditions.
const SCANT_BYTES: usize = 16 << 10;
/// The size of scan up to which a server's budget for a page is not reduced.
const PLAIN_SCAN_SIZE: usize = 32;
/// A server is passed over after this many failures in a row. One late page should not cost it a long attempt.
const STRIKES: u32 = 2;

#[derive(Debug, Default)]
pub(super) struct Shares {
    /// Of all replies, accepted or not.
    bytes: u64,
    /// Of the attempts that were given up.
    failed_bytes: u64,
    servers: Vec<Share>,
    /// How many validators may be faulty.
    faults: usize,
    /// Why an attempt was last given up.
    failure: Option<AnswerError>,
}

#[derive(Clone, Debug, Default)]
struct Share {
    /// What the server has added to the shared state.
    shared_bytes: u64,
    attempt_bytes: u64,
    /// The most that those two have come to.
    depth: u64,
    strikes: u32,
    has_lied: bool,
    is_given_up: bool,
}

impl Shares {
    /// Each server's place in the errand for the next page. It is an error if every attempt has been given up.
    pub fn turns(&mut self, servers: usize, faults: usize) -> Result<Vec<Turn>, AnswerError> {
        self.faults = faults;
        self.servers.resize(servers, Share::default());
        let is_out = |share: &Share| share.has_lied || share.is_given_up;
        if let Some(failure) = self.failure.clone().filter(|_| self.servers.iter().all(is_out)) {
            return Err(failure);
        }

        // A server that is out ranks first, as the faulty one that it is, so that the rule never calls for it.
        let depth = |share: &Share| if is_out(share) { u64::MAX } else { share.depth };
        let mut depths = Vec::new();
        for depth in self.servers.iter().map(depth) {
            // A sort of its own would add kilobytes to the wasm build.
            depths.insert(depths.partition_point(|&deeper| deeper > depth), depth);
        }
        let room = |j: usize| {
            let each = depths[j].saturating_mul(MULTIPLE).saturating_add(LARGEST_REPLY);
            each.saturating_mul(j as u64).saturating_sub(self.bytes)
        };
        let lagging = (1..servers).rev().find(|&j| room(j) < ROOM_MIN).map(|j| depths[j]);
        let lead = |share: &Share| (share.strikes / STRIKES, u64::MAX - share.attempt_bytes);
        let leading = self.servers.iter().filter(|share| !is_out(share)).map(lead).min();

        let turn = |share: &Share| {
            let rank = depths.partition_point(|&deeper| deeper >= depth(share));
            let bytes_max = (rank..servers).map(room).fold(LARGEST_REPLY, u64::min).max(ROOM_MIN) as usize;
            match lagging {
                _ if is_out(share) => Turn::Never,
                Some(lagging) if share.depth > lagging => Turn::LastResort { bytes_max },
                Some(lagging) if share.depth == lagging => Turn::First { bytes_max },
                None if Some(lead(share)) == leading => Turn::First { bytes_max },
                _ => Turn::Next { bytes_max },
            }
        };
        Ok(self.servers.iter().map(turn).collect())
    }

    /// Counts a page, and the failures on the way to it.
    pub fn record(&mut self, reply: &Accepted<Verified<Findings>>, Timing { took, is_stalling }: Timing) {
        self.bytes += reply.wasted_bytes;
        // A server that merely lost to a hedged request within its turn has not failed.
        for failure in reply.warrant.failures.iter().filter(|failure| failure.fault != Fault::Silent || took >= TURN) {
            self.fail(failure.server, &failure.fault);
        }
        let Findings { asked, pieces, .. } = &*reply.value;
        let mut cut = pieces.iter().zip(&asked.scans).filter(|(piece, _)| piece.end.is_some()).peekable();
        let bytes = reply.warrant.wire_bytes.max(if cut.peek().is_some() { PAGE_BYTES_MIN } else { 0 });
        let is_scant = cut.any(|(piece, scan)| {
            let reduction = pieces.len() * scan.size().max(PLAIN_SCAN_SIZE) / PLAIN_SCAN_SIZE;
            piece.cost.bytes < SCANT_BYTES / reduction
        });
        self.count(reply.warrant.server, bytes);
        if is_scant || is_stalling {
            self.strike(reply.warrant.server, STRIKES);
        }
    }

    fn count(&mut self, server: usize, bytes: u64) {
        self.bytes += bytes;
        let share = self.of(server);
        share.attempt_bytes += bytes;
        share.depth = share.depth.max(share.shared_bytes + share.attempt_bytes);
        share.strikes = 0;
    }

    fn fail(&mut self, server: usize, fault: &Fault) {
        self.of(server).has_lied |= fault.is_lie();
        self.strike(server, if *fault == Fault::OverShare { STRIKES } else { 1 });
    }

    fn strike(&mut self, server: usize, strikes: u32) {
        let bytes = self.bytes;
        let share = self.of(server);
        share.strikes += strikes;
        // One that is passed over counts as faulty. It is called for again once the answer has grown severalfold.
        if share.strikes >= STRIKES {
            share.depth = share.depth.max(bytes);
        }
    }

    /// The attempt of `server` has become the shared state, and the others are dropped.
    pub fn share(&mut self, server: usize) {
        let share = self.of(server);
        share.shared_bytes += share.attempt_bytes;
        self.servers.iter_mut().for_each(|share| share.attempt_bytes = 0);
    }

    pub fn give_up(&mut self, server: usize, error: AnswerError) {
        let share = self.of(server);
        share.is_given_up = true;
        self.failed_bytes += std::mem::take(&mut share.attempt_bytes);
        self.failure = Some(error);
    }

    /// A query that is too costly fails with every server, and a whole budget for each would be gigabytes. So once failed
    /// attempts have taken more budgets than there can be faulty validators, the remaining servers split one more.
    pub fn may_go_on(&mut self, server: usize) -> bool {
        let budget = AnswerBudget::default().proof_bytes;
        let most = LARGEST_REPLY.max(budget / self.servers.len() as u64);
        let is_spent = self.failed_bytes / budget > self.faults as u64 && self.servers[server].attempt_bytes > most;
        if let Some(failure) = self.failure.clone().filter(|_| is_spent) {
            self.give_up(server, failure);
        }
        !is_spent
    }

    pub fn check_not_given_up(&self, server: usize) -> Result<(), AnswerError> {
        let is_given_up = self.servers.get(server).is_some_and(|share| share.is_given_up);
        self.failure.clone().filter(|_| is_given_up).map_or(Ok(()), Err)
    }

    /// Saved replies are checked without any errand, and so without a list of servers.
    fn of(&mut self, server: usize) -> &mut Share {
        self.servers.resize(self.servers.len().max(server + 1), Share::default());
        &mut self.servers[server]
    }
}

#[cfg(test)]
mod tests;
