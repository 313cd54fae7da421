//! The listening socket, which can stop listening for a moment so that the kernel refuses connections by itself.
//!
//! Accepting a connection only to reset it costs a sixth of a query, and a refused query tries every server. So a crowd
//! that the server refused in that way would take more time than serving it, and would keep itself refused. The kernel
//! resets the first packet instead, and no thread of ours hears of it.

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use socket2::{Domain, SockAddr, Socket, Type};
use std::{
    io,
    net::{Shutdown, SocketAddr},
    os::fd::AsFd,
};
use tokio::net::{TcpListener, TcpStream};

use super::policy::BACKLOG;
#[cfg(target_os = "linux")]
use super::policy::STALL_TIME_MAX;

#[cfg(target_os = "linux")]
pub(super) const UNSENT_BYTES_MAX: u32 = 64 << 10;

pub struct Port {
    socket: Socket,
    address: SockAddr,
    /// A copy of the socket, which one runtime watches.
    watched: Option<TcpListener>,
}

impl Port {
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
        let port = Self { address: socket.local_addr()?, socket, watched: None };
        port.listen()?;
        Ok(port)
    }

    pub fn socket(&self) -> &Socket {
        &self.socket
    }

    /// Has the runtime that accepts next watch the socket, so that a new connection wakes no other thread.
    pub fn forget_runtime(&mut self) {
        self.watched = None;
    }

    pub async fn accept(&mut self) -> io::Result<(TcpStream, SocketAddr)> {
        let watched = match &mut self.watched {
            Some(watched) => watched,
            none => none.insert(TcpListener::from_std(self.socket.try_clone()?.into())?),
        };
        watched.accept().await
    }

    /// Whether a connection waits in the kernel's queue.
    pub fn has_backlog(&self) -> bool {
        poll(&mut [PollFd::new(self.socket.as_fd(), PollFlags::POLLIN)], PollTimeout::ZERO) == Ok(1)
    }

    /// Takes a connection that waits in the kernel's queue, if any does.
    pub fn try_accept(&self) -> io::Result<(TcpStream, SocketAddr)> {
        let (socket, from) = self.socket.accept()?;
        socket.set_nonblocking(true)?;
        Ok((TcpStream::from_std(socket.into())?, from.as_socket().ok_or(io::ErrorKind::InvalidData)?))
    }

    /// Has the kernel reset the connections in its queue and all further ones. Only Linux can do that and keep the port.
    pub fn pause(&mut self) {
        if cfg!(target_os = "linux") {
            // The runtime would take the socket for closed for good.
            self.watched = None;
            // Otherwise another program could bind the port meanwhile.
            let _ = self.socket.set_reuse_address(false);
            let _ = self.socket.shutdown(Shutdown::Read);
        }
    }

    pub fn resume(&self) -> io::Result<()> {
        self.socket.set_reuse_address(true)?;
        // A paused socket keeps its port, unless the kernel chose that.
        let _ = self.socket.bind(&self.address);
        self.listen()
    }

    fn listen(&self) -> io::Result<()> {
        self.socket.listen(BACKLOG)?;
        // A connection's first bytes are then acknowledged by the reply to them. Listening would undo this.
        #[cfg(target_os = "linux")]
        self.socket.set_tcp_quickack(false)?;
        Ok(())
    }
}
