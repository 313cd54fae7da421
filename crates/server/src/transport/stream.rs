//! A client's socket with its TLS session, if it has one. It holds no buffer between requests, and makes one system call
//! to read a usual request and one to send its reply.

use futures::poll;
use socket2::SockRef;
use std::{
    cell::Cell,
    io::{self, ErrorKind, Read, Write},
    pin::pin,
    sync::Arc,
    task::Poll,
    time::Duration,
};
use tokio::{
    io::{AsyncWriteExt, Interest},
    net::TcpStream,
    task::coop::consume_budget,
    time::{sleep, sleep_until, timeout_at},
};
use troth_model::Nonce;

use super::{
    admission::{connection_table::Slot, policy::SOCKET_LOOK_DELAY},
    socket_memory::SocketMemory,
    tls::{Acceptor, Session},
};

const READ_BYTES: usize = 8 << 10;

thread_local! {
    /// A step of a reply before and after its encryption. Unlike fresh memory, these are in the processor's cache.
    static OUTGOING: Cell<(Vec<u8>, Vec<u8>)> = const { Cell::new((Vec::new(), Vec::new())) };
}

pub struct Stream {
    socket: TcpStream,
    session: Option<Box<Session>>,
    memory: SocketMemory,
    /// Plaintext, of which the first `consumed` bytes have been used.
    received: Vec<u8>,
    consumed: usize,
    /// Whether the socket may hold bytes that the runtime will not announce again.
    is_readable: bool,
}

/// A stream on its way to another thread. No runtime watches it.
pub struct Detached {
    socket: std::net::TcpStream,
    session: Option<Box<Session>>,
    memory: SocketMemory,
}

impl Detached {
    /// This thread's runtime announces whatever has arrived meanwhile.
    pub fn attach(self) -> io::Result<Stream> {
        Ok(Stream::from_parts(TcpStream::from_std(self.socket)?, self.session, self.memory))
    }
}

impl Stream {
    /// `socket` must have just been accepted on this thread, so that the runtime has not yet looked at it.
    pub fn new(socket: TcpStream, slot: Arc<Slot>) -> Self {
        Self::from_parts(socket, None, SocketMemory::new(slot))
    }

    fn from_parts(socket: TcpStream, session: Option<Box<Session>>, memory: SocketMemory) -> Self {
        // The runtime guesses that a new socket is readable.
        forget_readiness(&socket);
        Self { socket, session, memory, received: Vec::new(), consumed: 0, is_readable: false }
    }

    pub fn detach(self) -> io::Result<Detached> {
        assert!(self.received().is_empty(), "a stream moves only between requests");
        Ok(Detached { socket: self.socket.into_std()?, session: self.session, memory: self.memory })
    }

    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Runs the whole TLS handshake, if `acceptor` has one. It calls `on_nonce` as soon as the client has announced one.
    /// It calls `note_buffer` before it first waits with a part of a message in hand, which a usual handshake never does.
    pub async fn handshake(
        &mut self,
        acceptor: &Acceptor,
        mut on_nonce: impl FnMut(Nonce),
        note_buffer: impl FnOnce(),
    ) -> io::Result<()> {
        let mut note_buffer = Some(note_buffer);
        let mut note_buffer = move || note_buffer.take().map_or((), |note| note());
        self.session = acceptor.config().map(Session::new).transpose()?.map(Box::new);
        while self.session.as_ref().is_some_and(|session| session.is_handshaking()) {
            if self.buffer_bytes() > 0 {
                note_buffer();
            }
            self.receive_noting(&mut on_nonce).await?;
            let outgoing = self.session.as_mut().map(|session| session.take_outgoing()).unwrap_or_default();
            let mut sending = pin!(self.socket.write_all(&outgoing));
            match poll!(&mut sending) {
                Poll::Ready(sent) => sent?,
                Poll::Pending => {
                    note_buffer();
                    sending.await?;
                }
            }
        }
        Ok(())
    }

    /// The plaintext that has arrived and has not been consumed.
    pub fn received(&self) -> &[u8] {
        &self.received[self.consumed..]
    }

    pub fn consume(&mut self, bytes: usize) {
        self.consumed += bytes;
        if self.consumed == self.received.len() {
            self.received = Vec::new();
            self.consumed = 0;
        }
    }

    /// The memory that its buffers take now.
    pub fn buffer_bytes(&self) -> usize {
        self.received.capacity() + self.session.as_ref().map_or(0, |session| session.buffer_bytes())
    }

    /// Waits until the client has sent something, but does not read it. It fails if the client has hung up.
    pub async fn readable(&mut self) -> io::Result<()> {
        self.received.drain(..self.consumed);
        self.received.shrink_to_fit();
        self.consumed = 0;
        if self.is_readable { Ok(()) } else { self.next_event().await }
    }

