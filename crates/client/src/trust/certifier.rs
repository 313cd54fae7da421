//! Checks each header's signatures once.
//!
//! They cost ten times what a page's proof does, and every reply for a quarter of a second has the same header.
//! Phones in one process likewise share the stamps on a batch of nonces, and the notes of a backlog.

use std::sync::RwLock;
use troth_model::{BacklogNote, Header, Height, Network, Nonce, TimeReading, Timestamp};
use troth_verify::{CertifiedHeader, Rejection, Stamped, TrustAnchor};

/// How many of the latest heights are kept.
const RECENT: usize = 64;
/// How many batches of nonces are kept. The replies of one batch come close together.
const BATCHES: usize = 256;
const NOTES: usize = 256;

/// A network's [`TrustAnchor`], and the headers that it certified lately. Any number of clients may share one.
#[derive(Debug)]
pub struct Certifier {
    trust: TrustAnchor,
    recent: [RwLock<Option<CertifiedHeader>>; RECENT],
    batches: [RwLock<Option<Stamped>>; BATCHES],
    notes: [RwLock<Option<BacklogNote>>; NOTES],
}

impl Certifier {
    pub fn new(network: &Network) -> Result<Self, Rejection> {
        let (recent, batches) = ([const { RwLock::new(None) }; RECENT], [const { RwLock::new(None) }; BATCHES]);
        Ok(Self { trust: TrustAnchor::new(network)?, recent, batches, notes: [const { RwLock::new(None) }; NOTES] })
    }

    pub fn trust(&self) -> &TrustAnchor {
        &self.trust
    }

    /// A header that is already known keeps the certificate that it first came with, and this one is not read.
    pub fn certify(&self, header: Header, certificate: &[u8]) -> Result<CertifiedHeader, Rejection> {
        let height = header.height;
        if let Some(known) = self.known_at(height).filter(|known| *known.header() == header) {
            return Ok(known);
        }
        let certified = self.trust.certify(header, certificate)?;
        let mut slot = self.slot(height).write().expect("nothing panics under this lock");
        // The first header at a height stays, so that a second is seen to be a fork.
        if slot.as_ref().is_none_or(|kept| kept.header().height < height) {
            *slot = Some(certified.clone());
        }
        Ok(certified)
    }

    /// The latest that the network's time can have been when `nonce` was drawn.
    pub(crate) fn time(&self, nonce: Nonce, reading: &TimeReading) -> Result<Timestamp, Rejection> {
        let slot = &self.batches[reading.stamps.first().map_or(0, |stamp| usize::from(stamp.signature.0[0]) % BATCHES)];
        let covers = |known: &Stamped| known.covers(nonce, reading);
        if !slot.read().expect("nothing panics under this lock").as_ref().is_some_and(covers) {
            let stamped = self.trust.check_time(nonce, reading)?;
            *slot.write().expect("nothing panics under this lock") = Some(stamped);
        }
        Ok(reading.latest())
    }

    pub(crate) fn is_signed(&self, note: &BacklogNote) -> bool {
        let slot = &self.notes[usize::from(note.signature.0[0]) % NOTES];
        if slot.read().expect("nothing panics under this lock").as_ref() != Some(note) {
            if !note.is_signed(self.trust.id(), self.trust.committee()) {
                return false;
            }
            *slot.write().expect("nothing panics under this lock") = Some(note.clone());
        }
        true
    }

    pub(crate) fn known_at(&self, height: Height) -> Option<CertifiedHeader> {
        let slot = self.slot(height).read().expect("nothing panics under this lock");
        slot.as_ref().filter(|kept| kept.header().height == height).cloned()
    }

    fn slot(&self, height: Height) -> &RwLock<Option<CertifiedHeader>> {
        &self.recent[(height.0 % RECENT as u64) as usize]
    }
}
