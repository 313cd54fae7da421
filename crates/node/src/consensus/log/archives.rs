//! The final blocks of a log that no engine has open, for followers of an epoch that has ended, and for executing
//! them without an engine.

use commonware_codec::{Encode, Read};
use commonware_cryptography::{Digestible, blake3::Digest, certificate::Verifier};
use commonware_runtime::{Blob, buffer::paged::CacheRef};
use commonware_storage::{
    Context,
    archive::{Archive, prunable},
};
use std::num::NonZeroU64;
use tokio::sync::{mpsc, oneshot};
use troth_model::Height;

use super::{
    scan::{BLOCKS, Part, Scan},
    section::{Extent, Values},
};
use crate::{
    Error, Limits,
    block::{Block, Chain},
    consensus::{Scheme, double_sign::vote_tracker::Finalization, last_epoch_of_partition, page_cache, partition_name},
};

pub type BlockRequest = (Height, oneshot::Sender<Option<bytes::Bytes>>);

pub struct Archives<E: Context> {
    /// The newest section comes first.
    blocks: Vec<Section<E::Blob>>,
    certificates: Vec<Section<E::Blob>>,
    chain: Chain,
    /// See [`Self::end`]. This is the engine's height.
    end: u64,
}

struct Section<B> {
    values: Values<B>,
    /// In the order of the engine's heights.
    extents: Vec<(u64, Extent)>,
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

    /// Names the `kind` of files of one `archive`.
    pub(super) fn partition(&self, archive: &str, kind: &str) -> String {
        partition_name(self.chain.epoch, self.server, &format!("{archive}-{kind}"))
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
    /// It finds the intact blocks behind any damage, and cuts nothing off.
    pub async fn open(runtime: &E, layout: &LogLayout) -> Result<Self, Error> {
        let mut scan = Scan::new(runtime, layout);
        let mut log = Self { blocks: Vec::new(), certificates: Vec::new(), chain: layout.chain.clone(), end: 0 };
        for section in scan.sections().await.map_err(failed)? {
            let [mut blocks, certificates] = scan.read(section, [usize::MAX; 2]).await.map_err(failed)?;
            log.end = log.end.max(end_of(&blocks, &certificates));
            // The newest block stands for the whole log in a comparison, so it must not be a torn one.
            while log.blocks.iter().all(|later| later.extents.is_empty())
                && let Some((_, newest)) = blocks.held.last_key_value()
                && blocks.values.cursor().checked(newest.extent).await.map_err(failed)?.is_none()
            {
                blocks.held.pop_last();
            }
            log.blocks.push(Section::of(blocks));
            log.certificates.push(Section::of(certificates));
        }
        Ok(log)
    }

    /// Makes a log that holds only `block`. An engine that is anchored at that block then need not fetch it.
    pub async fn create(runtime: E, layout: &LogLayout, block: &Block) -> Result<(), Error> {
        let config = super::archive(layout, BLOCKS, layout.chain.clone());
        let blocks = prunable::Archive::<_, E, Digest, Block>::init(runtime, config).await.map_err(failed)?;
        let height = block.head().height.0 - layout.chain.base.0;
        blocks.put_sync(height, block.digest(), block).await.map(drop).map_err(failed)
    }

    /// The heights of its blocks, the highest first. Any but the highest may turn out to be damaged.
    pub fn heights(&self) -> impl Iterator<Item = Height> {
        let extents = self.blocks.iter().flat_map(|section| section.extents.iter().rev());
        extents.map(|(height, _)| Height(self.chain.base.0 + height))
    }

    /// The height that the log is known to have reached, even if that block can no longer be read.
    pub fn end(&self) -> Height {
        Height(self.chain.base.0 + self.end)
    }

    /// One that cannot be read counts as missing.
    pub async fn block(&self, height: Height) -> Option<Block> {
        self.get(&self.blocks, height, &self.chain).await
    }

    /// Hands out the encoded blocks of an epoch that has ended, up to its `last`, for as long as anyone can ask.
    pub async fn serve(self, last: Height, mut requests: mpsc::Receiver<BlockRequest>) {
        while let Some((height, reply)) = requests.recv().await {
            let block = if self.chain.base < height && height <= last { self.block(height).await } else { None };
            drop(reply.send(block.map(|block| block.encode()))); // The follower may have hung up.
        }
    }

    /// One that cannot be read counts as missing. It has not been verified.
    pub async fn finalization(&self, height: Height) -> Option<Vec<u8>> {
        let config = Scheme::certificate_codec_config_unbounded();
        Some(self.get::<Finalization>(&self.certificates, height, &config).await?.encode().into())
    }

    async fn get<V: Read>(&self, sections: &[Section<E::Blob>], height: Height, config: &V::Cfg) -> Option<V> {
        let height = self.chain.engine_height(height)?.get();
        for Section { values, extents } in sections {
            if let Ok(position) = extents.binary_search_by_key(&height, |(height, _)| *height) {
                return values.get(extents[position].1, config).await.ok()?;
            }
        }
        None
    }
}

impl<B> Section<B> {
    fn of(part: Part<B>) -> Self {
        Self { values: part.values, extents: part.held.values().map(|entry| (entry.height, entry.extent)).collect() }
    }
}

/// The highest block that a section is known to have held. A crash can leave the entry or the finalization of one more.
fn end_of<B: Blob>(blocks: &Part<B>, certificates: &Part<B>) -> u64 {
    let named = blocks.listed.iter().chain(&certificates.listed).flatten().map(|entry| entry.height.saturating_sub(1));
    named.chain(blocks.held.keys().next_back().copied()).max().unwrap_or(0)
}

pub(super) fn failed(cause: impl ToString) -> Error {
    Error::DamagedLog(cause.to_string())
}
