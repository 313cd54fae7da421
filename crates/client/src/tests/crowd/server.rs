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
    /// One that gets no turn soon is reset before its handshake, as by a server that cannot pause its port. A request
    /// that gets none is refused.
    Refuse,
    /// As behind a proxy: each is accepted, and one too many closes the oldest.
    Close,
}

pub struct Server {
    shedding: Shedding,
    cost_per_second: f64,
    credit: f64,
    /// Calls by their numbers, each with the time at which it is refused.
    requests: Vec<(Duration, usize)>,
    handshakes: VecDeque<(Duration, usize)>,
}

pub enum Served {
    Handshake,
    Request,
    Closed,
    Refused,
}

impl Server {
    const HANDSHAKE_WAIT_MAX: Duration = Duration::from_millis(50);
    const HEDGE_WAIT_MAX: Duration = Duration::from_millis(30);
    const REQUEST_WAIT_MAX: Duration = Duration::from_millis(100);
    const RESET_COST: f64 = 0.02;
    const REFUSAL_COST: f64 = 0.1;
    const CLOSE_ABOVE: usize = 25;
    const ACCEPT_COST: f64 = 0.03;

    /// Its capacity is for visitors who each ask five queries.
    pub fn new(queries_per_second: f64, shedding: Shedding) -> Self {
        let accept_cost = if shedding == Shedding::Close { Self::ACCEPT_COST } else { 0.0 };
        let cost_per_second = queries_per_second * (1.0 + (HANDSHAKE_COST + accept_cost) / 5.0);
        Self { shedding, cost_per_second, credit: BURST_COST, requests: Vec::new(), handshakes: VecDeque::new() }
    }

    pub fn connect(&mut self, call: usize, now: Duration) {
        if self.shedding == Shedding::Close {
            self.charge(Self::ACCEPT_COST);
        }
        self.handshakes.push_back((now + Self::HANDSHAKE_WAIT_MAX, call));
    }

    pub fn request(&mut self, call: usize, is_hedge: bool, now: Duration) {
        self.requests.push((now + if is_hedge { Self::HEDGE_WAIT_MAX } else { Self::REQUEST_WAIT_MAX }, call));
    }

    /// A kernel that is swamped loses packets, and does not save them up.
    fn charge(&mut self, cost: f64) {
        self.credit = (self.credit - cost).max(-BURST_COST);
    }

    pub fn work(&mut self, time: Duration, now: Duration, is_wanted: impl Fn(usize) -> bool) -> Vec<(usize, Served)> {
        self.credit = BURST_COST.min(self.credit + self.cost_per_second * time.as_secs_f64());
        let mut served = Vec::new();
        while self.credit > 0.0 {
            let (call, how, cost) = match self.requests.pop() {
                Some((_, call)) => (call, Served::Request, 1.0),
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
            Shedding::Refuse => {
                let refused = Vec::from_iter(self.requests.extract_if(.., |(until, _)| *until < now));
                let overdue = self.handshakes.partition_point(|(until, _)| *until < now);
                self.charge(refused.len() as f64 * Self::REFUSAL_COST + overdue as f64 * Self::RESET_COST);
                served.extend(refused.into_iter().map(|(_, call)| (call, Served::Refused)));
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
