//! Messages on a socket. `pgwire` reads and writes each; this bounds them first.

use super::problem::{Checked, Problem};
use bytes::BytesMut;
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage as Request};
use std::{
    io::{self, BufReader, Read, Write},
    net::TcpStream,
    thread,
    time::Duration,
};

/// Room for a script of several statements of the greatest length.
const MESSAGE_BYTES_MAX: usize = 4 * troth_sql::TEXT_BYTES_MAX;
/// PostgreSQL's limit. A longer message is taken for a broken stream.
const SKIPPED_BYTES_MAX: usize = 1 << 30;
/// PostgreSQL's limit. The first four letters of an HTTP request, read as a length, are far beyond it.
const OPENING_BYTES_MAX: usize = 10_000;
const UNSENT_BYTES_MAX: usize = 64 << 10;
/// Ample for the messages that a driver puts between Execute and Sync.
const PEEK_BYTES: usize = 1 << 10;
const LATE_SYNC_LOOKS: usize = 100;
const LATE_SYNC_PAUSE: Duration = Duration::from_millis(10);

pub struct Wire {
    socket: BufReader<TcpStream>,
    unsent: BytesMut,
    is_broken: bool,
    /// Why no more can be received.
    failure: Option<Problem>,
}

/// A message that has arrived whole, so that the connection can go on. If it ended, psql would connect again and run
/// the rest of a transaction outside it.
pub struct Unreadable {
    pub is_simple_query: bool,
    /// As much as can be made of its statements.
    pub text: String,
    pub problem: Problem,
}

