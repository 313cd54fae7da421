//! From what a client takes on trust to a header that it can rely on.
//!
//! A certificate holds the signatures that a quorum made once each had executed the header's block. [`HeaderId`] has its bytes.

use crate::Rejection;
use std::sync::Arc;
use troth_model::{
    Catalogue, Committee, Domain, Founding, Hash, Header, HeaderDomain, HeaderId, Malformed, Network, PublicKey,
    Signature, StampDomain, digest, wire::Reader,
};

/// A network's founding, checked for consistency. It is all that is believed without proof.
#[derive(Clone, Debug)]
pub struct TrustAnchor {
    id: Hash,
    validators: Validators,
    catalogue: Arc<Catalogue>,
    pub(crate) stamp_domain: StampDomain,
}

/// The committee of one epoch, as the signers of its headers. Servers check each other's signatures with this too, so
/// no server can be made to serve a certificate that clients refuse.
#[derive(Clone, Debug)]
pub struct Validators {
    epoch: u64,
    committee: Committee,
    domain: HeaderDomain,
}

/// A header that a quorum has signed. Cloning one is cheap.
#[derive(Clone, Debug)]
pub struct CertifiedHeader(Arc<Evidence>);

#[derive(Debug)]
struct Evidence {
    header: Header,
    hash: Hash,
    certificate: Vec<u8>,
    signers: Vec<usize>,
}

impl TrustAnchor {
    pub fn new(network: &Network) -> Result<Self, Rejection> {
        let Network { id, founding, catalogue, .. } = network;
        let keys = &founding.committee.0;
        if *id != founding.id() {
            return Err(Rejection::BadNetwork("its id is not that of its founding"));
        }
        if keys.is_empty() || !keys.is_sorted_by(|a, b| a < b) || keys.iter().any(PublicKey::is_weak) {
            return Err(Rejection::BadNetwork("its committee's keys are not sound, distinct and sorted"));
        }
        if digest(Domain::Catalogue, catalogue) != founding.catalogue {
            return Err(Rejection::BadNetwork("its catalogue is not the one it was founded with"));
        }
        let catalogue = Catalogue::decode(catalogue).map_err(Rejection::of_proven_catalogue)?;
        let validators = Validators::first(founding);
        Ok(Self { id: *id, validators, catalogue: catalogue.into(), stamp_domain: StampDomain::new(founding) })
    }

    pub fn certify(&self, header: Header, certificate: &[u8]) -> Result<CertifiedHeader, Rejection> {
        if header.network != self.id {
            return Err(Rejection::OtherNetwork(header.network));
        }
        let id = header.id();
        let signers = self.validators.check_certificate(&id, certificate)?;
        Ok(CertifiedHeader(Arc::new(Evidence { header, hash: id.hash, certificate: certificate.to_vec(), signers })))
    }

    pub fn id(&self) -> Hash {
        self.id
    }

    pub fn committee(&self) -> &Committee {
        self.validators.committee()
    }

    /// The first catalogue.
    pub fn catalogue(&self) -> &Arc<Catalogue> {
        &self.catalogue
    }
}

impl Validators {
    pub fn first(founding: &Founding) -> Self {
        Self::of(founding, 0, founding.committee.clone())
    }

    /// The caller vouches that this is the committee of `epoch`.
    pub fn of(founding: &Founding, epoch: u64, committee: Committee) -> Self {
        Self { epoch, committee, domain: HeaderDomain::new(founding) }
    }

    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    pub fn has_signed(&self, server: usize, header: &HeaderId, signature: &Signature) -> bool {
        let key = self.committee.0.get(server).filter(|_| header.epoch == self.epoch);
        key.is_some_and(|key| key.signed(&self.domain.message(header), signature))
    }

    /// Returns the signers' numbers, in order.
    pub fn check_certificate(&self, header: &HeaderId, certificate: &[u8]) -> Result<Vec<usize>, Rejection> {
        if header.epoch != self.epoch {
            return Err(Rejection::OtherEpoch(header.epoch));
        }
        let mut reader = Reader(certificate);
        if reader.get::<HeaderId>("certificate")? != *header {
            return Err(Rejection::OtherHeader);
        }
        let signers = self.read_signers(&mut reader)?;
        if signers.len() < self.committee.quorum() {
            return Err(Rejection::TooFewSigners { got: signers.len(), quorum: self.committee.quorum() });
        }
        let message = self.domain.message(header);
        let mut batch = Vec::new();
        for &signer in &signers {
            batch.push((self.committee.0[signer], &message[..], reader.get("certificate")?));
        }
        match PublicKey::first_bad_signature(&batch) {
            Some(bad) => Err(Rejection::BadSignature(signers[bad])),
            None => Ok(signers),
        }
    }

    /// Signers are bits, so none can be counted twice. One signature for each must follow, and nothing else.
    fn read_signers(&self, reader: &mut Reader) -> Result<Vec<usize>, Malformed> {
        let servers = self.committee.0.len();
        let bits = reader.take(servers.div_ceil(8))?;
        let signers: Vec<usize> = (0..8 * bits.len()).filter(|n| bits[n / 8] >> (n % 8) & 1 == 1).collect();
        let is_sound =
            signers.iter().all(|&signer| signer < servers) && reader.0.len() == signers.len() * size_of::<Signature>();
        if is_sound { Ok(signers) } else { Err(Malformed("certificate: its list of signers")) }
    }
}

impl CertifiedHeader {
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
