//! Takes clients' connections, and resets those that the server has no room for.

use socket2::{Domain, SockRef, Socket, Type};
use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, SocketAddr},
    os::fd::AsFd,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};
use tokio::{
    net::{TcpListener, TcpStream},
    task::coop::consume_budget,
    time::sleep,
};

#[cfg(target_os = "linux")]
use super::policy::STALL_TIME_MAX;
use super::{
    address_prefix::AddressPrefix,
    link_throttle::LinkThrottle,
    newcomers::Newcomers,
    policy::{BACKLOG, BYSTANDER_MEMORY, FLOODER_MEMORY, THROTTLE_STEP},
    syn_filter,
};
use crate::tls::Acceptor;

/// How often it looks whether it may accept again.
const RECHECK: Duration = Duration::from_millis(2);
/// Compiling a filter takes long, and among many flooders a few others stand out by chance at every moment.
const FILTER_LIFE_MIN: Duration = Duration::from_millis(100);
#[cfg(target_os = "linux")]
const UNSENT_BYTES_MAX: u32 = 64 << 10;

pub struct Listener {
    socket: TcpListener,
    acceptor: Acceptor,
    /// Whose connection attempts the kernel drops.
    ignored: Vec<AddressPrefix>,
    filtered_at: Instant,
    /// When each of the recent flooders was last found to be one.
    flooders: BTreeMap<AddressPrefix, Instant>,
    /// When anyone else last connected.
    bystander_seen_at: Option<Instant>,
    /// Who that was. Every burst from one address begins as a bystander, and is no reason to turn itself away.
    bystander: Option<AddressPrefix>,
    throttle: LinkThrottle,
}

impl Listener {
    /// It must be called in a runtime.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        // Every connection inherits these.
        socket.set_tcp_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket.set_tcp_user_timeout(Some(STALL_TIME_MAX))?;
        // The kernel would otherwise take megabytes of a reply that nobody reads, and no limit of ours would count them.
        #[cfg(target_os = "linux")]
        socket.set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        // A connection's first bytes are then acknowledged by the reply to them. Listening would undo this.
        #[cfg(target_os = "linux")]
        socket.set_tcp_quickack(false)?;
        Ok(Self {
            socket: TcpListener::from_std(socket.into())?,
            acceptor: Acceptor::Plain,
            ignored: Vec::new(),
            filtered_at: Instant::now(),
            flooders: BTreeMap::new(),
            bystander_seen_at: None,
            bystander: None,
            throttle: LinkThrottle::new(|| false),
        })
    }

    pub fn with_acceptor(self, acceptor: Acceptor) -> Self {
        Self { acceptor, ..self }
    }

    pub fn with_throttle(self, throttle: LinkThrottle) -> Self {
        Self { throttle, ..self }
    }

    pub fn acceptor(&self) -> Acceptor {
        self.acceptor.clone()
    }

    #[cfg(test)]
    pub fn address(&self) -> SocketAddr {
        self.socket.local_addr().unwrap()
    }

    /// Has the current runtime watch the socket, so that a new connection wakes no other thread. If that fails, the
    /// runtime that watched it so far goes on doing so.
    pub fn move_to_this_runtime(&mut self) {
        if let Ok(socket) = SockRef::from(&self.socket).try_clone().and_then(|copy| TcpListener::from_std(copy.into()))
        {
            self.socket = socket;
        }
    }

    /// Returns the next connection that the server has room for.
    ///
    /// While enough newcomers wait for a turn, a mere burst stays in the kernel's queue. Once the thread `is_saturated`,
    /// further connections are reset, so that their clients turn elsewhere at once and the kernel's queue never overflows.
    pub async fn accept(
        &mut self,
        newcomers: &Newcomers,
        is_saturated: impl Fn() -> bool,
    ) -> (TcpStream, AddressPrefix) {
        let mut due = Instant::now();
        let mut has_room = true;
        loop {
            // Turning a connection away changes nothing that the verdict depends on, and must stay cheap.
            if Instant::now() >= due {
                has_room = self.regulate(newcomers);
                if !has_room && !is_saturated() && !newcomers.are_short_of_places() {
                    sleep(RECHECK).await;
                    continue;
                }
                due = Instant::now() + RECHECK;
            }
            if !has_room {
                self.refuse_next(newcomers).await;
                continue;
            }
            let accepted = tokio::select! {
                biased;
                accepted = self.socket.accept() => accepted,
                () = sleep(RECHECK), if !self.ignored.is_empty() => continue,
                () = sleep(THROTTLE_STEP), if self.throttle.is_active() => continue,
            };
            let Ok((socket, from)) = accepted else {
                // Most likely it is out of files, until some connection closes.
                sleep(RECHECK).await;
                continue;
            };
            if self.admits(from.ip(), newcomers) {
                return (socket, from.ip().into());
            }
            reset_on_close(&socket, newcomers);
        }
    }

    /// Resets the next connection in the kernel's queue, without the cost of registering it with the runtime.
    async fn refuse_next(&mut self, newcomers: &Newcomers) {
        let Ok((socket, from)) = SockRef::from(&self.socket).accept() else { return sleep(RECHECK).await };
        if let Some(from) = from.as_socket() {
            self.note_attempt(from.ip().into(), newcomers);
        }
        reset_on_close(&socket, newcomers);
        drop(socket);
        consume_budget().await;
    }

    fn admits(&mut self, address: IpAddr, newcomers: &Newcomers) -> bool {
        let address_prefix = AddressPrefix::from(address);
        if self.has_bystanders() && self.bystander != Some(address_prefix) && newcomers.turns_away(address_prefix) {
            return false;
        }
        // A connection from this machine does not cross the link.
        if !address.to_canonical().is_loopback() && !self.throttle.admits() {
            return false;
        }
        self.note_attempt(address_prefix, newcomers);
        true
    }

    fn note_attempt(&mut self, address_prefix: AddressPrefix, newcomers: &Newcomers) {
        let is_flooder = self.flooders.get(&address_prefix).is_some_and(|at| at.elapsed() <= FLOODER_MEMORY);
        if !is_flooder && !newcomers.is_frequent(address_prefix) {
            self.bystander_seen_at = Some(Instant::now());
            self.bystander = Some(address_prefix);
        }
    }

    /// Updates whom the kernel ignores, and returns whether there is room for a visitor's connection to wait.
    fn regulate(&mut self, newcomers: &Newcomers) -> bool {
        if let Some(flooders) = newcomers.flooders() {
            self.ignore(flooders);
        }
        self.throttle.step(Instant::now());
        if self.has_bystanders() { !newcomers.are_enough_visitors(&self.ignored) } else { !newcomers.are_enough() }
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
        if flooders != self.ignored
            && !is_too_soon
            && syn_filter::ignore(SockRef::from(&self.socket), &flooders).is_ok()
        {
            (self.ignored, self.filtered_at) = (flooders, now);
        }
    }

    fn has_bystanders(&self) -> bool {
        self.bystander_seen_at.is_some_and(|seen_at| seen_at.elapsed() <= BYSTANDER_MEMORY)
    }
}

/// Refuses a new connection, once it is dropped. A reset is one packet, and leaves the kernel nothing to remember.
pub fn reset_on_close(socket: &impl AsFd, newcomers: &Newcomers) {
    newcomers.refused.fetch_add(1, Relaxed);
    let _ = SockRef::from(socket).set_linger(Some(Duration::ZERO));
}

#[cfg(all(test, target_os = "linux"))]
mod tests;
