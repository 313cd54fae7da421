//! The final blocks of a log that no engine has open, for a command that rebuilds a server's data.

use commonware_codec::Encode;
use commonware_cryptography::{Digestible, blake3::Digest, certificate::Verifier};
use commonware_storage::{
    Context,
    archive::{self, Archive, Identifier, prunable},
    translator::EightCap,
};
use troth_model::Height;

use crate::{
    Error,
    block::Block,
    consensus::{ConsensusContext, Scheme, double_sign::vote_tracker::Finalization},
};

pub struct Archives<E: Context> {
    certificates: prunable::Archive<EightCap, E, Digest, Finalization>,
    blocks: prunable::Archive<EightCap, E, Digest, Block>,
}

impl<E: Context> Archives<E> {
    /// The name under which `seat` reads this folder of any server's log, if it holds final blocks or their finalizations.
    /// The folders that say how much of those was synced are left out, since a copy may have caught them at a later moment.
    pub fn folder_for(seat: &ConsensusContext, folder: &str) -> Option<String> {
        let (_, name) = folder.strip_prefix("server-")?.split_once('-')?;
        let is_archive = ["blocks-keys", "blocks-values", "certificates-keys", "certificates-values"].contains(&name);
        is_archive.then(|| seat.partition(name))
    }

    /// This cuts off whatever is torn.
    pub async fn open(runtime: &E, seat: &ConsensusContext) -> Result<Self, Error> {
        let config = super::archive(seat, "certificates", Scheme::certificate_codec_config_unbounded());
        let certificates = prunable::Archive::init(runtime.child("certificates"), config).await.map_err(failed)?;
        let config = super::archive(seat, "blocks", seat.chain.clone());
        let blocks = prunable::Archive::init(runtime.child("blocks"), config).await.map_err(failed)?;
        Ok(Self { certificates, blocks })
    }

    /// The heights of its blocks, the highest first.
    pub fn heights(&self) -> impl Iterator<Item = Height> + use<E> {
        Vec::from_iter(self.blocks.ranges()).into_iter().flat_map(|(first, last)| first..=last).rev().map(Height)
    }

    /// One that cannot be read counts as missing.
    pub async fn block(&self, height: Height) -> Option<Block> {
        self.blocks.get(Identifier::Index(height.0)).await.ok()?
    }

    /// The same. It has not been verified.
    pub async fn finalization(&self, height: Height) -> Option<Vec<u8>> {
        Some(self.certificates.get(Identifier::Index(height.0)).await.ok()??.encode().into())
    }

    /// Stores `block` durably. A log that is anchored at it then need not fetch it.
    pub async fn add(self, block: &Block) -> Result<(), Error> {
        self.blocks.put_sync(block.head().height.0, block.digest(), block).await.map(drop).map_err(failed)
    }
}

fn failed(cause: archive::Error) -> Error {
    Error::DamagedLog(cause.to_string())
}
