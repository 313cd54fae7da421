//! Takes clients' connections, at about the pace that the server can serve them.

use socket2::{Domain, SockRef, Socket, Type};
use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, TcpStream},
    time::{Duration, Instant},
};
use tokio::{net::TcpListener, time::sleep};

#[cfg(target_os = "linux")]
use super::policy::STALL_TIME_MAX;
use super::{
    address_prefix::AddressPrefix,
    newcomers::Newcomers,
    policy::{BACKLOG, FLOODER_MEMORY, NEWCOMER_WAIT_MAX, SHORT_BACKLOG, THROTTLE_STEP},
    syn_filter,
    syn_throttle::SynThrottle,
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
    /// When it last stopped accepting, if its backlog is still short from that.
    held_back_at: Option<Instant>,
    /// Whose connection attempts the kernel drops.
    ignored: Vec<AddressPrefix>,
    filtered_at: Instant,
    /// When each of the recent flooders was last found to be one.
    flooders: BTreeMap<AddressPrefix, Instant>,
    /// When it last accepted anyone else.
    bystander_seen_at: Option<Instant>,
    /// Who that was. Every burst from one address begins as a bystander, and is no reason to turn itself away.
    bystander: Option<AddressPrefix>,
    throttle: SynThrottle,
}

impl Listener {
    /// The runtime in which this is called does the accepting, and should do little else.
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
            held_back_at: None,
            ignored: Vec::new(),
            filtered_at: Instant::now(),
            flooders: BTreeMap::new(),
            bystander_seen_at: None,
            bystander: None,
            throttle: SynThrottle::new(|| false),
        })
    }

    pub fn with_acceptor(self, acceptor: Acceptor) -> Self {
        Self { acceptor, ..self }
    }

    pub fn with_throttle(self, throttle: SynThrottle) -> Self {
        Self { throttle, ..self }
    }

    /// Returns what turns each accepted socket into a stream of HTTP.
    pub fn acceptor(&self) -> Acceptor {
        self.acceptor.clone()
    }

    #[cfg(test)]
    pub fn address(&self) -> SocketAddr {
        self.socket.local_addr().unwrap()
    }

    /// Returns a connection that belongs to no runtime yet, once the server wants another.
    pub async fn accept(&mut self, newcomers: &Newcomers) -> (TcpStream, AddressPrefix) {
        let mut due = Instant::now();
        loop {
            // Turning a connection away changes nothing that the verdict depends on, and must stay cheap.
            if Instant::now() >= due {
                if !self.regulate(newcomers) {
                    sleep(RECHECK).await;
                    continue;
                }
                due = Instant::now() + RECHECK;
            }
            let accepted = tokio::select! {
                biased;
                accepted = self.socket.accept() => accepted,
                () = sleep(RECHECK), if !self.ignored.is_empty() || self.held_back_at.is_some() => continue,
                () = sleep(THROTTLE_STEP), if self.throttle.is_active() => continue,
            };
            match accepted.and_then(|(stream, from)| Ok((stream.into_std()?, from.ip().into()))) {
                Ok((stream, address_prefix)) => {
                    self.throttle.note_accepted();
                    if self.has_bystanders()
                        && self.bystander != Some(address_prefix)
                        && newcomers.turns_away(address_prefix)
                    {
                        // A reset leaves the kernel nothing to remember.
                        let _ = SockRef::from(&stream).set_linger(Some(Duration::ZERO));
                        continue;
                    }
                    let is_flooder =
                        self.flooders.get(&address_prefix).is_some_and(|at| at.elapsed() <= FLOODER_MEMORY);
                    if !is_flooder && !newcomers.is_frequent(address_prefix) {
                        (self.bystander_seen_at, self.bystander) = (Some(Instant::now()), Some(address_prefix));
                    }
                    return (stream, address_prefix);
                }
                // Most likely out of files, until some connection closes.
                Err(_) => sleep(RECHECK).await,
            }
        }
    }

    /// Has the kernel drop the connection attempts that the server has no time for, and returns whether it wants any.
    /// That is the only refusal that costs next to nothing. A client that gets no answer connects to every server in
    /// turn, and accepting all those connections would take the whole machine.
    fn regulate(&mut self, newcomers: &Newcomers) -> bool {
        if let Some(flooders) = newcomers.flooders() {
            self.ignore(flooders);
        }
        let socket = || SockRef::from(&self.socket);
        if self.throttle.step(Instant::now()) {
            let _ = syn_filter::ignore(socket(), &self.ignored, self.throttle.admitted());
        }
        // Where the backlog cannot be changed, it stays as it is.
        let has_enough =
            if self.has_bystanders() { newcomers.are_enough_visitors(&self.ignored) } else { newcomers.are_enough() };
        if has_enough && self.held_back_at.replace(Instant::now()).is_none() {
            let _ = socket().listen(SHORT_BACKLOG);
        } else if self.held_back_at.take_if(|at| at.elapsed() > NEWCOMER_WAIT_MAX).is_some() {
            let _ = socket().listen(BACKLOG);
        }
        !has_enough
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
            && syn_filter::ignore(SockRef::from(&self.socket), &flooders, self.throttle.admitted()).is_ok()
        {
            (self.ignored, self.filtered_at) = (flooders, now);
        }
    }

    fn has_bystanders(&self) -> bool {
        self.bystander_seen_at.is_some_and(|seen_at| seen_at.elapsed() <= NEWCOMER_WAIT_MAX)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests;
