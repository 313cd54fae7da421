//! Which server to ask.
//!
//! A phone stays with one server while it serves well: the connection is open, and that server is never behind the
//! phone. Each phone draws its own, which spreads the load.

use crate::Fault;
use std::time::Duration;

const AVOID_AFTER_FAILURE: Duration = Duration::from_secs(10);
const AVOID_AFTER_LIE: Duration = Duration::from_secs(600);
const PAGE_BYTES_MIN: usize = 16 << 10;

#[derive(Debug)]
pub(crate) struct Choice {
    favourite: Option<usize>,
    /// For each server, by the steady clock. An avoided server is still asked, but last.
    avoided_until: Vec<Duration>,
    random: fastrand::Rng,
}

impl Choice {
    pub fn new(servers: usize, seed: u64) -> Self {
        Self { favourite: None, avoided_until: vec![Duration::ZERO; servers], random: fastrand::Rng::with_seed(seed) }
    }

    pub fn servers(&self) -> usize {
        self.avoided_until.len()
    }

    /// `tries` says how often the errand has asked a server, or `None` if it may not ask that one now.
    /// Every server is asked once before any is asked twice, so the one honest server is always reached.
    pub fn pick(&mut self, now: Duration, tries: impl Fn(usize) -> Option<u32>) -> Option<usize> {
        let ranked = self.avoided_until.iter().enumerate().filter_map(|(server, &avoided_until)| {
            let is_other = self.favourite != Some(server);
            Some((tries(server)?, is_other, avoided_until.max(now), self.random.u32(..), server))
        });
        let (.., server) = ranked.min()?;
        self.favourite.get_or_insert(server);
        Some(server)
    }

    pub fn prefer(&mut self, server: usize) {
        self.favourite = Some(server);
    }

    pub fn failed(&mut self, server: usize, fault: &Fault, now: Duration) {
        self.avoid(server, now + if fault.is_lie() { AVOID_AFTER_LIE } else { AVOID_AFTER_FAILURE });
    }

    /// A server could make an answer last for ever without lying: one row a page, padded or not with seals that nobody
    /// needs. So each page is asked of a server drawn anew, and one that sends very little is avoided.
    pub fn cut_short(&mut self, server: usize, bytes: usize, now: Duration) {
        self.avoid(server, if bytes < PAGE_BYTES_MIN { now + AVOID_AFTER_FAILURE } else { now });
    }

    fn avoid(&mut self, server: usize, until: Duration) {
        self.avoided_until[server] = self.avoided_until[server].max(until);
        self.favourite.take_if(|favourite| *favourite == server);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Who sends 100 pages in a row, if each server's pages take `bytes`.
    fn senders(bytes: impl Fn(usize) -> usize) -> Vec<usize> {
        let mut choice = Choice::new(4, 0);
        let page = |_| {
            let server = choice.pick(Duration::ZERO, |_| Some(0)).unwrap();
            choice.cut_short(server, bytes(server), Duration::ZERO);
            server
        };
        (0..100).map(page).collect()
    }

    #[test]
    fn no_server_can_hold_on_to_a_long_answer() {
        let count = |senders: &[usize], server| senders.iter().filter(|&&sender| sender == server).count();
        let all_large = senders(|_| 1 << 20);
        assert!((0..4).all(|server| count(&all_large, server) < 50));
        assert!(count(&senders(|server| if server == 2 { 1 << 20 } else { 100 }), 2) >= 97);
    }
}
