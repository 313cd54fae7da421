//! Epochs: spans of blocks with one committee and one version of the rules.
//!
//! Every header's `next_committee` is the hash of an [`EpochConfig`]. All but an epoch's last header name their own epoch's.
//! The last names the next epoch's, so its certificate hands the chain over. No honest server signs a later header of that epoch.

use crate::{Committee, Domain, Genesis, Hash, Header, Malformed, Rules, Signature, digest, wire};
use borsh::{BorshDeserialize, BorshSerialize};

/// Who votes in an epoch, and under which rules.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochConfig {
    /// See [`Rules::version`]. It comes first, so that a program that cannot read the rest can still say why.
    pub rules: u16,
    pub number: u64,
    pub committee: Committee,
}

/// The last header of an epoch, its certificate, and the configuration that it names.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochProof {
    pub header: Header,
    pub certificate: Vec<u8>,
    pub next: EpochConfig,
}

impl EpochConfig {
    /// The largest committee that can end an epoch or begin one. The proof of that must fit in a row.
    pub const SERVERS_MAX: usize = 256;

    /// `rules` are those of the founding's catalogue.
    pub fn first(founding: &Genesis, rules: &Rules) -> Self {
        Self { rules: rules.version, number: 0, committee: founding.committee.clone() }
    }

    /// What `next_committee` holds. The founding fixes the rules of epoch 0, whose headers name only its committee.
    pub fn hash(&self) -> Hash {
        if self.number == 0 { self.committee.hash() } else { digest(Domain::Epoch, &wire::encode(self)) }
    }
}

impl EpochProof {
    pub const CERTIFICATE_BYTES_MAX: usize = 64 + EpochConfig::SERVERS_MAX * (size_of::<Signature>() + 1);
    pub const BYTES_MAX: usize = 256 + Self::CERTIFICATE_BYTES_MAX + EpochConfig::SERVERS_MAX * 32;

    /// For the proofs of all epochs in one file. With twelve servers it is room for over 3,000.
    pub const ALL_BYTES_MAX: usize = 4 << 20;

    /// One after another, with no count.
    pub fn encode_all(proofs: &[Self]) -> Vec<u8> {
        proofs.iter().flat_map(wire::encode).collect()
    }

    pub fn decode_all(bytes: &[u8]) -> Result<Vec<Self>, Malformed> {
        if bytes.len() > Self::ALL_BYTES_MAX {
            return Err(Malformed("proofs of epochs: they are too long"));
        }
        let mut reader = wire::Reader(bytes);
        std::iter::from_fn(|| (!reader.0.is_empty()).then(|| reader.get("proof of an epoch"))).collect()
    }

    /// Whether the header names `next` as the epoch after its own. It says nothing of the certificate.
    pub fn is_consistent(&self) -> bool {
        let Self { header, next, .. } = self;
        let named = if header.is_restart() { crate::History::name_from(header.block, next) } else { next.hash() };
        header.epoch.checked_add(1) == Some(next.number) && header.next_committee == named
    }
}
