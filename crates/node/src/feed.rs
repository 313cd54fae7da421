//! Final blocks for whoever follows this server: what is kept for them, and the message that carries it.
//!
//! Not every header has a certificate of its own, but every state holds all earlier headers. So a *run* of blocks comes
//! with the proof of its last block's header under the newest certified one. That header names the block, and each block
//! names the one before. A run is of one epoch, whose committee it takes to read the blocks.

use bytes::Bytes;
use commonware_codec::{Decode, Encode};
use parking_lot::RwLock;
use std::{collections::VecDeque, sync::Arc};
use tokio::sync::{mpsc, oneshot};
use troth_client::SignatureCache;
use troth_model::{
    Catalogue, Hash, Header, Height, Malformed, Reply, Request,
    wire::{self, Reader},
};
use troth_verify::{CertifiedHeader, Rejection};

use crate::{
    Epoch, Refusal, States,
    block::Block,
    consensus::{BlockRequest, Log},
};

/// A run is closed once it reaches either of these.
const RUN_BYTES: usize = 2 << 20;
const RUN_BLOCKS: usize = 256;
/// A header and the proof of an earlier one, and what each validator may add to the certificate.
const PROOF_BYTES_MAX: usize = Reply::LINEAGE_BYTES_MAX + 1024;
const SIGNER_BYTES_MAX: usize = 128;

/// The latest blocks, encoded once, so that a follower who keeps up costs consensus nothing.
pub struct Feed {
    recent: RwLock<Recent>,
    bytes_max: usize,
    /// Where a validator has the older ones.
    logs: RwLock<Option<Logs>>,
}

/// The block logs of the present epoch and of the one before.
#[derive(Clone)]
pub(crate) struct Logs {
    pub present: Log,
    /// The height of the last block of the epoch before.
    pub base: Height,
    pub earlier: mpsc::Sender<BlockRequest>,
}

#[derive(Default)]
struct Recent {
    blocks: VecDeque<(Height, Bytes)>,
    bytes: usize,
}

/// Encoded blocks, each the parent of the next.
#[derive(Default)]
pub struct Excerpt {
    blocks: Vec<Bytes>,
    bytes: usize,
}

/// Blocks that are proven final, each the parent of the next. There may be none.
pub struct Run {
    pub blocks: Vec<Block>,
    /// The header that executing the last block must give.
    pub last_header: Option<Header>,
    /// The sender's newest header: the last block's, or a later one.
    pub newest: CertifiedHeader,
    /// The catalogue under `newest`.
    pub catalogue: Arc<Catalogue>,
}

impl Feed {
    pub fn new(bytes_max: usize) -> Self {
        Self { recent: RwLock::default(), bytes_max, logs: RwLock::default() }
    }

    pub(crate) fn set_logs(&self, logs: Option<Logs>) {
        *self.logs.write() = logs;
    }

    /// Reads an encoded block from a validator's disk. `height` must have been executed, since the log of an epoch that is
    /// about to end has void blocks above its last.
    pub async fn stored_block(&self, height: Height) -> Option<Bytes> {
        let Logs { present, base, earlier } = self.logs.read().clone()?;
        if height > base || base == Height(0) {
            return Some(present.block(height).await?.inner().encode());
        }
        let (reply, block) = oneshot::channel();
        earlier.send((height, reply)).await.ok()?;
        block.await.ok()?
    }

    pub fn has_log(&self) -> bool {
        self.logs.read().is_some()
    }

    /// Takes the next final block. The newest is kept whatever its size.
    pub fn push(&self, block: &Block) {
        let (bytes, recent) = (block.encode(), &mut *self.recent.write());
        recent.bytes += bytes.len();
        while recent.bytes > self.bytes_max
            && let Some((_, oldest)) = recent.blocks.pop_front()
        {
            recent.bytes -= oldest.len();
        }
        recent.blocks.push_back((block.head().height, bytes));
    }

    /// Empty unless the block at `from` is still in memory.
    pub fn recent(&self, from: Height, through: Height) -> Excerpt {
        let (mut excerpt, blocks) = (Excerpt::default(), &self.recent.read().blocks);
        let start = blocks.binary_search_by_key(&from, |(height, _)| *height).unwrap_or(blocks.len());
        for (height, block) in blocks.range(start..) {
            if *height > through || excerpt.is_full() {
                break;
            }
            excerpt.push(block.clone());
        }
        excerpt
    }
}

