//! Bounds what a connection reads apart from the bodies of replies.
//!
//! Callers limit a body's bytes, but never see the rest: interim responses, the lines between chunks, and TLS's padding and
//! tickets. The libraries would read those without end. So the socket counts all that it reads, and each body deducts its own.

use bytes::Bytes;
use hyper::{
    Response,
    body::{Body, Frame, Incoming, SizeHint},
};
use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

/// The most that is read at once, from a socket or from TLS. At most three such reads of a body wait for its caller.
pub(super) const READ_BYTES_MAX: u64 = 64 << 10;
const FRAMING_BYTES_MAX: u64 = 8 * READ_BYTES_MAX;
/// So many bytes of a body earn one more of framing, since its chunks and TLS records each have some.
const BODY_BYTES_PER_FRAMING_BYTE: u64 = 16;

/// What one connection has read for the current reply, and no body has accounted for.
#[derive(Clone, Debug, Default)]
pub(super) struct Framing(Arc<AtomicU64>);

#[derive(Debug, thiserror::Error)]
#[error("its reply has too many bytes apart from its body")]
pub(super) struct TooMuchFraming;

/// A body that accounts for its bytes.
#[derive(Debug)]
pub(crate) struct CountedBody {
    body: Incoming,
    framing: Framing,
}

impl Framing {
    pub fn note_read(&self, bytes: u64) -> io::Result<()> {
        let total = self.0.fetch_add(bytes, Relaxed) + bytes;
        if total > FRAMING_BYTES_MAX { Err(io::Error::other(TooMuchFraming)) } else { Ok(()) }
    }
}

impl CountedBody {
    /// The connection has put its [`Framing`] among the response's extensions.
    pub fn of(mut response: Response<Incoming>) -> Response<Self> {
        let framing = response.extensions_mut().remove().unwrap_or_default();
        response.map(|body| Self { body, framing })
    }
}

impl Body for CountedBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        let bytes = frame.iter().flatten().find_map(Frame::data_ref).map_or(0, |data| data.len() as u64);
        let earned = bytes + bytes / BODY_BYTES_PER_FRAMING_BYTE;
        let _ = self.framing.0.fetch_update(Relaxed, Relaxed, |total| Some(total.saturating_sub(earned)));
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// The connection's next reply starts afresh.
impl Drop for CountedBody {
    fn drop(&mut self) {
        self.framing.0.store(0, Relaxed);
    }
}
