//! Where a validator may begin after a state sync.
//!
//! A header's certificate proves a state, but the block log and the engine can begin only at a block for which they
//! are shown a finalization. A block that became final through a descendant has none, so peers say which to use.

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::Decode;
use commonware_consensus::simplex::{scheme::ed25519::Scheme, types::Finalization};
use commonware_cryptography::{blake3::Digest, certificate::Verifier};
use commonware_parallel::Sequential;
use troth_model::{Genesis, Header};

use crate::{Epoch, peer_keys};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    pub header: Header,
    /// The engine's own encoding of a quorum's votes to finalise the header's block.
    pub finalization: Vec<u8>,
}

impl Anchor {
    /// The founding vouches for the first state, and the engine begins there with no finalization. A server that has fetched
    /// that state saves this with it, which shows that its folder is not a new one.
    pub fn first(founding: &Genesis) -> Self {
        Self { header: founding.header(), finalization: Vec::new() }
    }

    /// Whether the finalization is genuine, and is of the block that the header names. It says nothing of the header.
    /// `epoch` is the header's own.
    pub fn is_final(&self, epoch: &Epoch) -> bool {
        let Ok(servers) = peer_keys(epoch.committee()) else { return false };
        let scheme = Scheme::verifier(&epoch.namespace(), servers);
        Finalization::<Scheme, Digest>::decode_cfg(self.finalization.clone(), &scheme.certificate_codec_config())
            .is_ok_and(|finalization| {
                finalization.proposal.payload == Digest(self.header.block.0)
                    && finalization.verify(&mut rand::rng(), &scheme, &Sequential)
            })
    }
}
