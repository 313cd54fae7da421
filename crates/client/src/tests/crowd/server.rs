//! A server as a queue. It serves requests on open connections before handshakes, and the newest of each first.
//!
//! Costs are in answers, and follow measurements of the real server. Only the work that it does takes its time: a call
//! that the client has dropped costs nothing further.

use std::{collections::VecDeque, time::Duration};

const HANDSHAKE_COST: f64 = 3.0;
/// What accepting a connection and closing it unread costs. A handshake's cost includes it.
const CLOSE_COST: f64 = 0.2;
/// What the kernel spends on dropping an attempt to connect.
const DROP_COST: f64 = 0.01;
/// Of one query, when each visitor asks five.
const QUERY_COST: f64 = 1.0 + HANDSHAKE_COST / 5.0;
/// A model server stands for one that is a hundred times quicker, to which this many calls at once are no burst.
const BURST_COST: f64 = 40.0;
/// While so many new connections wait, the kernel drops further attempts. The real server lets 1,024 wait.
const HANDSHAKES_MAX: usize = 12;
/// One that has waited this long is closed unread.
const HANDSHAKE_WAIT_MAX: Duration = Duration::from_secs(2);

pub struct Server {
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
    pub fn new(queries_per_second: f64) -> Self {
        let cost_per_second = queries_per_second * QUERY_COST;
        Self { cost_per_second, credit: BURST_COST, requests: Vec::new(), handshakes: VecDeque::new() }
    }

    /// Returns whether the attempt got through.
    pub fn connect(&mut self, call: usize, now: Duration) -> bool {
        let has_room = self.handshakes.len() < HANDSHAKES_MAX;
        if has_room {
            self.handshakes.push_back((now, call));
        } else {
            // A kernel that is swamped loses packets, and does not save them up.
            self.credit = (self.credit - DROP_COST).max(-BURST_COST);
        }
        has_room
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
        while let Some((_, call)) = self.handshakes.pop_front_if(|(came, _)| *came + HANDSHAKE_WAIT_MAX < now) {
            self.credit -= CLOSE_COST;
            served.push((call, Served::Closed));
        }
        served
    }
}
