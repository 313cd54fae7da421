//! Takes clients' connections, and pauses the [`Port`] while the server has no room for them.

use socket2::SockRef;
use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, SocketAddr},
    os::fd::AsFd,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};
use tokio::{net::TcpStream, task::coop::consume_budget, time::sleep};

use super::{
    address_prefix::AddressPrefix,
    link_throttle::LinkThrottle,
    pending_connections::PendingConnections,
    policy::{BYSTANDER_MEMORY, FLOODER_MEMORY, LINK_THROTTLE_STEP, PAUSE_MIN, SEARCH_INTERVAL, SEARCH_TIME},
    port::Port,
    retry_throttle::RetryThrottle,
    start_throttle::StartThrottle,
    syn_filter::{self, Admitted},
};
use crate::transport::tls::Acceptor;

/// How often it looks whether it may accept again.
const RECHECK: Duration = Duration::from_millis(2);
/// Compiling a filter takes long, and among many flooders a few others stand out by chance at every moment.
const FILTER_LIFE_MIN: Duration = Duration::from_millis(100);

pub struct Listener {
    port: Port,
    phase: Phase,
    acceptor: Acceptor,
    /// Whose connection attempts the kernel drops.
    ignored: Vec<AddressPrefix>,
    filtered_at: Instant,
    /// Whether the kernel has yet to take the shares that the throttles admit.
    is_filter_stale: bool,
    /// When each of the recent flooders was last found to be one.
    flooders: BTreeMap<AddressPrefix, Instant>,
    /// When anyone else last connected.
    bystander_seen_at: Option<Instant>,
    /// Who that was. Every burst from one address begins as a bystander, and is no reason to turn itself away.
    bystander: Option<AddressPrefix>,
    /// When it last began to act as if there were a bystander. A paused port would never hear of one.
    searched_at: Option<Instant>,
    throttle: StartThrottle,
    link_throttle: LinkThrottle,
    retry_throttle: RetryThrottle,
    on_pause: Box<dyn Fn() + Send + Sync>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    Listening,
    /// It takes what the kernel has accepted already, since resetting that would cost much and gain nothing.
    Draining {
        room: usize,
    },
    Paused {
        since: Instant,
    },
}