impl Excerpt {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= RUN_BYTES || self.blocks.len() >= RUN_BLOCKS
    }

    pub fn push(&mut self, block: Bytes) {
        self.bytes += block.len();
        self.blocks.push(block);
    }

    /// The bytes of a [`Run`], given the height of the first block. It carries the catalogue if the follower has named
    /// another as `known`, and the proofs of the follower's `epoch` and of later ones.
    ///
    /// Blocks are final whatever the header's age, and the chain may be waiting for the validator that asks.
    pub fn prove(&self, from: Height, known: Option<Hash>, epoch: u64, states: &States) -> Result<Vec<u8>, Refusal> {
        let last = Height(from.0.saturating_add(self.blocks.len() as u64).saturating_sub(1));
        let catalogue = known.unwrap_or(states.certified()?.state.catalogue().hash());
        let request = Request { epoch, ..Request::new(Height(0), catalogue, Header::query(last)) };
        let proof = states.answer_validator(&request)?;
        let mut message = Vec::with_capacity(proof.len() + self.bytes + 4 * (1 + self.blocks.len()));
        wire::put_bytes(&mut message, &proof);
        self.blocks.iter().for_each(|block| wire::put_bytes(&mut message, block));
        Ok(message)
    }
}

impl Run {
    /// Checks a stranger's reply to our request for the blocks `from` this height on, in which we named the `known` catalogue.
    /// The `signature_cache` follows the proofs of epochs in it.
    pub fn check(
        from: Height,
        message: &[u8],
        known: &Arc<Catalogue>,
        signature_cache: &SignatureCache,
    ) -> Result<Self, Rejection> {
        let mut reader = Reader(message);
        let proof_bytes = reader.bytes()?;
        let proof = Reply::decode(proof_bytes)?;
        let (newest, trust) = (signature_cache.certify_reply(&proof)?, signature_cache.trust());
        // Parts of a reply are never read, and a mirror keeps whole runs on its disk during a snapshot.
        let signers = trust.committee_of(proof.header.epoch).0.len();
        let parts = proof.catalogue.len() + proof.epochs.len().min(Reply::EPOCHS_BYTES_MAX);
        if proof_bytes.len() - parts > PROOF_BYTES_MAX + signers * SIGNER_BYTES_MAX {
            return Err(Malformed("run of blocks: its proof is padded").into());
        }
        if newest.ends_epoch() && trust.epoch() == proof.header.epoch {
            return Err(Rejection::OtherEpoch(trust.epoch() + 1));
        }
        let catalogue = match proof.catalogue {
            [] => known.clone(),
            sent => troth_verify::catalogue(&newest, sent)?.into(),
        };
        let epoch = Epoch::of(&trust, trust.proofs().partition_point(|proof| proof.header.height < from) as u64);
        let chain = &epoch.chain().map_err(|_| Rejection::BadEpochProof(epoch.number()))?;

        let mut blocks = Vec::<Block>::new();
        while !reader.0.is_empty() {
            // Decoding holds the transactions to the head's `body`.
            let block = Block::decode_cfg(Bytes::copy_from_slice(reader.bytes()?), chain);
            let block = block.map_err(|_| Malformed("block"))?;
            let follows = match blocks.last() {
                Some(parent) => block.head().parent == parent.head().hash(),
                None => block.head().height == from,
            };
            if !follows || blocks.len() == RUN_BLOCKS {
                return Err(Malformed("run of blocks: they are not those that were asked for").into());
            }
            blocks.push(block);
        }
        let mut last_header = None;
        if let Some(last) = blocks.last().map(Block::head) {
            last_header = troth_verify::past_header(last.height, &newest, &catalogue, proof.proofs)?.into_inner();
            if last_header.as_ref().is_none_or(|header| header.block != last.hash()) {
                return Err(Malformed("run of blocks: they are not final").into());
            }
        }
        Ok(Self { blocks, last_header, newest, catalogue })
    }
}
