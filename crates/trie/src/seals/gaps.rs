//! Writing seals before their hashes are known.

use super::{SealBatch, SealId};
use smallvec::SmallVec;
use troth_model::{
    seal::{self, HASH_BYTES},
    wire,
};

/// The places in a buffer where seals lack their hashes.
#[derive(Default)]
pub struct Gaps(SmallVec<[(u32, SealId); 4]>);

impl Gaps {
    /// Appends a seal after its length.
    #[inline]
    pub fn put_seal(&mut self, batch: &SealBatch, id: SealId, buffer: &mut Vec<u8>) {
        let seal = batch.seal(id);
        wire::put_bytes(buffer, seal);
        if id.rounds > 0 {
            self.0.push(((buffer.len() - seal.len()) as u32, id));
        }
    }

    /// Call it after [`SealBatch::hash`].
    pub fn fill_in(&self, batch: &SealBatch, buffer: &mut [u8]) {
        for &(start, id) in &self.0 {
            buffer[start as usize..][..HASH_BYTES].copy_from_slice(&seal::hash(batch.seal(id)).0);
        }
    }
}