impl Listener {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Ok(Self {
            port: Port::bind(address)?,
            phase: Phase::Listening,
            acceptor: Acceptor::Plain,
            ignored: Vec::new(),
            filtered_at: Instant::now(),
            is_filter_stale: false,
            flooders: BTreeMap::new(),
            bystander_seen_at: None,
            bystander: None,
            searched_at: None,
            throttle: StartThrottle::new(|| false),
            link_throttle: LinkThrottle::new(|| false),
            retry_throttle: RetryThrottle::new(),
            on_pause: Box::new(|| ()),
        })
    }

    pub fn with_acceptor(self, acceptor: Acceptor) -> Self {
        Self { acceptor, ..self }
    }

    pub fn with_throttle(self, throttle: StartThrottle) -> Self {
        Self { throttle, ..self }
    }

    pub fn with_link_throttle(self, link_throttle: LinkThrottle) -> Self {
        Self { link_throttle, ..self }
    }

    pub fn on_pause(self, on_pause: impl Fn() + Send + Sync + 'static) -> Self {
        Self { on_pause: Box::new(on_pause), ..self }
    }

    pub fn acceptor(&self) -> Acceptor {
        self.acceptor.clone()
    }

    #[cfg(test)]
    pub fn address(&self) -> SocketAddr {
        self.port.socket().local_addr().unwrap().as_socket().unwrap()
    }

    /// Has the current runtime watch the socket, so that a new connection wakes no other thread.
    pub fn move_to_this_runtime(&mut self) {
        self.port.forget_runtime();
    }

    /// Whether a connection waits to be accepted.
    pub fn has_backlog(&self) -> bool {
        self.port.has_backlog()
    }

    /// Returns the next connection that the server has room for.
    ///
    /// While enough pending connections wait for a turn, a mere burst stays in the kernel's queue. Once the thread `is_saturated`,
    /// the port pauses, so that further clients turn elsewhere at once and the kernel's queue never overflows.
    pub async fn accept(
        &mut self,
        pending_connections: &PendingConnections,
        is_saturated: impl Fn() -> bool,
    ) -> (TcpStream, AddressPrefix) {
        loop {
            let accepted = match self.phase {
                Phase::Listening => self.listen(pending_connections, is_saturated()).await,
                Phase::Draining { room } => self.drain(room),
                Phase::Paused { since } => {
                    self.refuse(since, pending_connections).await;
                    None
                }
            };
            let Some((socket, from)) = accepted else { continue };
            if self.admits(from.ip(), pending_connections) {
                return (socket, from.ip().into());
            }
            reset_on_close(&socket, pending_connections);
        }
    }

    async fn listen(
        &mut self,
        pending_connections: &PendingConnections,
        is_saturated: bool,
    ) -> Option<(TcpStream, SocketAddr)> {
        if self.regulate(pending_connections) > 0 {
            let accepted = tokio::select! {
                biased;
                accepted = self.port.accept() => accepted,
                () = sleep(RECHECK), if !self.ignored.is_empty() => return None,
                () = sleep(LINK_THROTTLE_STEP), if self.is_throttled() => return None,
            };
            if accepted.is_err() {
                // Most likely it is out of files, until some connection closes.
                sleep(RECHECK).await;
            }
            return accepted.ok();
        }
        if !is_saturated && !pending_connections.are_short_of_places() {
            sleep(RECHECK).await;
        } else if !self.has_bystanders() && self.searched_at.is_none_or(|at| at.elapsed() >= SEARCH_INTERVAL) {
            self.searched_at = Some(Instant::now());
        } else {
            self.phase = Phase::Draining { room: pending_connections.room_in_memory() };
        }
        None
    }

    fn drain(&mut self, room: usize) -> Option<(TcpStream, SocketAddr)> {
        if room > 0
            && let Ok(accepted) = self.port.try_accept()
        {
            self.phase = Phase::Draining { room: room - 1 };
            return Some(accepted);
        }
        self.port.pause();
        (self.on_pause)();
        self.phase = Phase::Paused { since: Instant::now() };
        None
    }

    /// Waits for a moment, and ends the pause once half of the places are free.
    async fn refuse(&mut self, since: Instant, pending_connections: &PendingConnections) {
        // Some systems cannot pause a port.
        while let Ok((socket, _)) = self.port.try_accept() {
            reset_on_close(&socket, pending_connections);
            consume_budget().await;
        }
        sleep(RECHECK).await;
        let has_room = 2 * self.regulate(pending_connections) > pending_connections.places();
        if has_room && since.elapsed() >= PAUSE_MIN && self.port.resume().is_ok() {
            self.phase = Phase::Listening;
            pending_connections.paused_us.fetch_add(since.elapsed().as_micros() as u64, Relaxed);
        }
    }

    fn admits(&mut self, address: IpAddr, pending_connections: &PendingConnections) -> bool {
        let address_prefix = AddressPrefix::from(address);
        if self.has_bystanders()
            && self.bystander != Some(address_prefix)
            && pending_connections.turns_away(address_prefix)
        {
            return false;
        }
        // An operator on this machine must still get its status.
        if !address.to_canonical().is_loopback() {
            self.link_throttle.note_connection();
            if !self.throttle.admits() {
                return false;
            }
        }
        self.note_attempt(address_prefix, pending_connections);
        true
    }

    fn note_attempt(&mut self, address_prefix: AddressPrefix, pending_connections: &PendingConnections) {
        let is_flooder = self.flooders.get(&address_prefix).is_some_and(|at| at.elapsed() <= FLOODER_MEMORY);
        if !is_flooder && !pending_connections.is_frequent(address_prefix) {
            self.bystander_seen_at = Some(Instant::now());
            self.bystander = Some(address_prefix);
        }
    }

    /// Updates whom the kernel ignores, and returns how many more visitors' connections may wait.
    fn regulate(&mut self, pending_connections: &PendingConnections) -> usize {
        if let Some(flooders) = pending_connections.flooders() {
            self.ignore(flooders);
        }
        self.throttle.step(Instant::now());
        self.is_filter_stale |= self.link_throttle.step(Instant::now());
        let waiting = if self.has_bystanders() {
            pending_connections.visitors(&self.ignored)
        } else {
            pending_connections.total()
        };
        // A mere search for bystanders makes no room. The crowd may all be behind one address.
        let ahead_of_retries = if self.has_seen_bystander() { waiting } else { pending_connections.total() };
        let has_room = ahead_of_retries == 0 && self.phase == Phase::Listening;
        self.is_filter_stale |= self.retry_throttle.step(has_room, Instant::now());
        if self.is_filter_stale {
            self.is_filter_stale =
                self.filter(&self.ignored).is_err_and(|error| error.kind() == io::ErrorKind::OutOfMemory);
        }
        pending_connections.places().saturating_sub(waiting)
    }

    /// Whenever a flooder is heard again, a round trip's worth of its attempts comes in at once. That is wasteful, so
    /// flooders are ignored only while somebody else wants to connect. A few busy proxies are held back as a crowd is.
    fn ignore(&mut self, mut flooders: Vec<AddressPrefix>) {
        let now = Instant::now();
        self.flooders.retain(|_, found_at| now - *found_at <= FLOODER_MEMORY);
        self.flooders.extend(flooders.iter().map(|&flooder| (flooder, now)));
        if !self.has_bystanders() {
            flooders.clear();
        }
        let is_too_soon = now - self.filtered_at < FILTER_LIFE_MIN && !flooders.is_empty() && !self.ignored.is_empty();
        if flooders != self.ignored && !is_too_soon && self.filter(&flooders).is_ok() {
            (self.ignored, self.filtered_at) = (flooders, now);
        }
    }

    fn filter(&self, flooders: &[AddressPrefix]) -> io::Result<()> {
        // A flood fills the queue too, and must not keep out a client that has come to this server last.
        let retries = if flooders.is_empty() { self.retry_throttle.admitted() } else { 1.0 };
        let admitted = Admitted { all: self.link_throttle.admitted(), retries };
        syn_filter::ignore(self.port.socket().into(), flooders, admitted)
    }

    fn is_throttled(&self) -> bool {
        self.throttle.is_active() || self.link_throttle.is_active() || self.retry_throttle.is_active()
    }

    fn has_bystanders(&self) -> bool {
        self.has_seen_bystander() || self.searched_at.is_some_and(|at| at.elapsed() <= SEARCH_TIME)
    }

    fn has_seen_bystander(&self) -> bool {
        self.bystander_seen_at.is_some_and(|seen_at| seen_at.elapsed() <= BYSTANDER_MEMORY)
    }
}

/// Refuses a new connection, once it is dropped. A reset is one packet, and leaves the kernel nothing to remember.
pub fn reset_on_close(socket: &impl AsFd, pending_connections: &PendingConnections) {
    pending_connections.refused.fetch_add(1, Relaxed);
    let _ = SockRef::from(socket).set_linger(Some(Duration::ZERO));
}

#[cfg(all(test, target_os = "linux"))]
mod tests;
