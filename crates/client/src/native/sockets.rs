//! A TCP connector that tells a watcher of each socket that it opens and closes, so that a benchmark can count them.

use super::servers::{Sighting, Watcher};
use futures_util::{FutureExt, future::BoxFuture};
use hyper::{
    Uri,
    rt::{Read, ReadBufCursor, Write},
};
use hyper_util::client::legacy::connect::{Connected, Connection, HttpConnector};
use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll},
};
use tower_service::Service;

type Tcp = <HttpConnector as Service<Uri>>::Response;

#[derive(Clone, Debug)]
pub(super) struct WatchedConnector {
    pub tcp: HttpConnector,
    pub watcher: Watcher,
}

pub(super) struct WatchedSocket {
    tcp: Tcp,
    _closing: ReportClosing,
}

/// Reports the closing also when the attempt to connect fails or is cancelled.
struct ReportClosing(Watcher);

impl Drop for ReportClosing {
    fn drop(&mut self) {
        self.0.tell(Sighting::SocketClosed);
    }
}

impl Service<Uri> for WatchedConnector {
    type Response = WatchedSocket;
    type Error = <HttpConnector as Service<Uri>>::Error;
    type Future = BoxFuture<'static, Result<WatchedSocket, Self::Error>>;

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<(), Self::Error>> {
        self.tcp.poll_ready(context)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        self.watcher.tell(Sighting::SocketOpened);
        let closing = ReportClosing(self.watcher.clone());
        let connecting = self.tcp.call(uri);
        let connect = async move {
            let tcp = connecting.await?;
            // A reset is one packet. An orderly close takes three, and its packets are repeated if a full link drops them.
            let _ = tcp.inner().set_zero_linger();
            closing.0.tell(Sighting::Connected);
            Ok(WatchedSocket { tcp, _closing: closing })
        };
        connect.boxed()
    }
}

impl Connection for WatchedSocket {
    fn connected(&self) -> Connected {
        self.tcp.connected()
    }
}

impl Read for WatchedSocket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, into: ReadBufCursor) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_read(context, into)
    }
}

impl Write for WatchedSocket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.tcp.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(context)
    }

    /// The socket is dropped next, which resets the connection.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
