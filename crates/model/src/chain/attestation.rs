//! A publisher's word that a committee is still in office.
//!
//! Retired keys can forge every header and time reading of their own epoch, and a device's clock may say anything. So a word
//! that bore only a date could be replayed to a device whose clock is behind. An attestation signs the client's nonce instead.
//! A server gathers nonces under one Merkle root, as it does for time readings, so one signature serves many clients.

use crate::{Domain, Hash, Nonce, PublicKey, Signature, Tree};

/// A publisher's signature on a batch of nonces, with the path from one of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attestation {
    pub publisher: PublicKey,
    pub signature: Signature,
    pub position: u16,
    pub path: Vec<Hash>,
}

impl Attestation {
    /// A request asks for one with this parameter, whose value is its nonce in hex. The reply's header has it in hex.
    pub const PARAMETER: &str = "attest";
    pub const HEADER: &str = "troth-attestation";
    /// Where a publisher takes the 32 bytes of a root. It replies with the 64 of its signature.
    pub const PUBLISHER_PATH: &str = "/v1/attest";
    const PATH_MAX: usize = 16;

    /// The bytes to sign. `epoch_start` is the hash of the header that began the epoch, or the network's id in epoch 0.
    pub fn message(epoch_start: Hash, root: Hash) -> Vec<u8> {
        [b"troth publisher ".as_slice(), &epoch_start.0, &root.0].concat()
    }

    /// Whether its publisher has said, since `nonce` was drawn, that the epoch has not ended.
    pub fn covers(&self, epoch_start: Hash, nonce: Nonce) -> bool {
        let root = Tree::climb(Domain::Nonces, nonce.leaf(), self.position.into(), &self.path);
        self.publisher.signed(&Self::message(epoch_start, root), &self.signature)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = [self.publisher.0.as_slice(), &self.signature.0, &self.position.to_le_bytes()].concat();
        bytes.extend(self.path.iter().flat_map(|hash| hash.0));
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (publisher, rest) = bytes.split_first_chunk()?;
        let (signature, rest) = rest.split_first_chunk()?;
        let (position, rest) = rest.split_first_chunk()?;
        let (path, rest) = rest.as_chunks();
        (rest.is_empty() && path.len() <= Self::PATH_MAX).then(|| Self {
            publisher: PublicKey(*publisher),
            signature: Signature(*signature),
            position: u16::from_le_bytes(*position),
            path: path.iter().copied().map(Hash).collect(),
        })
    }
}
