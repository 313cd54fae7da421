//! The file that makes a backup's state believable without any server.
//!
//! It holds the state's block, a certificate, the headers between the two, and the proofs of all ended epochs. Its
//! first byte is 2 if the backup may be stale, and otherwise 1.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_codec::Decode;
use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};
use troth_client::SignatureCache;
use troth_model::{EpochProof, Header, Height, Network, wire};
use troth_trie::StoreError;
use troth_verify::TrustAnchor;

use super::BackupError;
use crate::{Error, folder::cannot, recovery::state_sync::sync};
use troth_node::{Anchor, Epoch, block::Block};

const PREFIX: &str = "proof-";
/// The first byte of the file.
const FORMAT: u8 = 1;
/// The same layout, for a backup that [may be stale](Proof::may_be_stale).
const FORMAT_OF_STALE: u8 = 2;
/// No format will be higher, so that no text is taken for a proof.
const FORMAT_MAX: u8 = 8;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Proof {
    /// Those that had ended when the backup was taken, as [`EpochProof::encode_all`] writes them.
    pub epochs: Vec<u8>,
    /// Not every header gets a certificate, so these lead from the state's header to one that has.
    pub later_headers: Vec<Header>,
    pub certificate: Vec<u8>,
    /// The engine can begin only at a block that it holds. It needs none after the last header of an epoch.
    pub block: Vec<u8>,
    /// Whether the backup was taken while no new block came.
    #[borsh(skip)]
    pub may_be_stale: bool,
}

/// Where a validator begins after a backup.
pub struct Start {
    /// The epochs that the backup and the network's file prove.
    pub trust: Arc<TrustAnchor>,
    pub epoch: Epoch,
    /// `None` if the epoch has had no block yet.
    pub block: Option<Block>,
}

impl Proof {
    pub fn path(dir: &Path, height: Height) -> PathBuf {
        dir.join(format!("{PREFIX}{height}"))
    }

    /// The height whose proof would have this file name.
    pub fn height_in(name: &str) -> Option<Height> {
        let digits = name.strip_prefix(PREFIX)?;
        digits.parse().ok().map(Height).filter(|height| height.to_string() == digits)
    }

    /// Whether a proof of this release or a later one can begin with `byte`.
    pub fn is_format(byte: u8) -> bool {
        (FORMAT..=FORMAT_MAX).contains(&byte)
    }

    pub fn read(dir: &Path, height: Height) -> Result<Self, Error> {
        let path = Self::path(dir, height);
        Self::decode(&fs::read(&path).map_err(cannot("read", &path))?)
    }

    pub fn decode(file: &[u8]) -> Result<Self, Error> {
        match file.split_first() {
            Some((&format @ (FORMAT | FORMAT_OF_STALE), bytes)) => {
                let proof = wire::decode(bytes, usize::MAX, "proof").map_err(BackupError::damaged)?;
                Ok(Self { may_be_stale: format == FORMAT_OF_STALE, ..proof })
            }
            Some((format @ FORMAT.., _)) => Err(StoreError::Unknown(format!("a backup of format {format}")).into()),
            _ => Err(BackupError::damaged("its proof is empty")),
        }
    }

    pub fn write(&self, dir: &Path, height: Height) -> Result<(), Error> {
        let path = Self::path(dir, height);
        let format = if self.may_be_stale { FORMAT_OF_STALE } else { FORMAT };
        fs::write(&path, wire::encode(&(format, self))).map_err(cannot("write", &path))?;
        sync(&path)?;
        sync(dir)
    }

    /// Fails unless a quorum of `network` has certified the anchor's header, and made this block final.
    pub fn verify(&self, anchor: &Anchor, network: &Network) -> Result<Start, Error> {
        if anchor.header.network != network.id {
            return Err(BackupError::OtherNetwork.into());
        }
        let signature_cache = SignatureCache::new(network).map_err(troth_client::SetupError::from)?;
        let epochs = EpochProof::decode_all(&self.epochs).map_err(BackupError::damaged)?;
        signature_cache.follow(&epochs).map_err(BackupError::of_rejection)?;
        let mut last = &anchor.header;
        for header in &self.later_headers {
            if header.parent != last.hash() {
                return Err(BackupError::damaged("its headers do not follow one another"));
            }
            last = header;
        }
        let trust = signature_cache.trust();
        trust.certify(last.clone(), &self.certificate).map_err(BackupError::of_rejection)?;

        let next = Epoch::of(&trust, anchor.header.epoch + 1);
        if next.base() == anchor.header {
            return Ok(Start { epoch: next, block: None, trust });
        }
        let epoch = Epoch::of(&trust, anchor.header.epoch);
        let block = Block::decode_cfg(Bytes::copy_from_slice(&self.block), &epoch.chain()?).ok();
        match block.filter(|block| block.head().hash() == anchor.header.block && anchor.is_final(&epoch)) {
            Some(block) => Ok(Start { epoch, block: Some(block), trust }),
            None => Err(BackupError::damaged("it lacks the final block that its header names")),
        }
    }
}
