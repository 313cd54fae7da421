//! Keeps two servers from refusing each other's calls for ever.
//!
//! Both ends of a link dial, and the engine refuses a peer's call while it dials that peer itself. If an attempt takes longer
//! than the pause between attempts, both are always dialling. So once a server has been refused by one that comes before it
//! in the committee, it stops dialling that one for long enough to be called several times.
//! It also rests after a call that nobody answered, since a peer whose port drops packets may still be able to call.

#[cfg(test)]
mod tests;

use commonware_runtime::Error;
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use super::port::CONNECT_TIME_MAX;

/// The pause after a call that was met with silence for as long.
const PAUSE_AFTER_SILENCE: Duration = CONNECT_TIME_MAX;
/// The pause, in lengths of the attempt that was refused. Among close servers it is over before the next is due.
const PAUSE_IN_ATTEMPTS: u32 = 8;
const PAUSE_MAX: Duration = Duration::from_secs(30);
/// A peer that has sent more than this has accepted the call.
const HANDSHAKE_BYTES_MAX: usize = 512;

#[derive(Clone, Default)]
pub struct Dials(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// By server.
    ports: Vec<u16>,
    own: usize,
    /// By server.
    paused_until: HashMap<usize, Instant>,
}

/// A call that has not yet been accepted.
pub struct Attempt {
    dials: Dials,
    server: usize,
    gives_way: bool,
    began: Instant,
    received_bytes: usize,
    was_refused: bool,
}

impl Dials {
    pub fn among(&self, ports: Vec<u16>, own: usize) {
        *self.0.lock() = State { ports, own, paused_until: HashMap::new() };
    }

    /// Fails at once during a pause, since the engine refuses the peer's calls for as long as this one lasts.
    pub fn begin(&self, to: SocketAddr, hosts: &[Vec<IpAddr>], now: Instant) -> Result<Option<Attempt>, Error> {
        let state = self.0.lock();
        let is_called =
            |(&port, host): (&u16, &Vec<IpAddr>)| port == to.port() && host.contains(&to.ip().to_canonical());
        let Some(server) = state.ports.iter().zip(hosts).position(is_called) else { return Ok(None) };
        if state.paused_until.get(&server).is_some_and(|&until| now < until) {
            return Err(Error::ConnectionFailed);
        }
        let gives_way = server < state.own;
        Ok(Some(Attempt { dials: self.clone(), server, gives_way, began: now, received_bytes: 0, was_refused: false }))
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
}

/// The engine ends an attempt that has run out of time by dropping it.
impl Drop for Attempt {
    fn drop(&mut self) {
        let took = self.began.elapsed();
        let pause = match self.was_refused {
            true if self.gives_way => (PAUSE_IN_ATTEMPTS * took).min(PAUSE_MAX),
            false if self.received_bytes == 0 && took >= PAUSE_AFTER_SILENCE => PAUSE_AFTER_SILENCE,
            _ => return,
        };
        self.dials.0.lock().paused_until.insert(self.server, self.began + took + pause);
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

/// K30, a known issue. The peer may be unable to call, and it takes calls only during its own short pauses.
#[test]
#[should_panic(expected = "it still waits to be called")]
fn a_distant_server_that_was_refused_calls_again_by_the_peers_next_pause() {
    let (dials, host) = (Dials::default(), IpAddr::from([10, 0, 0, 1]));
    dials.among(vec![7000, 7001], 1);
    let begin = |now| dials.begin((host, 7000).into(), &[vec![host], vec![host]], now);
    let two_round_trips = Duration::from_millis(2400);
    begin(Instant::now() - two_round_trips).unwrap().unwrap().fail();
    assert!(begin(Instant::now() + CONNECT_TIME_MAX + PAUSE_AFTER_SILENCE).is_ok(), "it still waits to be called");
}
