//! The messages by which a state sync or a backup fetches one chunk of a snapshot.
//!
//! ```text
//! request = u8(wire version) borsh(ChunkRequest)
//! reply   = bytes(the `Reply` that proves the snapshot's header) chunk?
//! ```
//!
//! The chunk is from the state under that reply's header. It is left out if the sender cannot make one.

use borsh::{BorshDeserialize, BorshSerialize};
use troth_client::SignatureCache;
use troth_database::{Chunk, ChunkError, IndexRange};
use troth_model::{
    Catalogue, Hash, Header, Height, KEY_BYTES_MAX, Reply, Request, WIRE_VERSION,
    wire::{self, Reader},
};
use troth_verify::Rejection;

use crate::Refusal;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChunkRequest {
    /// The newest epoch whose committee the caller knows.
    pub epoch: u64,
    /// Of the snapshot.
    pub height: Height,
    /// The hash of the snapshot's catalogue, which the reply need not carry.
    pub catalogue: Hash,
    /// About how much of the range to send, before compression.
    pub budget_bytes: u32,
    pub range: IndexRange,
}

/// Why a reply gave no chunk.
#[derive(Debug, thiserror::Error)]
pub enum NoChunk {
    #[error(transparent)]
    Header(#[from] Rejection),
    #[error("its state is of another history than the snapshot")]
    OtherHistory,
    #[error("its state is from before the snapshot")]
    Earlier,
    /// Nothing proves this.
    #[error("it says that the paths to those rows are too long to send")]
    TooLong,
    #[error(transparent)]
    Chunk(#[from] ChunkError),
}

impl ChunkRequest {
    pub const PATH: &str = "/v1/chunk";
    pub const BYTES_MAX: usize = 256 + 2 * KEY_BYTES_MAX;
    pub const REPLY_BYTES_MAX: usize = Chunk::BYTES_MAX + Catalogue::BYTES_MAX + Reply::EPOCHS_BYTES_MAX;

    pub fn encode(&self) -> Vec<u8> {
        wire::encode(&(WIRE_VERSION, self))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Refusal> {
        let mut reader = Reader(bytes);
        match reader.byte()? {
            WIRE_VERSION => Ok(wire::decode(reader.0, Self::BYTES_MAX, "request for a chunk")?),
            other => Err(Refusal::OtherVersion(other)),
        }
    }

    /// Checks a stranger's `reply` to this request, which is for the snapshot with this `header` and `catalogue`.
    pub fn check(
        &self,
        reply: &[u8],
        header: &Header,
        catalogue: &Catalogue,
        signature_cache: &SignatureCache,
    ) -> Result<Chunk, NoChunk> {
        let mut reader = Reader(reply);
        let head = Reply::decode(reader.bytes().map_err(Rejection::from)?).map_err(Rejection::from)?;
        let catalogue = if head.header == *header {
            std::borrow::Cow::Borrowed(catalogue)
        } else {
            let certified = signature_cache.certify_reply(&head)?;
            // Retired keys could certify any rows.
            if !signature_cache.trust().is_current(&head.header) {
                return Err(Rejection::OtherEpoch(head.header.epoch).into());
            }
            let catalogue = troth_verify::catalogue_unless_known(&certified, head.catalogue, catalogue)?;
            // A history that was given up has genuine certificates too, and so has an earlier state.
            let past = troth_verify::past_header(self.height, &certified, &catalogue, head.proofs)?;
            match past.into_inner() {
                Some(past) if past == *header => catalogue,
                Some(_) => return Err(NoChunk::OtherHistory),
                None => return Err(NoChunk::Earlier),
            }
        };
        if reader.0.is_empty() {
            return Err(NoChunk::TooLong);
        }
        Ok(Chunk::verify(&self.range, self.height, head.header.state, &catalogue, reader.0)?)
    }

    pub(crate) fn request_for_header(&self) -> Request {
        Request { epoch: self.epoch, ..Request::new(self.height, self.catalogue, Header::query(self.height)) }
    }
}
