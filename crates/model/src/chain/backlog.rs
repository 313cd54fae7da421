//! How one server proves that the network is refusing a member's writes, so that the client need not ask the others.

use crate::{Committee, Domain, Hash, SecretKey, Signature, Signer, Timestamp, digest, wire};
use borsh::{BorshDeserialize, BorshSerialize};

/// A validator's word that, at that time, it held more of these signers' transactions than blocks would soon take.
/// It never makes a client accept anything. It can only stop one from sending a write to more servers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BacklogNote {
    pub server: u16,
    pub time: Timestamp,
    pub signers: Vec<Signer>,
    pub signature: Signature,
}

/// What the refusal of a write may carry.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BacklogProof {
    /// In ascending order of their servers.
    pub notes: Vec<BacklogNote>,
    /// A [`crate::Reply`] to [`Signer::query`], since a client cannot take a server's word for whose key it holds.
    pub key_reply: Vec<u8>,
}

impl BacklogNote {
    pub const SIGNERS_MAX: usize = 128;
    pub const BYTES_MAX: usize = 80 + 9 * Self::SIGNERS_MAX;

    pub fn sign(network: Hash, server: u16, key: &SecretKey, time: Timestamp, signers: Vec<Signer>) -> Self {
        let signature = key.sign(&message(network, time, &signers).0);
        Self { server, time, signers, signature }
    }

    pub fn is_signed(&self, network: Hash, committee: &Committee) -> bool {
        let key = committee.0.get(usize::from(self.server));
        key.is_some_and(|key| key.signed(&message(network, self.time, &self.signers).0, &self.signature))
    }
}

impl BacklogProof {
    /// Of 2f + 1 validators, more than f are honest. Faulty ones could arrange a backlog at a single honest validator,
    /// by passing a member's writes to that one alone.
    pub fn notes_needed(committee: &Committee) -> usize {
        2 * committee.faults() + 1
    }
}

fn message(network: Hash, time: Timestamp, signers: &[Signer]) -> Hash {
    digest(Domain::Busy, &wire::encode(&(network, time, signers)))
}
