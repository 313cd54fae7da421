//! Two certified headers that cannot be in one history.
//!
//! Any two quorums share an honest server, so a fork takes more liars than the network can bear. Nothing that it signs
//! can be believed afterwards.

use crate::{CertifiedHeader, Rejection, TrustAnchor, past_header};
use std::fmt;
use troth_model::{
    Catalogue, EpochProof, Header, Malformed, Reply,
    wire::{self, Reader},
};

/// Evidence that convinces anyone who holds the network's file. Only true evidence can be made.
#[derive(Clone, Debug)]
pub struct Fork {
    earlier: CertifiedHeader,
    later: CertifiedHeader,
    /// These two are empty unless it takes a lookup to show what came before `later`.
    catalogue: Vec<u8>,
    lineage: Vec<u8>,
}

impl Fork {
    pub const BYTES_MAX: usize =
        Catalogue::BYTES_MAX + Reply::LINEAGE_BYTES_MAX + EpochProof::ALL_BYTES_MAX + (32 << 10);

    /// What two headers show by themselves, which is nothing if there are heights between them, unless one ends an epoch.
    /// Headers of two named histories are no fork, since the restart between them was declared.
    pub fn between(one: &CertifiedHeader, other: &CertifiedHeader) -> Option<Self> {
        if one.history() != other.history() {
            return None;
        }
        let (earlier, later) = if one.header().height <= other.header().height { (one, other) } else { (other, one) };
        let (first, second) = (earlier.header(), later.header());
        // No header of an epoch is above its last, or dated as late.
        let is_past_end = earlier.ends_epoch() || later.ends_epoch() && first.time >= second.time;
        if first.epoch == second.epoch && first.height < second.height && is_past_end {
            return Some(Self::new(earlier, later, &[], &[]));
        }
        let rival = match later.header().height.0 - earlier.header().height.0 {
            0 => later.hash(),
            1 => later.header().parent,
            _ => return None,
        };
        (rival != earlier.hash()).then(|| Self::new(earlier, later, &[], &[]))
    }

    /// Compares a `header` that was believed before its epoch was known to have ended with the last header of that epoch.
    pub fn at_epoch_end(header: &CertifiedHeader, trust: &TrustAnchor) -> Option<Self> {
        let last = trust.proof(header.header().epoch).filter(|_| trust.check_place(header.header()).is_err())?;
        Self::between(header, &trust.certify(last.header.clone(), &last.certificate).ok()?)
    }

    /// Checks a reply's [`Reply::lineage`]. `None` proves that `earlier` is in the history of `later`.
    pub fn by_lineage(
        earlier: &CertifiedHeader,
        later: &CertifiedHeader,
        catalogue: &Catalogue,
        lineage: &[u8],
    ) -> Result<Option<Self>, Rejection> {
        let height = earlier.header().height;
        if later.header().height < height {
            return Err(Rejection::NotYet(later.header().height));
        }
        if !later.header().needs_lineage_to(height) {
            return Ok(Self::between(earlier, later));
        }
        let found = past_header(height, later, catalogue, lineage)?;
        let evidence = || Self::new(earlier, later, &catalogue.with_proof(found.tries()), lineage);
        Ok((found.as_ref() != Some(earlier.header())).then(evidence))
    }

    fn new(earlier: &CertifiedHeader, later: &CertifiedHeader, catalogue: &[u8], lineage: &[u8]) -> Self {
        Self { earlier: earlier.clone(), later: later.clone(), catalogue: catalogue.into(), lineage: lineage.into() }
    }

    pub fn earlier(&self) -> &CertifiedHeader {
        &self.earlier
    }

    /// It is at the same height, or else its history has another header at that height.
    pub fn later(&self) -> &CertifiedHeader {
        &self.later
    }

    /// There are none if the two are of different epochs, whose numbers name different servers.
    pub fn signers_of_both(&self) -> Vec<usize> {
        if self.earlier.header().epoch != self.later.header().epoch {
            return Vec::new();
        }
        self.earlier.signers().iter().copied().filter(|signer| self.later.signers().contains(signer)).collect()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for header in [&self.earlier, &self.later] {
            wire::put(&mut bytes, header.header());
            wire::put_bytes(&mut bytes, header.certificate());
        }
        wire::put_bytes(&mut bytes, &self.catalogue);
        wire::put_bytes(&mut bytes, &self.lineage);
        let newer = if self.earlier.header().epoch > self.later.header().epoch { &self.earlier } else { &self.later };
        bytes.extend(EpochProof::encode_all(newer.epoch_proofs()));
        bytes
    }

    /// Checks all of it again.
    pub fn decode(bytes: &[u8], trust: &TrustAnchor) -> Result<Self, Rejection> {
        if bytes.len() > Self::BYTES_MAX {
            return Err(Malformed("evidence: it is too long").into());
        }
        let mut reader = Reader(bytes);
        let mut signed = || Ok::<(Header, _), Malformed>((reader.get("header")?, reader.bytes()?));
        let (earlier, later) = (signed()?, signed()?);
        let (catalogue, lineage) = (reader.bytes()?, reader.bytes()?);
        // Each header is judged as by a client in its epoch, since one of them may be beyond that epoch's end.
        let trust = trust.as_of(0).follow(&EpochProof::decode_all(reader.0)?)?;
        let certify = |(header, certificate): (Header, _)| trust.as_of(header.epoch).certify(header, certificate);
        let (earlier, later) = (certify(earlier)?, certify(later)?);
        let fork = match (catalogue, lineage) {
            // Anyone could otherwise pass off a declared restart as a fork.
            _ if earlier.history() != later.history() => None,
            ([], []) => Self::between(&earlier, &later),
            _ => Self::by_lineage(&earlier, &later, &crate::catalogue(&later, catalogue)?, lineage)?,
        };
        fork.ok_or(Rejection::NoFork)
    }
}

impl fmt::Display for Fork {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [(height, hash), (later_height, later_hash)] =
            [&self.earlier, &self.later].map(|header| (header.header().height, header.hash()));
        if height == later_height {
            write!(f, "the servers signed two different headers at height {height}, {hash} and {later_hash}")
        } else {
            write!(
                f,
                "the servers signed {hash} at height {height}, and also {later_hash} at height {later_height}, which \
                 does not descend from it"
            )
        }
    }
}

impl std::error::Error for Fork {}
