//! A member's signature that another member's own key be replaced, as after a theft.
//!
//! It names the old key, which never comes back, so it cannot be used twice.

use crate::{Domain, Hash, PublicKey, SecretKey, Signature, digest, wire};
use borsh::{BorshDeserialize, BorshSerialize};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Consent {
    pub key: PublicKey,
    pub signature: Signature,
}

impl Consent {
    pub fn new(key: &SecretKey, network: Hash, old: PublicKey, new: PublicKey) -> Self {
        Self { key: key.public(), signature: key.sign(&message(network, old, new)) }
    }

    /// Stands for the replacement in `troth_approvals`, as a proposal's id does for a proposal.
    pub fn subject(network: Hash, old: PublicKey, new: PublicKey) -> Hash {
        digest(Domain::Proposal, &message(network, old, new))
    }

    pub fn is_for(&self, network: Hash, old: PublicKey, new: PublicKey) -> bool {
        self.key.signed(&message(network, old, new), &self.signature)
    }
}

/// As `REPLACE KEY` takes it.
impl fmt::Display for Consent {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}{}", self.key, self.signature)
    }
}

/// Its prefix is that of no other signature, so none can pass for this one.
fn message(network: Hash, old: PublicKey, new: PublicKey) -> Vec<u8> {
    [b"troth key replacement ".as_slice(), &wire::encode(&(network, old, new))].concat()
}
