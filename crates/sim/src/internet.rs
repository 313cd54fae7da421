//! Where machines are, who can reach whom there, and the HTTP requests that are under way between them.

use bytes::Bytes;
use http::{Request, Response};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::sync::oneshot::{self, error::TryRecvError};
use troth_client::Fault;

pub type Reply = Result<Response<Bytes>, Fault>;
/// It takes a reply, with the time at which that is sent.
pub type Responder = oneshot::Sender<(Duration, Reply)>;

/// At first each machine has that of its own number.
#[derive(Clone, Copy, PartialEq)]
pub struct Address(pub usize);

pub struct Internet(Mutex<State>);

#[derive(Default)]
struct State {
    /// By machine.
    addresses: Vec<Address>,
    addresses_used: usize,
    /// Of each direction that is not cut.
    latencies: BTreeMap<(usize, usize), Duration>,
    /// For each machine, whether a process there takes requests.
    has_process: Vec<bool>,
    /// The machines whose requests to their own addresses are lost, as behind a router without hairpin NAT.
    without_hairpin: BTreeSet<usize>,
    /// For each validator whose process chooses its peers: the machines that it accepts, and where it dials each.
    peers: BTreeMap<usize, BTreeMap<usize, Option<String>>>,
    exchanges: Vec<Exchange>,
}

struct Exchange {
    from: usize,
    /// The caller stands in for an address that nobody has.
    to: usize,
    stage: Stage,
    /// When the request or the reply was sent.
    sent_at: Duration,
    caller: oneshot::Sender<Reply>,
}

enum Stage {
    Request(Request<Bytes>),
    Served(oneshot::Receiver<(Duration, Reply)>),
    Reply(Reply),
}

impl Address {
    pub fn url(self) -> String {
        format!("http://{}", self.host())
    }

    pub fn peer(self) -> String {
        format!("{}:1", self.host())
    }

    fn host(self) -> String {
        format!("server-{}", self.0)
    }
}

impl Internet {
    pub fn new(machines: usize) -> Self {
        let (addresses, has_process) = ((0..machines).map(Address).collect(), vec![false; machines]);
        Self(State { addresses, addresses_used: machines, has_process, ..State::default() }.into())
    }

    pub fn address_of(&self, machine: usize) -> Address {
        self.0.lock().addresses[machine]
    }

    pub fn relocate(&self, machine: usize) {
        let state = &mut *self.0.lock();
        state.addresses[machine] = Address(state.addresses_used);
        state.addresses_used += 1;
    }

    pub fn move_back(&self, machine: usize) {
        self.0.lock().addresses[machine] = Address(machine);
    }

    pub fn disable_hairpin(&self, machine: usize) {
        self.0.lock().without_hairpin.insert(machine);
    }

    pub fn swap_addresses(&self, one: usize, other: usize) {
        self.0.lock().addresses.swap(one, other);
    }

    pub fn set_latency(&self, from: usize, to: usize, latency: Option<Duration>) {
        let latencies = &mut self.0.lock().latencies;
        latencies.remove(&(from, to));
        latencies.extend(latency.map(|latency| ((from, to), latency)));
    }

    pub fn set_has_process(&self, machine: usize, has_process: bool) {
        self.0.lock().has_process[machine] = has_process;
    }

    pub fn set_peers(&self, machine: usize, peers: Option<BTreeMap<usize, Option<String>>>) {
        let all = &mut self.0.lock().peers;
        all.remove(&machine);
        all.extend(peers.map(|peers| (machine, peers)));
    }

    /// Whether any process chooses its validator's peers.
    pub fn is_selective(&self) -> bool {
        !self.0.lock().peers.is_empty()
    }

    /// Each must accept the other, and one must dial where the other is. A node without a process accepts and finds everybody.
    pub fn are_connected(&self, one: usize, other: usize) -> bool {
        let State { peers, addresses, .. } = &*self.0.lock();
        let finds = |from: usize, to: usize| match peers.get(&from) {
            Some(accepted) => accepted.get(&to).map(|dialled| *dialled == Some(addresses[to].peer())),
            None => Some(true),
        };
        finds(one, other).zip(finds(other, one)).is_some_and(|(there, back)| there || back)
    }

    /// A message waits for as long as its link is cut, as it would with TCP. Of the addresses that nobody has any more, those with
    /// odd numbers are silent, and the others refuse.
    pub fn send(&self, from: usize, request: Request<Bytes>, now: Duration) -> Option<oneshot::Receiver<Reply>> {
        let (state, (caller, reply)) = (&mut *self.0.lock(), oneshot::channel());
        let address =
            (0..state.addresses_used).map(Address).find(|address| request.uri().host() == Some(&address.host()));
        let (to, stage) = match state.addresses.iter().position(|&taken| Some(taken) == address) {
            Some(to) if to == from && state.without_hairpin.contains(&from) => return None,
            Some(to) => (to, Stage::Request(request)),
            None if address.is_some_and(|address| address.0 % 2 == 1) => return None,
            None => (from, Stage::Reply(refusal())),
        };
        state.exchanges.push(Exchange { from, to, stage, sent_at: now, caller });
        Some(reply)
    }

    /// Hands over the replies that have reached `machine`, and returns the requests that have.
    pub fn receive(&self, machine: usize, now: Duration) -> Vec<(Request<Bytes>, Responder)> {
        let (State { exchanges, latencies, has_process, .. }, mut requests) = (&mut *self.0.lock(), Vec::new());
        let has_crossed = |link @ (from, to): (usize, usize), sent_at: Duration| {
            from == to || latencies.get(&link).is_some_and(|&latency| sent_at + latency <= now)
        };
        for Exchange { from, to, stage, sent_at, caller } in std::mem::take(exchanges) {
            let (sent_at, stage) = match stage {
                _ if caller.is_closed() => continue,
                Stage::Request(request) if to == machine && has_crossed((from, to), sent_at) => {
                    let (responder, reply) = oneshot::channel();
                    requests.push((request, responder));
                    (now, Stage::Served(reply))
                }
                Stage::Request(_) if !has_process[to] && has_crossed((from, to), sent_at) => {
                    (now, Stage::Reply(refusal()))
                }
                Stage::Served(mut reply) => match reply.try_recv() {
                    Ok((sent_at, reply)) => (sent_at, Stage::Reply(reply)),
                    Err(TryRecvError::Closed) => (now, Stage::Reply(Err(Fault::Dropped))),
                    Err(TryRecvError::Empty) => (sent_at, Stage::Served(reply)),
                },
                stage => (sent_at, stage),
            };
            match stage {
                Stage::Reply(reply) if from == machine && has_crossed((to, from), sent_at) => drop(caller.send(reply)),
                stage => exchanges.push(Exchange { from, to, stage, sent_at, caller }),
            }
        }
        requests
    }
}

/// From a port on which nothing listens.
pub fn refusal() -> Reply {
    Err(Fault::NotConnected("Connection refused".into()))
}
