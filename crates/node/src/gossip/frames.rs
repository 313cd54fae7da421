//! The messages of gossip. One is either a plain batch of transactions, or begins with four zero bytes, as no batch does.

use commonware_cryptography::{Blake3, Hasher};
use commonware_p2p::{Message, Receiver, Recipients, Sender};
use std::{collections::BTreeMap, fmt, num::NonZeroUsize};
use troth_model::{
    SignedTransaction,
    wire::{self, Reader},
};

use super::Pace;
use crate::{
    PeerKey,
    block::{encoded_len, write_transactions},
};

const ECHO: [u8; 5] = [0, 0, 0, 0, 0];
const FRAME: [u8; 5] = [0, 0, 0, 0, 1];
/// What a frame takes beyond its transactions, at most.
pub const HEAD_BYTES_MAX: usize = 64;

/// A batch that its recipients acknowledge.
pub struct Frame<'a> {
    /// What they send back.
    pub position: u64,
    pub piece: Piece<'a>,
    pub batch: &'a [u8],
}

/// A part of a transaction that is too long to send at once. It may be empty.
#[derive(Clone, Copy, Default)]
pub struct Piece<'a> {
    /// Of the whole. If messages were lost, pieces of two transactions could otherwise make a forgery in an honest peer's name.
    digest: [u8; 32],
    total: u32,
    start: u32,
    bytes: &'a [u8],
}

/// A transaction that is being sent in pieces.
pub struct Cut {
    /// It is encoded as a batch of one.
    bytes: Vec<u8>,
    digest: [u8; 32],
    sent: usize,
}

/// Receives gossip, acknowledges it, and gives it back as plain batches.
pub struct Batches<S, R> {
    sender: S,
    receiver: R,
    pace: Pace,
    /// By peer, the digest of the transaction that it is sending in pieces, and the bytes so far.
    partial: BTreeMap<PeerKey, ([u8; 32], Vec<u8>)>,
}

impl<'a> Frame<'a> {
    pub fn encode(&self) -> Vec<u8> {
        let Piece { digest, total, start, bytes } = self.piece;
        let mut out = wire::encode(&(FRAME, self.position, digest, total, start));
        wire::put_bytes(&mut out, bytes);
        out.extend(self.batch);
        out
    }

    fn decode(bytes: &'a [u8]) -> Option<Self> {
        let mut reader = Reader(bytes.strip_prefix(&FRAME)?);
        let (position, digest, total, start) = reader.get("frame").ok()?;
        let piece = Piece { digest, total, start, bytes: reader.bytes().ok()? };
        let is_sound = total as usize <= size_of::<u32>() + SignedTransaction::BYTES_MAX
            && piece.bytes.len() <= total.checked_sub(start)? as usize;
        is_sound.then_some(Self { position, piece, batch: reader.0 })
    }
}

impl Cut {
    pub fn new(transaction: &SignedTransaction) -> Self {
        let mut bytes = Vec::with_capacity(encoded_len(transaction));
        write_transactions(std::slice::from_ref(transaction), &mut bytes);
        Self { digest: Blake3::hash(&[&bytes]).0, bytes, sent: 0 }
    }

    pub fn bytes_left(&self) -> usize {
        self.bytes.len() - self.sent
    }

    /// `len` must be at most [`Self::bytes_left`].
    pub fn next_piece(&mut self, len: usize) -> Piece<'_> {
        let start = self.sent;
        self.sent += len;
        let bytes = &self.bytes[start..self.sent];
        Piece { digest: self.digest, total: self.bytes.len() as u32, start: start as u32, bytes }
    }
}

impl<S, R> Batches<S, R> {
    pub fn new(sender: S, receiver: R, pace: Pace) -> Self {
        Self { sender, receiver, pace, partial: BTreeMap::new() }
    }

    /// Returns the transaction that `piece` completes. One that has lost a piece is lost, as any gossip may be.
    fn join(&mut self, peer: &PeerKey, Piece { digest, total, start, bytes }: Piece) -> Option<Vec<u8>> {
        if bytes.is_empty() {
            return None;
        }
        let earlier = self.partial.remove(peer);
        let mut joined = match start {
            0 => Vec::with_capacity(total as usize),
            _ => earlier.filter(|(other, so_far)| *other == digest && so_far.len() == start as usize)?.1,
        };
        joined.extend(bytes);
        if joined.len() == total as usize {
            return Some(joined);
        }
        self.partial.insert(peer.clone(), (digest, joined));
        None
    }
}

impl<S: Sender<PublicKey = PeerKey>, R: Receiver<PublicKey = PeerKey>> Receiver for Batches<S, R> {
    type Error = R::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> Result<Message<PeerKey>, R::Error> {
        loop {
            let (peer, bytes) = self.receiver.recv().await?;
            if let Some(Ok(position)) = bytes.as_ref().strip_prefix(&ECHO).map(<[u8; 8]>::try_from) {
                self.pace.note_echo(&peer, u64::from_le_bytes(position));
                continue;
            }
            // Anything else is judged as a batch, and so a malformed frame gets its sender ignored.
            let Some(frame) = Frame::decode(bytes.as_ref()) else { return Ok((peer, bytes)) };
            self.sender.send(Recipients::One(peer.clone()), wire::encode(&(ECHO, frame.position)), true);
            let mut batch = self.join(&peer, frame.piece).unwrap_or_default();
            batch.extend(frame.batch);
            if !batch.is_empty() {
                return Ok((peer, batch.into()));
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.receiver.capacity()
    }
}

impl<S, R> fmt::Debug for Batches<S, R> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Batches").finish_non_exhaustive()
    }
}
