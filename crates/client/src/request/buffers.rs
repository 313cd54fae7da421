//! The memory of replies that are still arriving. Any number of servers may each send most of one, and then hold it open.

use bytes::Bytes;
use std::sync::{Mutex, MutexGuard};
use troth_model::Reply;

/// The most that all the unfinished replies to one request may take.
const BYTES_MAX: usize = Reply::BYTES_MAX * 3 / 2;
/// A call that holds no more than this is never evicted for a larger one, so that liars cannot crowd out a small reply.
const SMALL_BYTES: usize = 128 << 10;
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

/// The calls of one request.
#[derive(Debug, Default)]
pub(crate) struct Buffers(Mutex<Vec<Entry>>);

#[derive(Debug)]
struct Entry {
    server: usize,
    /// Whether an earlier call to that server was evicted.
    is_retry: bool,
    /// It is 0 once the call has ended or must end.
    bytes: usize,
    is_evicted: bool,
}

/// One call's entry in [`Buffers`].
pub(crate) struct Buffer<'a> {
    buffers: &'a Buffers,
    place: usize,
}

impl Buffers {
    pub fn open(&self, server: usize) -> Buffer<'_> {
        let mut calls = self.lock();
        let is_retry = calls.iter().any(|call| call.server == server && call.is_evicted);
        calls.push(Entry { server, is_retry, bytes: 0, is_evicted: false });
        Buffer { buffers: self, place: calls.len() - 1 }
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Entry>> {
        self.0.lock().expect("the client panicked")
    }
}

impl Buffer<'_> {
    pub fn is_evicted(&self) -> bool {
        self.buffers.lock()[self.place].is_evicted
    }

    /// Adds `bytes` to this call's. It evicts calls while that makes too many in all, and returns whether it did.
    ///
    /// The largest goes. But if its server has been evicted before, an older call goes in its place. Otherwise liars that
    /// each hold a little less than an honest reply takes would have that one evicted every time.
    pub fn grow(&self, bytes: usize) -> bool {
        let (mut calls, mut has_evicted) = (self.buffers.lock(), false);
        calls[self.place].bytes += bytes;
        while calls.iter().map(|call| call.bytes).sum::<usize>() > BYTES_MAX {
            let largest = (0..calls.len()).max_by_key(|&place| calls[place].bytes).expect("some call holds bytes");
            let older = calls[..largest].iter().position(|call| call.bytes > SMALL_BYTES);
            let place = older.filter(|_| calls[largest].is_retry).unwrap_or(largest);
            (calls[place].bytes, calls[place].is_evicted, has_evicted) = (0, true, true);
        }
        has_evicted
    }
}

impl Drop for Buffer<'_> {
    fn drop(&mut self) {
        self.buffers.lock()[self.place].bytes = 0;
    }
}