impl Wire {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket: BufReader::new(socket), unsent: BytesMut::new(), is_broken: false, failure: None }
    }

    pub fn socket(&self) -> &TcpStream {
        self.socket.get_ref()
    }

    /// A message from before the session has started, which has no letter to name its kind.
    pub fn opening(&mut self) -> Checked<BytesMut> {
        Ok(self.frame(0, OPENING_BYTES_MAX)?.0)
    }

    /// After an error, the connection is of no more use.
    pub fn receive(&mut self) -> Checked<Result<Request, Unreadable>> {
        self.failure.clone().map_or(Ok(()), Err)?;
        self.next_request().map_err(|problem| self.give_up(problem))
    }

    /// Has every later [`Self::receive`] fail with `problem`, which it returns.
    pub fn give_up(&mut self, problem: Problem) -> Problem {
        self.failure.insert(problem).clone()
    }

    fn next_request(&mut self) -> Checked<Result<Request, Unreadable>> {
        let kind = io::BufRead::fill_buf(&mut self.socket).ok().and_then(|next| next.first().copied());
        let (texts, bytes_max) = match kind {
            Some(b'Q') => (1, SKIPPED_BYTES_MAX),
            Some(b'P') => (2, SKIPPED_BYTES_MAX),
            Some(b'B') => (0, SKIPPED_BYTES_MAX),
            _ => (0, MESSAGE_BYTES_MAX),
        };
        let (mut frame, length) = self.frame(1, bytes_max)?;
        let parts = Vec::from_iter(frame[5..].split_inclusive(|&byte| byte == 0).take(texts));
        // `pgwire` would replace what is not UTF-8, and a write would keep that for good.
        let is_text = |text: &&[u8]| text.ends_with(&[0]) && str::from_utf8(text).is_ok();
        let problem = if length > MESSAGE_BYTES_MAX {
            Some(Problem::new("54000", format!("a message may have {MESSAGE_BYTES_MAX} bytes, and this has {length}")))
        } else {
            (parts.len() < texts || !parts.iter().all(is_text))
                .then(|| Problem::new("22021", "the statement is not text in UTF-8"))
        };
        if let Some(problem) = problem {
            let text = String::from_utf8_lossy(parts.last().unwrap_or(&&[][..])).trim_end_matches('\0').into();
            return Ok(Err(Unreadable { is_simple_query: kind == Some(b'Q'), text, problem }));
        }
        let mut context = DecodeContext::default();
        (context.awaiting_frontend_ssl, context.awaiting_frontend_startup) = (false, false);
        Request::decode(&mut frame, &context)
            .map_err(Problem::protocol)?
            .map(Ok)
            .ok_or_else(|| Problem::protocol("too short"))
    }

    /// Whether Sync comes next. A client must send that or Flush before it waits, so it is safe to wait for either.
    /// Some drivers put Flush or Close before it, which change no outcome. Those are passed over if it has come with them.
    pub fn is_at_sync(&mut self) -> bool {
        let arrived = self.arrived().unwrap_or_default();
        let mut next = &arrived[..];
        while let [b'H' | b'C', a, b, c, d, ..] = *next {
            next = next[1..].get(u32::from_be_bytes([a, b, c, d]) as usize..).unwrap_or_default();
        }
        next.first() == Some(&b'S')
    }

    /// The same, but it waits a while for a Sync that follows a Flush. A client that awaits its replies first sends none.
    pub fn is_at_sync_soon(&mut self) -> bool {
        (0..LATE_SYNC_LOOKS).any(|_| {
            thread::sleep(LATE_SYNC_PAUSE);
            self.is_at_sync()
        })
    }

    /// The start of what has arrived and has not been received. It waits only for the first byte.
    fn arrived(&mut self) -> io::Result<Vec<u8>> {
        let mut arrived = io::BufRead::fill_buf(&mut self.socket)?.to_vec();
        // The buffer may end between messages that were sent together.
        if let [b'H' | b'C', ..] = arrived[..] {
            let mut more = [0; PEEK_BYTES];
            self.socket().set_nonblocking(true)?;
            let length = self.socket().peek(&mut more).unwrap_or(0);
            self.socket().set_nonblocking(false)?;
            arrived.extend(&more[..length]);
        }
        Ok(arrived)
    }

    /// Whether the client is connected, and has sent nothing that has yet to be read from the socket.
    pub fn is_client_waiting(&self) -> bool {
        let peeked = self.socket().set_nonblocking(true).and_then(|()| self.socket().peek(&mut [0]));
        self.socket().set_nonblocking(false).is_ok() && peeked.is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock)
    }

    /// Whether Flush comes next, so that the client may be about to wait for replies.
    pub fn is_at_flush(&mut self) -> bool {
        io::BufRead::fill_buf(&mut self.socket).is_ok_and(|next| next.first() == Some(&b'H'))
    }

    /// Returns the message and its stated length. What is beyond [`MESSAGE_BYTES_MAX`] is read and dropped.
    fn frame(&mut self, letters: usize, bytes_max: usize) -> Checked<(BytesMut, usize)> {
        let gone = |error| Problem::protocol(format!("no whole message came: {error}"));
        let mut frame = BytesMut::zeroed(letters + 4);
        self.socket.read_exact(&mut frame).map_err(gone)?;
        let length = frame[letters..].iter().fold(0, |length, &byte| length << 8 | usize::from(byte));
        if !(4..=bytes_max).contains(&length) {
            return Err(Problem::protocol(format!("a message takes 4 to {bytes_max} bytes, and not {length}")));
        }
        frame.resize(letters + length.min(MESSAGE_BYTES_MAX), 0);
        self.socket.read_exact(&mut frame[letters + 4..]).map_err(gone)?;
        let mut excess = (&mut self.socket).take(length.saturating_sub(MESSAGE_BYTES_MAX) as u64);
        io::copy(&mut excess, &mut io::sink()).map_err(gone)?;
        Ok((frame, length))
    }

    /// A failure shows at the next [`Self::flush`].
    pub fn send(&mut self, message: impl Message) {
        self.is_broken |= message.encode(&mut self.unsent).is_err();
        if self.unsent.len() > UNSENT_BYTES_MAX {
            let _ = self.flush();
        }
    }

    /// Once a message is lost nothing more is sent, so a short result never ends in a tag that calls it whole.
    pub fn flush(&mut self) -> Checked<()> {
        self.is_broken = self.is_broken || self.socket.get_mut().write_all(&self.unsent).is_err();
        self.unsent.clear();
        if self.is_broken { Err(Problem::protocol("the client has gone")) } else { Ok(()) }
    }
}

#[test]
fn a_sync_that_has_arrived_is_seen_wherever_the_buffer_ends() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let flush_and_sync = b"H\0\0\0\x04S\0\0\0\x04";
    for buffered in 0..=flush_and_sync.len() {
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut wire = Wire::new(listener.accept().unwrap().0);
        let length = wire.socket.capacity() - buffered - 1;
        let sent = [&b"Q"[..], &(length as u32).to_be_bytes(), &vec![b' '; length - 5], b"\0", flush_and_sync].concat();
        client.write_all(&sent).unwrap();
        while wire.socket().peek(&mut vec![0; sent.len()]).unwrap() < sent.len() {
            std::thread::yield_now();
        }
        assert!(matches!(wire.receive(), Ok(Ok(_))));
        assert!(wire.is_at_sync(), "{buffered}");
    }
}
