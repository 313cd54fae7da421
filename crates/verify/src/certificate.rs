//! Whether a quorum of one epoch's committee has signed a header.
//!
//! A certificate holds the signatures that a quorum made once each had executed the header's block. [`HeaderId`] has its bytes.

use crate::Rejection;
use std::sync::Arc;
use troth_model::{
    Committee, EpochProof, Genesis, Hash, Header, HeaderDomain, HeaderId, History, Malformed, PublicKey, Signature,
    wire::Reader,
};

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
    ends_epoch: bool,
    history: History,
    epoch_proofs: Arc<[EpochProof]>,
}

impl Validators {
    pub fn first(founding: &Genesis) -> Self {
        Self::of(founding.id().into(), 0, founding.committee.clone())
    }

    /// The caller vouches that this is the committee of `epoch`.
    pub fn of(history: History, epoch: u64, committee: Committee) -> Self {
        Self { epoch, committee, domain: HeaderDomain::of(history) }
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
    pub(crate) fn new(
        header: Header,
        certificate: &[u8],
        signers: Vec<usize>,
        ends_epoch: bool,
        epoch_proofs: Arc<[EpochProof]>,
    ) -> Self {
        let (hash, certificate) = (header.hash(), certificate.to_vec());
        let history = History::after(header.network, &epoch_proofs).past(&header);
        Self(Arc::new(Evidence { header, hash, certificate, signers, ends_epoch, history, epoch_proofs }))
    }

    /// Whether it is the last header of its epoch.
    pub fn ends_epoch(&self) -> bool {
        self.0.ends_epoch
    }

    /// A restart header is of the history that it begins.
    pub fn history(&self) -> History {
        self.0.history
    }

    /// The proofs that lead from the founding to the committee that signed it.
    pub fn epoch_proofs(&self) -> &[EpochProof] {
        &self.0.epoch_proofs
    }

    pub fn header(&self) -> &Header {
        &self.0.header
    }

    pub fn hash(&self) -> Hash {
        self.0.hash
    }

    pub fn certificate(&self) -> &[u8] {
        &self.0.certificate
    }

    /// Server numbers in the committee of its epoch, in order.
    pub fn signers(&self) -> &[usize] {
        &self.0.signers
    }
}
