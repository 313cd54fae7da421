//! The listening socket, which can pause so that the kernel refuses connections by itself.
//!
//! Accepting a connection only to reset it takes five packets and a sixth of a query, and a refused query tries every server. The
//! kernel's own refusal takes two packets, and no thread of ours hears of it.
//!
//! A socket that stopped listening would also reset the handshakes that are under way, so that no far client could get in during a
//! short opening. A pause therefore binds the socket to a device on which nothing arrives. It goes on listening, and those
//! handshakes end. Only a privileged process could undo that binding, so a new socket ends the pause.

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use socket2::{SockAddr, Socket, Type};
use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    os::fd::AsFd,
    time::{Duration, Instant},
};
use tokio::net::{TcpListener, TcpStream};

#[cfg(target_os = "linux")]
use super::policy::STALL_TIME_MAX;
use super::{address_prefix::AddressPrefix, policy::BACKLOG, syn_filter};

#[cfg(target_os = "linux")]
pub(super) const UNSENT_BYTES_MAX: u32 = 64 << 10;
/// The handshakes that a pause finds under way have this long to end, unless so many further pauses come first.
const RETIREMENT: Duration = Duration::from_secs(3);
const RETIRED_MAX: usize = 16;
/// Linux numbers the loopback device so in every namespace.
const LOOPBACK_DEVICE: u32 = 1;
const NO_DEVICE: u32 = i32::MAX as u32;

pub struct Port {
    address: SockAddr,
    /// Whose attempts to connect the kernel drops.
    ignored: Vec<AddressPrefix>,
    /// During a pause there is none, unless the system cannot pause a port.
    open: Option<Socket>,
    /// A copy of that socket, which one runtime watches.
    watched: Option<TcpListener>,
    /// A paused socket that still takes connections by the loopback device.
    local: Option<Socket>,
    /// The other paused sockets, oldest first, and when each was paused.
    retired: VecDeque<(Socket, Instant)>,
}

/// Whom a paused port refuses.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Refused {
    Everyone,
    OtherMachines,
}

impl Port {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        // It shares its port only once it has that, so a second server is still refused the same one.
        let socket = listen(&address.into(), false, &[])?;
        socket.set_reuse_port(cfg!(target_os = "linux"))?;
        let address = socket.local_addr()?;
        Ok(Self { address, ignored: Vec::new(), open: Some(socket), watched: None, local: None, retired: [].into() })
    }

    #[cfg(test)]
    pub fn address(&self) -> SocketAddr {
        self.address.as_socket().expect("it was bound to one")
    }

    pub fn ignored(&self) -> &[AddressPrefix] {
        &self.ignored
    }

    /// Has the kernel drop the attempts of these addresses, in place of those that it has ignored so far.
    pub fn ignore(&mut self, addresses: Vec<AddressPrefix>) -> io::Result<()> {
        self.open.iter().chain(&self.local).try_for_each(|socket| syn_filter::ignore(socket.into(), &addresses))?;
        self.ignored = addresses;
        Ok(())
    }

    /// Has the runtime that accepts next watch the socket, so that a new connection wakes no other thread.
    pub fn forget_runtime(&mut self) {
        self.watched = None;
    }

    /// Waits for a connection to the open socket. Those that paused sockets still take come only from [`Self::try_accept_paused`].
    pub async fn accept(&mut self) -> io::Result<(TcpStream, SocketAddr)> {
        let open = self.open.as_ref().ok_or(io::ErrorKind::NotConnected)?;
        let watched = match &mut self.watched {
            Some(watched) => watched,
            none => none.insert(TcpListener::from_std(open.try_clone()?.into())?),
        };
        watched.accept().await
    }

    /// Whether a connection waits in the kernel's queue.
    pub fn has_backlog(&self) -> bool {
        first_with_backlog(self.open.iter().chain(self.paused_sockets())).is_some()
    }

    pub fn has_paused_sockets(&self) -> bool {
        self.paused_sockets().next().is_some()
    }

    /// Takes a connection that a paused socket holds, if any does.
    pub fn try_accept_paused(&mut self) -> Option<(TcpStream, SocketAddr)> {
        if let Some(socket) = first_with_backlog(self.paused_sockets()) {
            return try_accept(socket);
        }
        // During a pause, the last one keeps other programs off the port.
        let kept = usize::from(self.open.is_none());
        while self.retired.len() > kept && self.retired[0].1.elapsed() > RETIREMENT {
            self.retired.pop_front();
        }
        None
    }

    /// Takes a connection that has come in spite of a pause, because the system cannot pause a port.
    pub fn try_accept_open(&self) -> Option<(TcpStream, SocketAddr)> {
        try_accept(self.open.as_ref()?)
    }

    /// Has the kernel refuse further connections. That needs Linux 5.7, or else the capability `CAP_NET_RAW`.
    pub fn pause(&mut self, refused: Refused) {
        let becomes_local = refused == Refused::OtherMachines && self.local.is_none();
        let device = if becomes_local { LOOPBACK_DEVICE } else { NO_DEVICE };
        if let Some(socket) = self.open.take_if(|socket| bind_to_device(socket, device).is_ok()) {
            self.watched = None;
            match becomes_local {
                true => self.local = Some(socket),
                false => self.retired.push_back((socket, Instant::now())),
            }
        }
        if refused == Refused::Everyone && !self.retired.is_empty() {
            self.local = None;
        }
        self.retired.drain(..self.retired.len().saturating_sub(RETIRED_MAX));
    }

    /// Has the open socket take this machine's own callers again.
    pub fn close_local(&mut self) {
        self.local = None;
    }

    pub fn resume(&mut self) -> io::Result<()> {
        if self.open.is_none() {
            self.open = Some(listen(&self.address, true, &self.ignored)?);
        }
        Ok(())
    }

    fn paused_sockets(&self) -> impl Iterator<Item = &Socket> + Clone {
        self.retired.iter().map(|(socket, _)| socket).chain(&self.local)
    }
}

