//! What a validator signs once it has executed a final block, and how a quorum's signatures are written down.
//!
//! ```text
//! signed      = varint(length of domain) domain HeaderId          domain = namespace + "_HEADER"
//! certificate = HeaderId, one bit for each server (lowest first), their signatures
//! ```

use crate::{Genesis, Hash, Height, History, Signature, Timestamp, wire};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// A header's hash, with the fields that a validator needs before it has computed that header itself.
///
/// The epoch names the committee that may sign. Two signatures with one height and two hashes prove a fault by themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeaderId {
    pub epoch: u64,
    pub height: Height,
    pub time: Timestamp,
    pub hash: Hash,
}

/// What precedes a [`HeaderId`] when it is signed, so that no vote of consensus, and no signature of another network or history, counts.
#[derive(Clone, Debug)]
pub struct HeaderDomain(Vec<u8>);

impl HeaderId {
    /// `signatures` are by the numbers of their servers, in a committee of `servers`.
    pub fn certificate(&self, servers: usize, signatures: &BTreeMap<usize, Signature>) -> Vec<u8> {
        let mut bits = vec![0; servers.div_ceil(8)];
        signatures.keys().for_each(|signer| bits[signer / 8] |= 1 << (signer % 8));
        wire::encode(self)
            .into_iter()
            .chain(bits)
            .chain(signatures.values().flat_map(|signature| signature.0))
            .collect()
    }
}

impl HeaderDomain {
    /// For a network's first history.
    pub fn new(founding: &Genesis) -> Self {
        Self::of(founding.id().into())
    }

    pub fn of(history: History) -> Self {
        let mut prefix = Vec::new();
        wire::put_bytes(&mut prefix, &[&history.namespace(), b"_HEADER".as_slice()].concat());
        Self(prefix)
    }

    /// The bytes to sign.
    pub fn message(&self, header: &HeaderId) -> Vec<u8> {
        [self.0.clone(), wire::encode(header)].concat()
    }
}
