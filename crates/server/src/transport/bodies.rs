//! Request and reply bodies, charged to a [`Pool`](super::admission::pool::Pool) of bytes for what they really hold.
//!
//! A lease is renewed for each whole step that moves, so a body that only trickles counts as stalled.

use axum::{
    body::Bytes,
    http::{HeaderValue, header::TRANSFER_ENCODING},
};
use std::io;
use tokio::task::yield_now;
use troth_model::Submission;

use super::{
    admission::{
        connection_table::Slot,
        pool::{Lease, WaitingFor},
        scheduler::Caller,
    },
    head::{self, Framing, Persistence},
    routing::Response,
    stream::Stream,
};

/// A body no longer than this is not charged, so a flood of large messages never evicts the usual ones. It also limits a
/// request's head. A stranger can hold this much several times over on every connection, so it must stay small.
pub const UNCHARGED_BYTES_MAX: usize = 8 << 10;
const STEP_BYTES: usize = 32 << 10;
/// A long reply lets the thread's other connections run after so many steps.
const STEPS_AT_ONCE: usize = 8;
const TRAILERS_MAX: usize = 16;

/// A request's body as it arrives.
struct Receiver<'a> {
    stream: &'a mut Stream,
    slot: &'a Slot,
    caller: &'a Caller,
    body: Received,
}

#[derive(Default)]
struct Received {
    bytes: Vec<u8>,
    lease: Option<Lease>,
}

/// Reads a request's body, whatever it says of its length. It stops once the body [is too long](is_cut_short) for any
/// endpoint, and leaves the refusal to the endpoint. The result keeps its lease until it is dropped.
pub async fn receive(stream: &mut Stream, framing: Framing, slot: &Slot, caller: &Caller) -> io::Result<Bytes> {
    let mut receiver = Receiver { stream, slot, caller, body: Received::default() };
    match framing {
        Framing::Length(bytes) => receiver.take(bytes).await?,
        Framing::Chunked => receiver.take_chunks().await?,
    }
    let mut body = receiver.body;
    let Some(lease) = &mut body.lease else { return Ok(body.bytes.into()) };
    lease.renew(body.bytes.capacity(), WaitingFor::Server);
    Ok(Bytes::from_owner(body))
}

/// Whether [`receive`] may have left a part of this body unread.
pub fn is_cut_short(body: &[u8]) -> bool {
    body.len() > Submission::BYTES_MAX
}

/// Sends a response. A usual one takes a single write, and is charged to nobody unless the socket is full.
pub async fn send(
    stream: &mut Stream,
    mut response: Response,
    persistence: Persistence,
    slot: &Slot,
) -> io::Result<()> {
    let Some(rest) = response.rest.take() else { return send_start(stream, response, persistence, slot).await };
    response.headers.push((TRANSFER_ENCODING, HeaderValue::from_static("chunked")));
    response.body = chunk(&response.body).into();
    send_start(stream, response, persistence, slot).await?;
    let rest = rest.await;
    slot.note_sending(stream.buffer_bytes());
    stream.send(&if rest.is_empty() { chunk(&[]) } else { [chunk(&rest), chunk(&[])].concat() }).await
}

/// An empty one ends the body.
fn chunk(bytes: &[u8]) -> Vec<u8> {
    [format!("{:x}\r\n", bytes.len()).as_bytes(), bytes, b"\r\n"].concat()
}

/// Sends the head, and all of the body that is known.
async fn send_start(stream: &mut Stream, response: Response, persistence: Persistence, slot: &Slot) -> io::Result<()> {
    let mut lease = None;
    let buffer_bytes = stream.buffer_bytes();
    let mut note_progress = || {
        slot.note_sending(buffer_bytes);
        if response.body.len() > UNCHARGED_BYTES_MAX {
            lease.get_or_insert_with(|| slot.message_lease()).renew(response.body.len(), WaitingFor::Client);
        }
    };
    let mut steps = response.body.chunks(STEP_BYTES);
    let unsent =
        stream.begin_send(|bytes| head::encode(&response, persistence, steps.next().unwrap_or_default(), bytes))?;
    if !unsent.is_empty() {
        note_progress();
        stream.end_send(&{ unsent }).await?;
    }
    for (number, step) in (1..).zip(steps) {
        note_progress();
        stream.send(step).await?;
        if number % STEPS_AT_ONCE == 0 {
            yield_now().await;
        }
    }
    Ok(())
}

