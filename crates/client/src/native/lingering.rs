//! Keeps the connection of a write whose reply is no longer wanted.
//!
//! HTTP/1.1 can cancel a request only by closing its connection. When blocks are late, each write goes to a second server, and
//! so would cost a new connection. An overloaded server refuses those, which makes the next writes late in turn. But all
//! servers have a receipt at about the same time, so the call that lost only has to wait for a moment.

use futures_util::FutureExt;
use http_body_util::{BodyExt, Limited};
use hyper_util::client::legacy::ResponseFuture;
use std::{
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{runtime::Handle, time::timeout};

const TIME_MAX: Duration = Duration::from_secs(1);
/// A larger request or reply would cost more than a handshake.
pub(super) const BYTES_MAX: usize = 16 << 10;

/// A response that is still awaited and read for a moment if this is dropped.
pub(super) struct Lingering(Option<ResponseFuture>);

impl Lingering {
    pub fn new(response: ResponseFuture) -> Self {
        Self(Some(response))
    }
}

impl Future for Lingering {
    type Output = <ResponseFuture as Future>::Output;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        let response = ready!(self.0.as_mut().expect("it is not polled after its end").poll_unpin(context));
        self.0 = None;
        Poll::Ready(response)
    }
}

impl Drop for Lingering {
    fn drop(&mut self) {
        let (Some(response), Ok(runtime)) = (self.0.take(), Handle::try_current()) else { return };
        let read = async { Limited::new(response.await.ok()?.into_body(), BYTES_MAX).collect().await.ok() };
        runtime.spawn(async { timeout(TIME_MAX, read).await });
    }
}
