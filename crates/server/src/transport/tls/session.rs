//! One client's TLS session, which does no I/O and holds no buffer while its connection is idle.
//!
//! It uses the unbuffered interface of rustls. The usual one keeps a buffer of 4 KiB for every connection.

use rustls::{
    ServerConfig,
    server::{ClientHello, UnbufferedServerConnection},
    unbuffered::{ConnectionState, EncodeError, EncodeTlsData, EncryptError, UnbufferedStatus, WriteTraffic},
};
use std::{cell::Cell, io, mem, sync::Arc};
use troth_client::announced_nonce;
use troth_model::Nonce;

/// The largest record takes 16,645 bytes. Without this limit, rustls would collect a handshake message of 64 KiB, which
/// is more than the connection table allows for.
const UNDECRYPTED_BYTES_MAX: usize = 24 << 10;

thread_local! {
    /// rustls shows a hello only to the resolver of certificates, which all sessions share. It leaves the nonce here for
    /// the session that called it.
    static ANNOUNCED_NONCE: Cell<Option<Nonce>> = const { Cell::new(None) };
}

pub(super) fn note_hello(hello: &ClientHello) {
    ANNOUNCED_NONCE.set(hello.alpn().and_then(announced_nonce));
}

pub struct Session {
    connection: UnbufferedServerConnection,
    /// The start of a record or of a handshake message.
    undecrypted: Vec<u8>,
    /// Records that have yet to be sent.
    outgoing: Vec<u8>,
}

impl Session {
    pub fn new(config: Arc<ServerConfig>) -> io::Result<Self> {
        Ok(Self {
            connection: UnbufferedServerConnection::new(config).map_err(invalid)?,
            undecrypted: Vec::new(),
            outgoing: Vec::new(),
        })
    }

    pub fn is_handshaking(&self) -> bool {
        self.connection.is_handshaking()
    }

    pub fn buffer_bytes(&self) -> usize {
        self.undecrypted.capacity() + self.outgoing.capacity()
    }

    /// Returns what the session itself has to say, which is a part of the handshake or, after an error, an alert.
    pub fn take_outgoing(&mut self) -> Vec<u8> {
        mem::take(&mut self.outgoing)
    }

    /// Takes bytes from the socket, and appends their content to `plaintext`. If they complete a hello that announces a
    /// nonce, it returns that.
    pub fn decrypt(&mut self, incoming: &mut [u8], plaintext: &mut Vec<u8>) -> io::Result<Option<Nonce>> {
        let mut earlier = mem::take(&mut self.undecrypted);
        let records = if earlier.is_empty() {
            incoming
        } else {
            earlier.extend_from_slice(incoming);
            &mut earlier
        };
        let used = advance(&mut self.connection, records, plaintext, &[], &mut self.outgoing);
        let nonce = ANNOUNCED_NONCE.take();
        self.undecrypted = records[used?..].to_vec();
        if self.undecrypted.len() > UNDECRYPTED_BYTES_MAX {
            Err(invalid("a TLS message is too long"))
        } else {
            Ok(nonce)
        }
    }

    /// Appends the records that carry `plaintext`. The handshake must have ended.
    pub fn encrypt(&mut self, plaintext: &[u8], records: &mut Vec<u8>) -> io::Result<()> {
        records.extend(self.take_outgoing());
        // Nothing is received here, since `decrypt` leaves no whole record behind.
        let used = advance(&mut self.connection, &mut self.undecrypted, &mut Vec::new(), plaintext, records)?;
        self.undecrypted.drain(..used);
        Ok(())
    }
}

/// Processes every whole record that has arrived, and then encrypts `to_send`. Returns how many bytes of `records` it is done with.
fn advance(
    connection: &mut UnbufferedServerConnection,
    records: &mut [u8],
    received: &mut Vec<u8>,
    to_send: &[u8],
    outgoing: &mut Vec<u8>,
) -> io::Result<usize> {
    let (mut is_done, mut used) = (false, 0);
    while !is_done {
        let UnbufferedStatus { mut discard, state } = connection.process_tls_records(&mut records[used..]);
        match state {
            Ok(ConnectionState::ReadTraffic(mut traffic)) => {
                while let Some(record) = traffic.next_record().transpose().map_err(invalid)? {
                    discard += record.discard;
                    received.extend_from_slice(record.payload);
                }
            }
            Ok(ConnectionState::EncodeTlsData(data)) => append_encoded(data, outgoing)?,
            Ok(ConnectionState::TransmitTlsData(data)) => data.done(),
            Ok(ConnectionState::BlockedHandshake) => is_done = true,
            Ok(ConnectionState::WriteTraffic(traffic)) => {
                append_encrypted(traffic, to_send, outgoing)?;
                is_done = true;
            }
            // Early data is never offered, so the other states all mean that the client has closed the session.
            Ok(_) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) => {
                // The alert may wait behind the first records of the handshake.
                while connection.wants_write()
                    && let Ok(ConnectionState::EncodeTlsData(alert)) =
                        connection.process_tls_records(&mut records[used..]).state
                {
                    append_encoded(alert, outgoing)?;
                }
                return Err(invalid(error));
            }
        }
        used += discard;
    }
    Ok(used)
}

/// The first call only asks how much room is needed.
fn append_encoded<Side>(mut data: EncodeTlsData<Side>, outgoing: &mut Vec<u8>) -> io::Result<()> {
    let start = outgoing.len();
    let written = match data.encode(&mut []) {
        Err(EncodeError::InsufficientSize(room)) => {
            outgoing.resize(start + room.required_size, 0);
            data.encode(&mut outgoing[start..])
        }
        other => other,
    };
    outgoing.truncate(start + written.map_err(invalid)?);
    Ok(())
}

fn append_encrypted<Side>(mut traffic: WriteTraffic<Side>, plaintext: &[u8], outgoing: &mut Vec<u8>) -> io::Result<()> {
    let start = outgoing.len();
    loop {
        match traffic.encrypt(plaintext, &mut outgoing[start..]) {
            Err(EncryptError::InsufficientSize(room)) => outgoing.resize(start + room.required_size, 0),
            written => {
                outgoing.truncate(start + written.map_err(invalid)?);
                return Ok(());
            }
        }
    }
}

fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
