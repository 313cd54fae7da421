//! The final blocks of a log that no engine has open, for followers of an epoch that has ended, and for executing
//! them without an engine.

use commonware_codec::Encode;
use commonware_cryptography::{Digestible, blake3::Digest, certificate::Verifier};
use commonware_runtime::buffer::paged::CacheRef;
use commonware_storage::{
    Context,
    archive::{self, Archive, Identifier, prunable},
    translator::EightCap,
};
use std::num::NonZeroU64;
use tokio::sync::{mpsc, oneshot};
use troth_model::Height;

use crate::{
    Error, Limits,
    block::{Block, Chain},
    consensus::{Scheme, double_sign::vote_tracker::Finalization, last_epoch_of_partition, page_cache, partition_name},
};

pub type BlockRequest = (Height, oneshot::Sender<Option<bytes::Bytes>>);

pub struct Archives<E: Context> {
    certificates: prunable::Archive<EightCap, E, Digest, Finalization>,
    blocks: prunable::Archive<EightCap, E, Digest, Block>,
    /// See [`crate::block::Chain::base`].
    base: Height,
}

/// Where one server keeps the final blocks of one epoch. Reading them takes no key.
#[derive(Clone)]
pub struct LogLayout {
    pub(in crate::consensus) chain: Chain,
    /// The server's number, which only the folders of epoch 0 have in their names.
    pub(in crate::consensus) server: u16,
    pub(in crate::consensus) pages: CacheRef,
    pub(in crate::consensus) blocks_per_file: NonZeroU64,
}

impl LogLayout {
    pub fn new(chain: Chain, server: u16, limits: &Limits) -> Self {
        Self { chain, server, pages: page_cache(), blocks_per_file: limits.blocks_per_file }
    }

    /// The number of the server whose log has this folder, if that is of epoch 0.
    pub fn server_of(folder: &str) -> Option<u16> {
        folder.strip_prefix("server-")?.split_once('-')?.0.parse().ok()
    }

    /// If this folder of any server's log holds final blocks or their finalizations, returns their epoch, and the name under
    /// which `server` reads it. The folders that say how much of those was synced are left out, since a copy may have caught
    /// them at a later moment.
    pub fn folder_for(server: u16, folder: &str) -> Option<(u64, String)> {
        let (epoch, name) = (last_epoch_of_partition(folder)?, folder.splitn(3, '-').last()?);
        let is_archive = ["blocks-keys", "blocks-values", "certificates-keys", "certificates-values"].contains(&name);
        is_archive.then(|| (epoch, partition_name(epoch, server, name)))
    }
}

impl<E: Context> Archives<E> {
    /// This cuts off whatever is torn.
    pub async fn open(runtime: &E, layout: &LogLayout) -> Result<Self, Error> {
        let config = super::archive(layout, "certificates", Scheme::certificate_codec_config_unbounded());
        let certificates = prunable::Archive::init(runtime.child("certificates"), config).await.map_err(failed)?;
        let config = super::archive(layout, "blocks", layout.chain.clone());
        let blocks = prunable::Archive::init(runtime.child("blocks"), config).await.map_err(failed)?;
        Ok(Self { certificates, blocks, base: layout.chain.base })
    }

    /// The heights of its blocks, the highest first.
    pub fn heights(&self) -> impl Iterator<Item = Height> + use<E> {
        let (ranges, base) = (Vec::from_iter(self.blocks.ranges()), self.base.0);
        ranges.into_iter().flat_map(move |(first, last)| base + first..=base + last).rev().map(Height)
    }

    /// One that cannot be read counts as missing.
    pub async fn block(&self, height: Height) -> Option<Block> {
        self.blocks.get(Identifier::Index(height.0.checked_sub(self.base.0)?)).await.ok()?
    }

    /// Hands out the encoded blocks of an epoch that has ended, up to its `last`, for as long as anyone can ask.
    pub async fn serve(self, last: Height, mut requests: mpsc::Receiver<BlockRequest>) {
        while let Some((height, reply)) = requests.recv().await {
            let block = if self.base < height && height <= last { self.block(height).await } else { None };
            drop(reply.send(block.map(|block| block.encode()))); // The follower may have hung up.
        }
    }

    /// One that cannot be read counts as missing. It has not been verified.
    pub async fn finalization(&self, height: Height) -> Option<Vec<u8>> {
        Some(self.certificates.get(Identifier::Index(height.0.checked_sub(self.base.0)?)).await.ok()??.encode().into())
    }

    /// Stores `block` durably. A log that is anchored at it then need not fetch it.
    pub async fn add(self, block: &Block) -> Result<(), Error> {
        self.blocks.put_sync(block.head().height.0 - self.base.0, block.digest(), block).await.map(drop).map_err(failed)
    }
}

fn failed(cause: archive::Error) -> Error {
    Error::DamagedLog(cause.to_string())
}
