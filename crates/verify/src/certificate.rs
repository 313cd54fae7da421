//! From what a phone takes on trust to a header that it can rely on.
//!
//! A certificate is the consensus engine's own finalization:
//!
//! ```text
//! proposal    = varint(epoch) varint(view) varint(parent view) header hash
//! certificate = proposal, u64be(n), one bit for each server (lowest first), varint(signers), their signatures
//! signed      = varint(length of domain) domain proposal          domain = namespace + "_FINALIZE"
//! ```

use crate::Rejection;
use std::sync::Arc;
use troth_model::{
    Catalogue, Committee, Hash, Header, Malformed, Network, PublicKey, StampDomain,
    wire::{self, Reader},
};

/// A network's founding, checked for consistency. It is all that is believed without proof.
#[derive(Clone, Debug)]
pub struct Trust {
    id: Hash,
    committee: Committee,
    catalogue: Arc<Catalogue>,
    /// What precedes a proposal in a vote to finalise it. Any other vote is for a block that may yet be abandoned.
    vote_prefix: Vec<u8>,
    pub(crate) stamp_domain: StampDomain,
}

/// A header that a quorum has finalised. Cloning one is cheap.
#[derive(Clone, Debug)]
pub struct Certified(Arc<Evidence>);

#[derive(Debug)]
struct Evidence {
    header: Header,
    hash: Hash,
    certificate: Vec<u8>,
    signers: Vec<usize>,
}

impl Trust {
    pub fn new(network: &Network) -> Result<Self, Rejection> {
        let Network { id, founding, catalogue, .. } = network;
        let keys = &founding.committee.0;
        if *id != founding.id() {
            return Err(Rejection::BadNetwork("its id is not that of its founding"));
        }
        if keys.is_empty() || !keys.is_sorted_by(|a, b| a < b) || keys.iter().any(PublicKey::is_weak) {
            return Err(Rejection::BadNetwork("its committee's keys are not sound, distinct and sorted"));
        }
        let catalogue = Catalogue::decode(catalogue).ok().filter(|catalogue| catalogue.hash() == founding.catalogue);
        let catalogue = catalogue.ok_or(Rejection::BadNetwork("its catalogue is not the one it was founded with"))?;
        let mut vote_prefix = Vec::new();
        wire::put_bytes(&mut vote_prefix, &[&founding.namespace(), b"_FINALIZE".as_slice()].concat());
        let (committee, stamp_domain) = (founding.committee.clone(), StampDomain::new(founding));
        Ok(Self { id: *id, committee, catalogue: catalogue.into(), vote_prefix, stamp_domain })
    }

    pub fn certify(&self, header: Header, certificate: &[u8]) -> Result<Certified, Rejection> {
        if header.network != self.id {
            return Err(Rejection::OtherNetwork(header.network));
        }
        if header.epoch != 0 {
            return Err(Rejection::OtherEpoch(header.epoch));
        }

        let (mut reader, hash) = (Reader(certificate), header.hash());
        let (finalised, proposal) = reader.spanned(|reader| {
            let (epoch, _view, _parent_view) = (reader.varint()?, reader.varint()?, reader.varint()?);
            Ok((epoch, reader.get::<Hash>("certificate")?))
        })?;
        if finalised != (header.epoch, hash) {
            return Err(Rejection::OtherHeader);
        }

        let signers = self.read_signers(&mut reader)?;
        if signers.len() < self.committee.quorum() {
            return Err(Rejection::TooFewSigners { got: signers.len(), quorum: self.committee.quorum() });
        }
        let vote = [&self.vote_prefix, proposal].concat();
        for &signer in &signers {
            if !self.committee.0[signer].signed(&vote, &reader.get("certificate")?) {
                return Err(Rejection::BadSignature(signer));
            }
        }
        reader.finish()?;
        Ok(Certified(Arc::new(Evidence { header, hash, certificate: certificate.to_vec(), signers })))
    }

    /// Signers are bits, so none can be counted twice.
    fn read_signers(&self, reader: &mut Reader) -> Result<Vec<usize>, Malformed> {
        let servers = self.committee.0.len();
        let (width, bits) = (reader.take(8)?, reader.take(servers.div_ceil(8))?);
        let signers: Vec<usize> = (0..8 * bits.len()).filter(|n| bits[n / 8] >> (n % 8) & 1 == 1).collect();
        let is_sound = width == (servers as u64).to_be_bytes()
            && signers.iter().all(|&signer| signer < servers)
            && reader.varint()? == signers.len() as u64;
        if is_sound { Ok(signers) } else { Err(Malformed("certificate: its list of signers")) }
    }

    pub fn id(&self) -> Hash {
        self.id
    }

    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    /// The first catalogue.
    pub fn catalogue(&self) -> &Arc<Catalogue> {
        &self.catalogue
    }
}

impl Certified {
    pub fn header(&self) -> &Header {
        &self.0.header
    }

    pub fn hash(&self) -> Hash {
        self.0.hash
    }

    pub fn certificate(&self) -> &[u8] {
        &self.0.certificate
    }

    /// Server numbers, in order.
    pub fn signers(&self) -> &[usize] {
        &self.0.signers
    }
}
