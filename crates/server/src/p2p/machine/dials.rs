//! Keeps two servers from refusing each other's calls for ever.
//!
//! Both ends of a link dial, and the engine refuses a peer's call while it dials that peer itself. If an attempt takes longer
//! than the pause between attempts, both are always dialling. So once a server has been refused by one that comes before it
//! in the committee, it stops dialling that one for long enough to be called.
//! It also rests after a call that nobody answered, since a peer whose port drops packets may still be able to call.
//!
//! The engine must be told of each pause, because even a dial that fails at once makes it refuse calls for half a second.

#[cfg(test)]
mod tests;

use commonware_p2p::{Address, AddressableTrackedPeers};
use commonware_runtime::Error;
use commonware_utils::ordered::Map;
use futures::future::select_ok;
use parking_lot::Mutex;
use std::{
    collections::{BTreeSet, HashMap},
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    net::TcpStream,
    sync::Notify,
    time::{sleep, timeout, timeout_at},
};

use super::port::{CONNECT_TIME_MAX, PeerAddresses};
use troth_node::PeerKey;

/// The pause after a call that was met with silence for as long.
const PAUSE_AFTER_SILENCE: Duration = CONNECT_TIME_MAX;
/// The pause after a refusal, in lengths of that attempt. The peer must learn that its own call failed, and make another.
const PAUSE_IN_ATTEMPTS: u32 = 2;
/// Added to that pause, since the peer's engine waits up to this long between attempts.
const REDIAL_TIME_MAX: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_secs(30);
/// A peer that has sent more than this has accepted the call.
const HANDSHAKE_BYTES_MAX: usize = 512;

#[derive(Clone, Default)]
pub struct Dials(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// By server.
    ports: Vec<u16>,
    /// Those whose keys come before this server's.
    earlier: BTreeSet<usize>,
    /// By server.
    paused_until: HashMap<usize, Instant>,
    changed: Arc<Notify>,
}

/// A call that has not yet been accepted.
pub struct Attempt {
    dials: Dials,
    server: usize,
    port: u16,
    gives_way: bool,
    began: Instant,
    received_bytes: usize,
    was_refused: bool,
}

impl Dials {
    /// Adds the next server, or gives one a new address. `is_earlier` says whether its key comes before this server's.
    pub fn set(&self, server: usize, port: u16, is_earlier: bool) {
        let mut state = self.0.lock();
        let count = state.ports.len().max(server + 1);
        state.ports.resize(count, 0);
        state.ports[server] = port;
        state.earlier.extend(is_earlier.then_some(server));
        state.paused_until.remove(&server);
    }

    #[cfg(test)]
    pub fn among(&self, ports: Vec<u16>, own: usize) {
        *self.0.lock() = State::default();
        ports.into_iter().enumerate().for_each(|(server, port)| self.set(server, port, server < own));
    }

    pub fn paused(&self) -> BTreeSet<usize> {
        let now = Instant::now();
        self.0.lock().paused_until.iter().filter(|&(_, &until)| now < until).map(|(&server, _)| server).collect()
    }

    /// Reports which servers must not be dialled, whenever that changes. It never returns.
    pub async fn watch(self, mut report: impl FnMut(&BTreeSet<usize>)) {
        let (changed, mut reported) = (self.0.lock().changed.clone(), BTreeSet::new());
        loop {
            let now = Instant::now();
            let (paused, first_end) = {
                let pauses = &mut self.0.lock().paused_until;
                pauses.retain(|_, until| now < *until);
                (BTreeSet::from_iter(pauses.keys().copied()), pauses.values().copied().min())
            };
            if paused != reported {
                report(&paused);
                reported = paused;
            }
            let _ = timeout_at(first_end.unwrap_or(now + PAUSE_MAX).into(), changed.notified()).await;
        }
    }

    fn pause(&self, server: usize, until: Instant) {
        let mut state = self.0.lock();
        state.paused_until.insert(server, until);
        state.changed.notify_one();
    }

    /// Fails at once during a pause that the engine has not yet heard of.
    pub fn begin(&self, to: SocketAddr, hosts: &[Vec<IpAddr>], now: Instant) -> Result<Option<Attempt>, Error> {
        let state = self.0.lock();
        let is_called =
            |(&port, host): (&u16, &Vec<IpAddr>)| port == to.port() && host.contains(&to.ip().to_canonical());
        let Some(server) = state.ports.iter().zip(hosts).position(is_called) else { return Ok(None) };
        if state.paused_until.get(&server).is_some_and(|&until| now < until) {
            return Err(Error::ConnectionFailed);
        }
        let gives_way = state.earlier.contains(&server);
        let (dials, port) = (self.clone(), to.port());
        Ok(Some(Attempt { dials, server, port, gives_way, began: now, received_bytes: 0, was_refused: false }))
    }
}

