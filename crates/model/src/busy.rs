//! How servers say that they are overloaded, in a way that one of them cannot say it for the rest.

use crate::{Domain, Hash, SecretKey, Signature, Timestamp, digest, wire};
use borsh::{BorshDeserialize, BorshSerialize};

/// What a server has too many of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Excess {
    Queries,
    Writes,
}

/// A voter's word that it was refusing these at that time. It never makes a phone accept anything, only stop asking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BusyNote {
    pub server: u16,
    pub excess: Excess,
    pub time: Timestamp,
    pub signature: Signature,
}

impl BusyNote {
    pub fn sign(network: Hash, server: u16, key: &SecretKey, excess: Excess, time: Timestamp) -> Self {
        Self { server, excess, time, signature: key.sign(&message(network, excess, time).0) }
    }

    /// What its signature must be on.
    pub fn message(&self, network: Hash) -> Hash {
        message(network, self.excess, self.time)
    }
}

fn message(network: Hash, excess: Excess, time: Timestamp) -> Hash {
    digest(Domain::Busy, &wire::encode(&(network, excess, time)))
}