    /// Waits until the client has closed either half of the connection. It makes no system call.
    pub async fn hung_up(&mut self) -> io::Error {
        loop {
            if let Err(error) = self.next_event().await {
                return error;
            }
            self.memory.note_growth(&self.socket);
        }
    }

    /// Reads what is known to have arrived, and never waits.
    pub fn receive_now(&mut self) -> io::Result<()> {
        if self.is_readable { self.read(drop).map(drop) } else { Ok(()) }
    }

    /// Waits for bytes and reads them. That adds nothing to [`Self::received`] if it brings only a part of a TLS record.
    pub async fn receive(&mut self) -> io::Result<()> {
        self.receive_noting(drop).await
    }

    async fn receive_noting(&mut self, mut on_nonce: impl FnMut(Nonce)) -> io::Result<()> {
        // A client that never stops sending must not keep the thread.
        consume_budget().await;
        loop {
            self.readable().await?;
            if self.read(&mut on_nonce)? {
                return Ok(());
            }
        }
    }

    pub async fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        let unsent = self.begin_send(|plaintext| plaintext.extend_from_slice(bytes))?;
        self.end_send(&unsent).await
    }

    /// Sends what `write` appends, as far as the socket takes that at once. The rest must be given to [`Self::end_send`].
    pub fn begin_send(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> io::Result<Vec<u8>> {
        let (mut plaintext, mut records) = OUTGOING.take();
        write(&mut plaintext);
        let bytes = match &mut self.session {
            Some(session) => session.encrypt(&plaintext, &mut records).map(|()| &records)?,
            None => &plaintext,
        };
        self.memory.note_growth(&self.socket);
        let unsent = match self.socket.try_write(bytes) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => bytes.clone(),
            sent => bytes[sent?..].to_vec(),
        };
        plaintext.clear();
        records.clear();
        OUTGOING.set((plaintext, records));
        Ok(unsent)
    }

    pub async fn end_send(&mut self, unsent: &[u8]) -> io::Result<()> {
        self.socket.write_all(unsent).await
    }

    /// Waits until the client has taken the last reply. The kernel would keep that after the socket was closed, where
    /// nothing counts it.
    pub async fn finish(&mut self) {
        if !self.memory.has_unsent(&self.socket) {
            return;
        }
        let _ = self.socket.shutdown().await;
        while self.memory.has_unsent(&self.socket)
            && let Some(due) = self.memory.next_look()
        {
            sleep_until(due).await;
            self.memory.look(&self.socket);
        }
    }

    /// Has the kernel free the buffers of a client that does not read them, once the stream is dropped.
    pub async fn abandon(&self) {
        // A reply that has only just been sent gets the usual time to arrive.
        if !self.memory.is_charged() && self.memory.has_unsent(&self.socket) {
            sleep(2 * SOCKET_LOOK_DELAY).await;
        }
        if self.memory.has_unsent(&self.socket) {
            let _ = SockRef::from(&self.socket).set_linger(Some(Duration::ZERO));
        }
    }

    /// Reads from the socket once, and returns whether it had anything.
    fn read(&mut self, on_nonce: impl FnOnce(Nonce)) -> io::Result<bool> {
        let mut socket = &*SockRef::from(&self.socket);
        let mut buffer = [0; READ_BYTES];
        let read = socket.read(&mut buffer);
        // A read that does not fill the buffer has emptied the socket, so no further call need find that out.
        self.is_readable = matches!(read, Ok(READ_BYTES));
        let incoming = match read {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            read => &mut buffer[..read?],
        };
        let Some(session) = &mut self.session else {
            self.received.extend_from_slice(incoming);
            return Ok(true);
        };
        let decrypted = session.decrypt(incoming, &mut self.received);
        if decrypted.is_err() {
            // The alert only tells the client why its connection closes, so it is not worth a wait.
            let _ = socket.write(&session.take_outgoing());
        }
        if let Some(nonce) = decrypted? {
            on_nonce(nonce);
        }
        Ok(true)
    }

    /// Takes the runtime's next announcement that bytes have arrived, or that the client has hung up.
    async fn next_event(&mut self) -> io::Result<()> {
        while let Some(due) = self.memory.next_look()
            && timeout_at(due, self.socket.readable()).await.is_err()
        {
            self.memory.look(&self.socket);
        }
        if self.socket.ready(Interest::READABLE).await?.is_read_closed() {
            return Err(ErrorKind::ConnectionAborted.into());
        }
        forget_readiness(&self.socket);
        self.is_readable = true;
        Ok(())
    }
}

/// Lets us wait for the runtime's next announcement without reading.
fn forget_readiness(socket: &TcpStream) {
    let _ = socket.try_io(Interest::READABLE, || Err::<(), _>(ErrorKind::WouldBlock.into()));
}

#[cfg(test)]
mod tests;
