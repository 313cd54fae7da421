//! A server as a queue. It serves requests on open connections before handshakes, and the newest of each first.
//!
//! Costs are in answers, and follow measurements of the real server. Only the work that it does takes its time: a call
//! that the client has dropped costs nothing further.

use std::{collections::VecDeque, time::Duration};

const HANDSHAKE_COST: f64 = 3.0;
/// What the kernel spends on a new connection that the server never reads.
const CONNECT_COST: f64 = 0.03;
/// Of one query, when each visitor asks five.
const QUERY_COST: f64 = 1.0 + (HANDSHAKE_COST + CONNECT_COST) / 5.0;
/// A model server stands for one that is a hundred times quicker, to which this many calls at once are no burst.
const BURST_COST: f64 = 40.0;
/// One more new connection closes the oldest, unread. The real server lets 2,048 wait.
const HANDSHAKES_MAX: usize = 25;

pub struct Server {
    cost_per_second: f64,
    credit: f64,
    /// Calls, by their numbers.
    requests: Vec<usize>,
    handshakes: VecDeque<usize>,
}

pub enum Served {
    Handshake,
    Request,
    Closed,
}

impl Server {
    pub fn new(queries_per_second: f64) -> Self {
        let cost_per_second = queries_per_second * QUERY_COST;
        Self { cost_per_second, credit: BURST_COST, requests: Vec::new(), handshakes: VecDeque::new() }
    }

    pub fn connect(&mut self, call: usize) {
        // A kernel that is swamped drops packets, and does not save them up.
        self.credit = (self.credit - CONNECT_COST).max(-BURST_COST);
        self.handshakes.push_back(call);
    }

    pub fn request(&mut self, call: usize) {
        self.requests.push(call);
    }

    pub fn work(&mut self, time: Duration, is_wanted: impl Fn(usize) -> bool) -> Vec<(usize, Served)> {
        self.credit = BURST_COST.min(self.credit + self.cost_per_second * time.as_secs_f64());
        let mut served = Vec::new();
        while self.credit > 0.0 {
            let (call, how, cost) = match self.requests.pop() {
                Some(call) => (call, Served::Request, 1.0),
                None => match self.handshakes.pop_back() {
                    Some(call) => (call, Served::Handshake, HANDSHAKE_COST),
                    None => break,
                },
            };
            if is_wanted(call) {
                self.credit -= cost;
                served.push((call, how));
            }
        }
        self.handshakes.retain(|&call| is_wanted(call));
        let excess = self.handshakes.len().saturating_sub(HANDSHAKES_MAX);
        served.extend(self.handshakes.drain(..excess).map(|call| (call, Served::Closed)));
        served
    }
}
