//! Keeps two servers from refusing each other's calls for ever.
//!
//! Both ends of a link dial, and the engine refuses a peer's call while it dials that peer itself. If an attempt takes longer
//! than the pause between attempts, both are always dialling. So once a server has been refused by one that comes before it
//! in the committee, it stops dialling that one for long enough to be called several times.

use commonware_runtime::Error;
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

/// The pause, in lengths of the attempt that was refused. Among close servers it is over before the next is due.
const PAUSE_IN_ATTEMPTS: u32 = 8;
const PAUSE_MAX: Duration = Duration::from_secs(30);
/// A peer that has sent more than this has accepted the call.
const HANDSHAKE_BYTES_MAX: usize = 512;

#[derive(Clone, Default)]
pub struct Dials(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Of the servers before this one.
    ports: Vec<u16>,
    /// By server.
    paused_until: HashMap<usize, Instant>,
}

/// A call to a server that comes before this one, which may yet be refused.
pub struct Attempt {
    dials: Dials,
    server: usize,
    began: Instant,
    received_bytes: usize,
}

impl Dials {
    pub fn give_way_to(&self, ports: Vec<u16>) {
        self.0.lock().ports = ports;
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
        Ok(Some(Attempt { dials: self.clone(), server, began: now, received_bytes: 0 }))
    }
}

impl Attempt {
    /// `None` once the call has been accepted.
    pub fn receive(mut self, bytes: usize) -> Option<Self> {
        self.received_bytes += bytes;
        (self.received_bytes <= HANDSHAKE_BYTES_MAX).then_some(self)
    }

    pub fn fail(self, now: Instant) {
        let pause = (PAUSE_IN_ATTEMPTS * (now - self.began)).min(PAUSE_MAX);
        self.dials.0.lock().paused_until.insert(self.server, now + pause);
    }
}
