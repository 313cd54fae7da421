//! The memory of replies that are still arriving. Any number of servers may each send most of one, and then hold it open.

use bytes::Bytes;
use std::sync::{Mutex, MutexGuard};
use troth_model::Reply;

/// The most that all the unfinished replies to one request may take.
const BYTES_MAX: usize = Reply::BYTES_MAX * 3 / 2;
const CHUNK_BYTES: usize = 64 << 10;

/// The body of a reply, so far. One vector that doubles would reserve up to twice its size.
#[derive(Debug, Default)]
pub struct Body {
    chunks: Vec<Vec<u8>>,
    bytes: usize,
}

impl Body {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, piece: &[u8]) {
        self.bytes += piece.len();
        match self.chunks.last_mut() {
            Some(last) if last.len() + piece.len() <= CHUNK_BYTES => last.extend_from_slice(piece),
            last => {
                last.into_iter().for_each(Vec::shrink_to_fit);
                self.chunks.push(piece.to_vec());
            }
        }
    }

    pub fn finish(mut self) -> Bytes {
        if self.chunks.len() == 1 { self.chunks.remove(0).into() } else { self.chunks.concat().into() }
    }
}

/// How many bytes each call of one request holds, or `None` once it has ended or must end.
#[derive(Debug, Default)]
pub(crate) struct Buffers(Mutex<Vec<Option<usize>>>);

/// One call's entry in [`Buffers`].
pub(crate) struct Buffer<'a> {
    buffers: &'a Buffers,
    place: usize,
}

impl Buffers {
    pub fn open(&self) -> Buffer<'_> {
        let mut calls = self.lock();
        calls.push(Some(0));
        Buffer { buffers: self, place: calls.len() - 1 }
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Option<usize>>> {
        self.0.lock().expect("the client panicked")
    }
}

impl Buffer<'_> {
    pub fn is_evicted(&self) -> bool {
        self.buffers.lock()[self.place].is_none()
    }

    /// Adds `bytes` to this call's. If that makes too many in all, it evicts the call that holds most, and returns true.
    pub fn grow(&self, bytes: usize) -> bool {
        let mut calls = self.buffers.lock();
        calls[self.place].iter_mut().for_each(|held| *held += bytes);
        let is_full = calls.iter().flatten().sum::<usize>() > BYTES_MAX;
        calls.iter_mut().filter(|_| is_full).max().map(Option::take).is_some()
    }
}

impl Drop for Buffer<'_> {
    fn drop(&mut self) {
        self.buffers.lock()[self.place] = None;
    }
}
