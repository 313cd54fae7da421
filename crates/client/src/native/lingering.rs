//! Keeps the connection of a write whose reply is no longer wanted.
//!
//! HTTP/1.1 can cancel a request only by closing its connection. When blocks are late, each write goes to a second server, and
//! so would cost a new connection. An overloaded server refuses those, which makes the next writes late in turn. But all
//! servers have a receipt at about the same time, so the call that lost only has to wait for a moment.

use super::framing::CountedBody;
use futures_util::FutureExt;
use http_body_util::{BodyExt, Limited};
use hyper_util::client::legacy::ResponseFuture;
use std::{
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{runtime::Handle, time::timeout};

pub(super) const TIME_MAX: Duration = Duration::from_secs(1);
/// A larger request or reply would cost more than a handshake.
pub(super) const BYTES_MAX: usize = 16 << 10;

/// A response that is still awaited and read for `time_max` if this is dropped.
pub(super) struct Lingering {
    response: Option<ResponseFuture>,
    time_max: Duration,
}

impl Lingering {
    pub fn new(response: ResponseFuture, time_max: Duration) -> Self {
        Self { response: Some(response), time_max }
    }
}

impl Future for Lingering {
    type Output = <ResponseFuture as Future>::Output;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        let response = ready!(self.response.as_mut().expect("it is not polled after its end").poll_unpin(context));
        self.response = None;
        Poll::Ready(response)
    }
}

impl Drop for Lingering {
    fn drop(&mut self) {
        let (Some(response), Ok(runtime)) = (self.response.take(), Handle::try_current()) else { return };
        let read =
            async { Limited::new(CountedBody::of(response.await.ok()?).into_body(), BYTES_MAX).collect().await.ok() };
        let time_max = self.time_max;
        runtime.spawn(async move { timeout(time_max, read).await });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use http_body_util::Empty;
    use hyper_util::{client::legacy::Client, rt::TokioExecutor};
    use tokio::{
        io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
        net::TcpListener,
    };

    #[tokio::test]
    async fn the_connection_of_a_dropped_call_serves_a_later_one() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let pool = Client::builder(TokioExecutor::new()).build_http::<Empty<bytes::Bytes>>();
        let call = |path| {
            tokio::spawn(Lingering::new(pool.get(format!("http://{address}/{path}").parse().unwrap()), Duration::MAX))
        };

        let first = call("first");
        let (reader, mut writer) = listener.accept().await.unwrap().0.into_split();
        let mut lines = BufReader::new(reader).lines();
        while !lines.next_line().await.unwrap().unwrap().is_empty() {}
        first.abort();
        assert!(first.await.is_err());
        writer.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nok").await.unwrap();
        // A call that comes before the reply has been read makes a connection of its own.
        loop {
            call("later");
            tokio::select! {
                line = lines.next_line() => return assert_eq!(line.unwrap().unwrap(), "GET /later HTTP/1.1"),
                _ = listener.accept() => {}
            }
        }
    }
}