fn listen(address: &SockAddr, shares_port: bool, ignored: &[AddressPrefix]) -> io::Result<Socket> {
    let socket = Socket::new(address.domain(), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_reuse_port(shares_port)?;
    socket.set_nonblocking(true)?;
    // Every connection inherits these.
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(STALL_TIME_MAX))?;
    // The kernel would otherwise take megabytes of a reply that nobody reads, and no limit of ours would count them.
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
    if !ignored.is_empty() {
        // The kernel may lack the memory for the filter, and the port must open all the same.
        let _ = syn_filter::ignore((&socket).into(), ignored);
    }
    socket.bind(address)?;
    socket.listen(BACKLOG)?;
    // A connection's first bytes are then acknowledged by the reply to them. Listening would undo this.
    #[cfg(target_os = "linux")]
    socket.set_tcp_quickack(false)?;
    Ok(socket)
}

#[cfg(target_os = "linux")]
fn bind_to_device(socket: &Socket, device: u32) -> io::Result<()> {
    // Despite its name, it sets the same option for both versions of IP.
    socket.bind_device_by_index_v4(std::num::NonZeroU32::new(device))
}

#[cfg(not(target_os = "linux"))]
fn bind_to_device(_: &Socket, _: u32) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

fn first_with_backlog<'a>(sockets: impl Iterator<Item = &'a Socket> + Clone) -> Option<&'a Socket> {
    let mut polled = Vec::from_iter(sockets.clone().map(|socket| PollFd::new(socket.as_fd(), PollFlags::POLLIN)));
    if polled.is_empty() || poll(&mut polled, PollTimeout::ZERO).ok()? == 0 {
        return None;
    }
    sockets.zip(polled).find(|(_, polled)| polled.any() == Some(true)).map(|(socket, _)| socket)
}

fn try_accept(listening: &Socket) -> Option<(TcpStream, SocketAddr)> {
    let (socket, from) = listening.accept().ok()?;
    socket.set_nonblocking(true).ok()?;
    Some((TcpStream::from_std(socket.into()).ok()?, from.as_socket()?))
}
