//! Request and reply bodies, charged to a [`Pool`](super::admission::pool::Pool) of bytes for what they really hold.
//!
//! A lease is renewed for each whole step that moves, so a body that only trickles counts as stalled.

use axum::body::{Body, Bytes, HttpBody};
use futures::StreamExt;
use hyper::body::{Frame, SizeHint};
use std::{
    convert::Infallible,
    pin::Pin,
    task::{Context, Poll},
};
use troth_model::Submission;

use super::admission::{
    pool::{Lease, WaitingFor},
    scheduler::Caller,
};

/// A body no longer than this is not charged, so a flood of large messages never evicts the usual ones. It also limits a
/// request's head. A stranger can hold this much several times over on every connection, so it must stay small.
pub const UNCHARGED_BYTES_MAX: usize = 8 << 10;
const STEP_BYTES: usize = 32 << 10;

/// Reads a request's body, whatever it says of its length. It stops once the body is too long for any endpoint, and
/// leaves the refusal to the endpoint. The result keeps its lease until it is dropped.
pub async fn receive(body: Body, mut lease: Lease, caller: &Caller) -> Result<Bytes, axum::Error> {
    let mut pieces = body.into_data_stream();
    let mut bytes = Vec::new();
    let mut charged = UNCHARGED_BYTES_MAX;
    while bytes.len() <= Submission::BYTES_MAX
        && let Some(piece) = pieces.next().await.transpose()?
    {
        // Reading a long body, or one that comes a byte at a time, costs more than a query.
        if !bytes.is_empty() {
            caller.turn().await;
        }
        if bytes.len() + piece.len() > charged {
            charged = (bytes.len() + piece.len()).next_multiple_of(STEP_BYTES);
            lease.renew(charged, WaitingFor::Client);
            bytes.reserve_exact(charged - bytes.len());
        }
        // Pieces are copied as they come. Kept as they are, each byte of a trickle could pin a whole buffer.
        bytes.extend_from_slice(&piece);
    }
    if charged == UNCHARGED_BYTES_MAX {
        return Ok(bytes.into());
    }
    lease.renew(charged, WaitingFor::Server);
    Ok(Bytes::from_owner(Received { bytes, _lease: lease }))
}

/// Charges a reply, which is in memory already, until its last step is taken. `on_progress` is called at each step.
pub async fn send(body: Body, mut lease: Lease, on_progress: impl Fn() + Send + Unpin + 'static) -> Body {
    if body.size_hint().lower() <= UNCHARGED_BYTES_MAX as u64 {
        return body;
    }
    let bytes = axum::body::to_bytes(body, usize::MAX).await.expect("a reply is in memory already");
    lease.renew(bytes.len(), WaitingFor::Client);
    Body::new(Sending { bytes, sent: 0, lease, on_progress })
}

struct Received {
    bytes: Vec<u8>,
    _lease: Lease,
}

impl AsRef<[u8]> for Received {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

struct Sending<F> {
    bytes: Bytes,
    sent: usize,
    lease: Lease,
    on_progress: F,
}

/// The HTTP library asks for the next step only once the socket has taken the last.
impl<F: Fn() + Unpin> HttpBody for Sending<F> {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(self: Pin<&mut Self>, _: &mut Context) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let Self { bytes, sent, lease, on_progress } = self.get_mut();
        let Some(step) = bytes[*sent..].chunks(STEP_BYTES).next() else { return Poll::Ready(None) };
        *sent += step.len();
        lease.renew(bytes.len(), WaitingFor::Client);
        on_progress();
        // A slice would keep the whole reply alive after its lease has ended.
        Poll::Ready(Some(Ok(Frame::data(Bytes::copy_from_slice(step)))))
    }

    fn is_end_stream(&self) -> bool {
        self.sent == self.bytes.len()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact((self.bytes.len() - self.sent) as u64)
    }
}