/// The engine dials only its primary peers. It accepts calls from its secondary ones too, and keeps their links.
pub fn peer_sets(servers: &[(PeerKey, Address)], paused: &BTreeSet<usize>) -> AddressableTrackedPeers<PeerKey> {
    let set = |is_paused| {
        let chosen = servers.iter().enumerate().filter(|(server, _)| paused.contains(server) == is_paused);
        Map::from_iter_dedup(chosen.map(|(_, peer)| peer.clone()))
    };
    AddressableTrackedPeers::new(set(false), set(true))
}

/// Returns once a connection to any address of the server succeeds.
async fn probe(addresses: &PeerAddresses, server: usize, port: u16) {
    loop {
        let interval = sleep(PROBE_INTERVAL);
        let calls = Vec::from_iter(addresses.of(server).into_iter().map(|ip| Box::pin(TcpStream::connect((ip, port)))));
        if !calls.is_empty() && matches!(timeout(CONNECT_TIME_MAX, select_ok(calls)).await, Ok(Ok(_))) {
            return;
        }
        interval.await;
    }
}

impl Attempt {
    /// `None` once the call has been accepted.
    pub fn receive(mut self, bytes: usize) -> Option<Self> {
        self.received_bytes += bytes;
        (self.received_bytes <= HANDSHAKE_BYTES_MAX).then_some(self)
    }

    pub fn fail(mut self) {
        self.was_refused = true;
    }

    /// The connection was refused or timed out. Further attempts would keep the peer's own calls out, so the pause
    /// lasts until its port answers. Connections that the engine knows nothing of find that out.
    pub fn wait_for_port(self, addresses: PeerAddresses) {
        let (dials, server, port) = (self.dials.clone(), self.server, self.port);
        drop(self);
        let until = Instant::now() + PAUSE_MAX;
        dials.pause(server, until);
        tokio::spawn(timeout_at(until.into(), async move {
            probe(&addresses, server, port).await;
            dials.pause(server, Instant::now());
        }));
    }
}

/// The engine ends an attempt that has run out of time by dropping it.
impl Drop for Attempt {
    fn drop(&mut self) {
        let took = self.began.elapsed();
        let pause = match self.was_refused {
            true if self.gives_way => (PAUSE_IN_ATTEMPTS * took + REDIAL_TIME_MAX).min(PAUSE_MAX),
            false if self.received_bytes == 0 && took >= PAUSE_AFTER_SILENCE => PAUSE_AFTER_SILENCE,
            _ => return,
        };
        self.dials.pause(self.server, self.began + took + pause);
    }
}

#[test]
fn a_call_that_ran_out_of_time_is_followed_by_a_pause() {
    let (dials, host) = (Dials::default(), IpAddr::from([10, 0, 0, 1]));
    dials.among(vec![7000, 7001], 0);
    let begin = |now| dials.begin((host, 7001).into(), &[vec![host], vec![host]], now);
    drop(begin(Instant::now() - CONNECT_TIME_MAX).unwrap().unwrap().receive(1));
    assert!(dials.0.lock().paused_until.is_empty(), "that one was answered");
    let now = Instant::now();
    drop(begin(now - CONNECT_TIME_MAX));
    assert!(begin(now).is_err());
    assert!(begin(Instant::now() + PAUSE_AFTER_SILENCE).is_ok());
}

/// The peer may be unable to call, and may take calls only during its own short pauses.
#[test]
fn a_distant_server_that_was_refused_calls_again_by_the_peers_next_pause() {
    let (dials, host) = (Dials::default(), IpAddr::from([10, 0, 0, 1]));
    dials.among(vec![7000, 7001], 1);
    let begin = |now| dials.begin((host, 7000).into(), &[vec![host], vec![host]], now);
    let two_round_trips = Duration::from_millis(2400);
    begin(Instant::now() - two_round_trips).unwrap().unwrap().fail();
    assert!(begin(Instant::now() + CONNECT_TIME_MAX + PAUSE_AFTER_SILENCE).is_ok(), "it still waits to be called");
}

/// A known issue. A relay accepts the connection and then says nothing, so only the peer's own calls can make the link.
#[test]
#[should_panic(expected = "the pause can fall between two calls")]
fn the_pause_after_a_silent_relay_spans_a_distant_peers_next_call() {
    let (dials, host) = (Dials::default(), IpAddr::from([10, 0, 0, 1]));
    dials.among(vec![7000, 7001], 0);
    let begin = |now| dials.begin((host, 7001).into(), &[vec![host], vec![host]], now);
    drop(begin(Instant::now() - super::port::HANDSHAKE_TIME_MAX));
    let refused_call = Duration::from_millis(2400);
    let between_calls = refused_call + PAUSE_IN_ATTEMPTS * refused_call + REDIAL_TIME_MAX;
    assert!(begin(Instant::now() + between_calls).is_err(), "the pause can fall between two calls");
}
