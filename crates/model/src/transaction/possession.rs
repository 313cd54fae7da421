//! Proof of possession: a new key's signature that it is meant to write for one member of one network.
//!
//! A grant must carry one. Otherwise a rival who saw a staff member's public key could grant it first, and any member
//! could fill `troth_keys` with keys of its own design that nobody holds.

use crate::{Hash, PublicKey, SecretKey, Signature, wire};

impl SecretKey {
    pub fn prove_possession(&self, network: Hash, member: i64) -> Signature {
        self.sign(&message(network, member, self.public()))
    }
}

impl PublicKey {
    pub fn is_possessed(&self, network: Hash, member: i64, proof: &Signature) -> bool {
        self.signed(&message(network, member, *self), proof)
    }
}

/// Its prefix is not a transaction's, so neither signature can pass for the other.
fn message(network: Hash, member: i64, key: PublicKey) -> Vec<u8> {
    [b"troth key possession ".as_slice(), &wire::encode(&(network, member, key))].concat()
}
