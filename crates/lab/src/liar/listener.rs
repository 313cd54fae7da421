//! A liar's listening socket, with TLS if its server has that.

use std::{io, net::SocketAddr, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpListener,
    task::JoinSet,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;
use troth_server::tls::Acceptor;

const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

type Accepted = (Box<dyn Stream>, SocketAddr);

pub struct Listener {
    tcp: TcpListener,
    acceptor: Acceptor,
    /// They run side by side, since each waits a round trip for its client.
    handshakes: JoinSet<io::Result<Accepted>>,
}

impl Listener {
    pub fn bind(address: SocketAddr, acceptor: Acceptor) -> io::Result<Self> {
        let socket =
            if address.is_ipv4() { tokio::net::TcpSocket::new_v4()? } else { tokio::net::TcpSocket::new_v6()? };
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        // The usual backlog of 128 would drop visitors, which is not the lie that was asked for.
        Ok(Self { tcp: socket.listen(4096)?, acceptor, handshakes: JoinSet::new() })
    }

    pub fn url(&self) -> io::Result<String> {
        let scheme = if matches!(self.acceptor, Acceptor::Plain) { "http" } else { "https" };
        Ok(format!("{scheme}://{}", self.tcp.local_addr()?))
    }
}

impl axum::serve::Listener for Listener {
    type Io = Box<dyn Stream>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> Accepted {
        loop {
            tokio::select! {
                            (socket, peer) = axum::serve::Listener::accept(&mut self.tcp) => {
                                let tls = self.acceptor.config().map(TlsAcceptor::from);
                                self.handshakes.spawn(async move {
                                    socket.set_nodelay(true)?;
                                    let stream: Box<dyn Stream> = match tls {
            Some(tls) => Box::new(timeout(HANDSHAKE_TIME_MAX, tls.accept(socket)).await??),
            None => Box::new(socket),
            };
            Ok((stream, peer))
                                });
                            }
                            Some(handshake) = self.handshakes.join_next() => {
                                if let Ok(Ok(accepted)) = handshake {
                                    return accepted;
                                }
                            }
                        }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.tcp.local_addr()
    }
}
