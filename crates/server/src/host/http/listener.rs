//! Takes clients' connections, at about the pace that the server can serve them.

use socket2::{Domain, SockRef, Socket, Type};
use std::{
    io,
    net::{IpAddr, SocketAddr, TcpStream},
    time::{Duration, Instant},
};
use tokio::{net::TcpListener, time::sleep};

#[cfg(target_os = "linux")]
use super::policy::STALL_TIME_MAX;
use super::policy::{BACKLOG, NEWCOMER_WAIT_MAX, SHORT_BACKLOG};
use crate::host::tls::Acceptor;

#[cfg(target_os = "linux")]
const UNSENT_BYTES_MAX: u32 = 64 << 10;

pub struct Listener {
    socket: TcpListener,
    acceptor: Acceptor,
    held_back_at: Option<Instant>,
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
        Ok(Self { socket: TcpListener::from_std(socket.into())?, acceptor: Acceptor::Plain, held_back_at: None })
    }

    pub fn with_acceptor(self, acceptor: Acceptor) -> Self {
        Self { acceptor, ..self }
    }

    /// Returns what turns each accepted socket into a stream of HTTP.
    pub(super) fn acceptor(&self) -> Acceptor {
        self.acceptor.clone()
    }

    #[cfg(test)]
    pub fn address(&self) -> SocketAddr {
        self.socket.local_addr().unwrap()
    }

    /// Waits while the server `has_enough` new connections. The kernel then drops each further one's first packet, which
    /// is the only refusal that costs next to nothing. A client that gets no answer connects to every server in turn,
    /// and accepting all those connections would take the whole machine.
    pub(super) async fn hold_back(&mut self, has_enough: impl Fn() -> bool) {
        // Where the backlog cannot be changed, it stays as it is.
        let set_backlog = |backlog| _ = SockRef::from(&self.socket).listen(backlog);
        while has_enough() {
            if self.held_back_at.replace(Instant::now()).is_none() {
                set_backlog(SHORT_BACKLOG);
            }
            sleep(Duration::from_millis(2)).await;
        }
        if self.held_back_at.take_if(|at| at.elapsed() > NEWCOMER_WAIT_MAX).is_some() {
            set_backlog(BACKLOG);
        }
    }

    /// It belongs to no runtime yet.
    pub(super) async fn accept(&self) -> (TcpStream, IpAddr) {
        loop {
            match self.socket.accept().await.and_then(|(stream, from)| Ok((stream.into_std()?, from.ip()))) {
                Ok(accepted) => return accepted,
                // Most likely out of files, until some connection closes.
                Err(_) => sleep(Duration::from_millis(10)).await,
            }
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_connection_inherits_its_options_from_the_listener() {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let _phone = TcpStream::connect(listener.address()).unwrap();
        let stream = Socket::from(listener.accept().await.0);
        assert_eq!((stream.tcp_nodelay().unwrap(), stream.tcp_user_timeout().unwrap()), (true, Some(STALL_TIME_MAX)));
        assert_eq!(stream.tcp_notsent_lowat().unwrap(), UNSENT_BYTES_MAX);
    }

    #[tokio::test]
    async fn few_connections_may_wait_while_the_server_holds_back_and_many_afterwards() {
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.address();
        let connect = |_| TcpStream::connect_timeout(&address, Duration::from_millis(500)).ok();
        let has_enough = std::cell::Cell::new(true);
        listener.hold_back(|| has_enough.take()).await;
        assert_eq!((0..120).map_while(connect).count(), SHORT_BACKLOG as usize + 1);
        sleep(NEWCOMER_WAIT_MAX).await;
        listener.hold_back(|| false).await;
        assert_eq!((0..50).map_while(connect).count(), 50);
    }
}