impl Receiver<'_> {
    /// Adds the next `length` bytes of the stream to the body.
    async fn take(&mut self, length: u64) -> io::Result<()> {
        let mut left = usize::try_from(length).unwrap_or(usize::MAX);
        while left > 0 && !is_cut_short(&self.body.bytes) {
            match self.stream.received().len().min(left) {
                0 => self.receive_more().await?,
                arrived => {
                    self.body.append(&self.stream.received()[..arrived], self.slot);
                    self.stream.consume(arrived);
                    left -= arrived;
                }
            }
        }
        Ok(())
    }

    async fn take_chunks(&mut self) -> io::Result<()> {
        while let length @ 1.. = self.parse(chunk_size).await? {
            self.take(length).await?;
            if is_cut_short(&self.body.bytes) {
                return Ok(());
            }
            self.parse(chunk_end).await?;
        }
        self.parse(trailers).await
    }

    /// Consumes a piece of the chunked coding that is not data.
    async fn parse<T>(&mut self, parser: fn(&[u8]) -> Parsed<T>) -> io::Result<T> {
        loop {
            let received = self.stream.received();
            match parser(received) {
                Some(httparse::Status::Complete((bytes, value))) if !has_bare_line_feed(&received[..bytes]) => {
                    self.stream.consume(bytes);
                    return Ok(value);
                }
                Some(httparse::Status::Partial) if received.len() < UNCHARGED_BYTES_MAX => {}
                _ => return Err(io::Error::new(io::ErrorKind::InvalidInput, "a chunk is malformed")),
            }
            self.receive_more().await?;
        }
    }

    async fn receive_more(&mut self) -> io::Result<()> {
        // Reading a long body, or one that comes a byte at a time, costs more than a query.
        if !self.body.bytes.is_empty() {
            self.stream.readable().await?;
            self.caller.turn().await;
        }
        self.stream.receive().await
    }
}

/// It is `None` for malformed input. A complete piece comes with its length.
pub type Parsed<T> = Option<httparse::Status<(usize, T)>>;

/// `httparse` allows a line feed without a carriage return in a chunk's extension and in trailers. A reverse proxy may
/// disagree on whether that ends the line, and so on where the next request begins.
fn has_bare_line_feed(piece: &[u8]) -> bool {
    piece.split_inclusive(|&byte| byte == b'\n').any(|line| line.ends_with(b"\n") && !line.ends_with(b"\r\n"))
}

pub fn chunk_size(received: &[u8]) -> Parsed<u64> {
    // The library would read a size without digits as zero.
    httparse::parse_chunk_size(received).ok().filter(|_| received.first().is_none_or(u8::is_ascii_hexdigit))
}

pub fn chunk_end(received: &[u8]) -> Parsed<()> {
    match received {
        [b'\r', b'\n', ..] => Some(httparse::Status::Complete((2, ()))),
        [] | [b'\r'] => Some(httparse::Status::Partial),
        _ => None,
    }
}

pub fn trailers(received: &[u8]) -> Parsed<()> {
    Some(match httparse::parse_headers(received, &mut [httparse::EMPTY_HEADER; TRAILERS_MAX]).ok()? {
        httparse::Status::Complete((bytes, _)) => httparse::Status::Complete((bytes, ())),
        httparse::Status::Partial => httparse::Status::Partial,
    })
}

impl Received {
    fn append(&mut self, piece: &[u8], slot: &Slot) {
        let length = self.bytes.len() + piece.len();
        if length > self.bytes.capacity() {
            let is_large = length > UNCHARGED_BYTES_MAX;
            let capacity = if is_large { length.next_multiple_of(STEP_BYTES) } else { length.next_power_of_two() };
            if is_large {
                self.lease.get_or_insert_with(|| slot.message_lease()).renew(capacity, WaitingFor::Client);
            }
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        self.bytes.extend_from_slice(piece);
    }
}

impl AsRef<[u8]> for Received {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
