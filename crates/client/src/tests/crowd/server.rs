//! A server as a queue. It serves requests on open connections before handshakes, and the newest of each first.
//!
//! Costs are in answers. That of a handshake was measured, and those of connections that are never read are guesses.
//! A call that the client has dropped costs nothing further.

use std::{collections::VecDeque, time::Duration};

const HANDSHAKE_COST: f64 = 3.0;
/// A model server stands for one that is a hundred times quicker, to which this many calls at once are no burst.
const BURST_COST: f64 = 40.0;

/// What becomes of the new connections for which there is no time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shedding {
    /// As in the real server: while too many wait, the kernel ignores further attempts. Those that wait too long are closed.
    Ignore,
    /// As behind a proxy: each is accepted, and one too many closes the oldest.
    Close,
}

pub struct Server {
    shedding: Shedding,
    cost_per_second: f64,
    credit: f64,
    /// Calls, by their numbers.
    requests: Vec<usize>,
    handshakes: VecDeque<(Duration, usize)>,
}

pub enum Served {
    Handshake,
    Request,
    Closed,
}

impl Server {
    const IGNORE_ABOVE: usize = 12;
    const IGNORE_COST: f64 = 0.01;
    const WAIT_MAX: Duration = Duration::from_secs(2);
    const WAITED_COST: f64 = 0.2;
    const CLOSE_ABOVE: usize = 25;
    const ACCEPT_COST: f64 = 0.03;

    /// Its capacity is for visitors who each ask five queries.
    pub fn new(queries_per_second: f64, shedding: Shedding) -> Self {
        let accept_cost = if shedding == Shedding::Close { Self::ACCEPT_COST } else { 0.0 };
        let cost_per_second = queries_per_second * (1.0 + (HANDSHAKE_COST + accept_cost) / 5.0);
        Self { shedding, cost_per_second, credit: BURST_COST, requests: Vec::new(), handshakes: VecDeque::new() }
    }

    /// Returns whether the attempt got through.
    pub fn connect(&mut self, call: usize, now: Duration) -> bool {
        let (is_accepted, cost) = match self.shedding {
            Shedding::Close => (true, Self::ACCEPT_COST),
            Shedding::Ignore if self.handshakes.len() < Self::IGNORE_ABOVE => (true, 0.0),
            Shedding::Ignore => (false, Self::IGNORE_COST),
        };
        // A kernel that is swamped loses packets, and does not save them up.
        self.credit = (self.credit - cost).max(-BURST_COST);
        self.handshakes.extend(is_accepted.then_some((now, call)));
        is_accepted
    }

    pub fn request(&mut self, call: usize) {
        self.requests.push(call);
    }

    pub fn work(&mut self, time: Duration, now: Duration, is_wanted: impl Fn(usize) -> bool) -> Vec<(usize, Served)> {
        self.credit = BURST_COST.min(self.credit + self.cost_per_second * time.as_secs_f64());
        let mut served = Vec::new();
        while self.credit > 0.0 {
            let (call, how, cost) = match self.requests.pop() {
                Some(call) => (call, Served::Request, 1.0),
                None => match self.handshakes.pop_back() {
                    Some((_, call)) => (call, Served::Handshake, HANDSHAKE_COST),
                    None => break,
                },
            };
            if is_wanted(call) {
                self.credit -= cost;
                served.push((call, how));
            }
        }
        let closed = match self.shedding {
            Shedding::Ignore => {
                let overdue = self.handshakes.partition_point(|(came, _)| *came + Self::WAIT_MAX < now);
                self.credit -= overdue as f64 * Self::WAITED_COST;
                overdue
            }
            Shedding::Close => {
                self.handshakes.retain(|&(_, call)| is_wanted(call));
                self.handshakes.len().saturating_sub(Self::CLOSE_ABOVE)
            }
        };
        served.extend(self.handshakes.drain(..closed).map(|(_, call)| (call, Served::Closed)));
        served
    }
}
