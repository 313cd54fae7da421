//! Checks the signatures of each header and of each epoch's proof once.
//!
//! They cost ten times what a page's proof does, and every reply for a quarter of a second has the same header.
//! Phones in one process likewise share the stamps on a batch of nonces, and the notes of a backlog.

use super::cross_checks::CrossChecks;
use std::sync::{Arc, RwLock};
use troth_model::{
    BacklogNote, Cache, Catalogue, EpochProof, Header, Height, Network, Nonce, PublicKey, Reply, TimeReading, Timestamp,
};
use troth_verify::{CertifiedHeader, Rejection, Stamped, TrustAnchor};

/// How many of the latest heights are kept.
const RECENT: usize = 64;
/// How many batches of nonces are kept. The replies of one batch come close together.
const BATCHES: usize = 256;
const NOTES: usize = 256;

/// A network's [`TrustAnchor`], and the headers that it certified lately. Any number of clients may share one.
#[derive(Debug)]
pub struct SignatureCache {
    /// As `network.json` has it.
    listed: TrustAnchor,
    newest: RwLock<Arc<TrustAnchor>>,
    pub(crate) cross_checks: CrossChecks,
    /// The keys of the publishers that `network.json` names.
    pub(crate) publishers: Vec<PublicKey>,
    pub(crate) caches: Vec<Cache>,
    recent: [RwLock<Option<CertifiedHeader>>; RECENT],
    batches: [RwLock<Option<Stamped>>; BATCHES],
    notes: [RwLock<Option<BacklogNote>>; NOTES],
}

impl SignatureCache {
    pub fn new(network: &Network) -> Result<Self, Rejection> {
        let (recent, batches) = ([const { RwLock::new(None) }; RECENT], [const { RwLock::new(None) }; BATCHES]);
        let (listed, notes) = (TrustAnchor::new(network)?, [const { RwLock::new(None) }; NOTES]);
        let newest = RwLock::new(listed.clone().into());
        Ok(Self {
            listed,
            newest,
            cross_checks: CrossChecks::default(),
            publishers: network.publishers.iter().map(|publisher| publisher.key).collect(),
            caches: network.caches.clone(),
            recent,
            batches,
            notes,
        })
    }

    /// The anchor of the newest epoch that any of its clients knows.
    pub fn trust(&self) -> Arc<TrustAnchor> {
        self.newest.read().expect("nothing panics under this lock").clone()
    }

    /// The anchor that `network.json` holds, whose committee its addresses belong to.
    pub fn listed(&self) -> &TrustAnchor {
        &self.listed
    }

    /// The network's first catalogue.
    pub fn catalogue(&self) -> &Arc<Catalogue> {
        self.listed.catalogue()
    }

    /// Moves on to the epoch that `proofs` lead to. See [`TrustAnchor::follow`].
    pub fn follow(&self, proofs: &[EpochProof]) -> Result<(), Rejection> {
        loop {
            let known = self.trust();
            if proofs.iter().all(|proof| proof.header.epoch < known.epoch()) {
                return known.check_history(proofs);
            }
            // Outside the lock, so that a liar's proofs hold up no other request.
            let followed = known.follow(proofs)?;
            let mut newest = self.newest.write().expect("nothing panics under this lock");
            if Arc::ptr_eq(&newest, &known) {
                *newest = followed.into();
                return Ok(());
            }
        }
    }

    /// Follows the proofs of epochs that `reply` carries, and certifies its header.
    pub fn certify_reply(&self, reply: &Reply) -> Result<CertifiedHeader, Rejection> {
        self.follow(&EpochProof::decode_all(reply.epochs)?)?;
        self.certify(reply.header.clone(), reply.certificate)
    }

    /// A header that is already known keeps the certificate that it first came with, and this one is not read.
    pub fn certify(&self, header: Header, certificate: &[u8]) -> Result<CertifiedHeader, Rejection> {
        let trust = self.trust();
        let height = header.height;
        if let Some(known) = self.known_at(height).filter(|known| *known.header() == header) {
            // Its epoch may have been found to end below it.
            return trust.check_place(&header).map(|()| known);
        }
        let certified = trust.certify(header, certificate)?;
        let mut slot = self.slot(height).write().expect("nothing panics under this lock");
        // The first header at a height stays, so that a second is seen to be a fork.
        if slot.as_ref().is_none_or(|kept| kept.header().height < height) {
            *slot = Some(certified.clone());
        }
        Ok(certified)
    }

    /// The latest that the network's time can have been when `nonce` was drawn.
    pub(crate) fn time(&self, nonce: Nonce, reading: &TimeReading) -> Result<Timestamp, Rejection> {
        let trust = self.trust();
        trust.check_epoch_of(reading)?;
        let slot = &self.batches[reading.stamps.first().map_or(0, |stamp| usize::from(stamp.signature.0[0]) % BATCHES)];
        let covers = |known: &Stamped| known.covers(nonce, reading);
        if !slot.read().expect("nothing panics under this lock").as_ref().is_some_and(covers) {
            let stamped = trust.check_time(nonce, reading)?;
            *slot.write().expect("nothing panics under this lock") = Some(stamped);
        }
        Ok(reading.latest())
    }

    pub(crate) fn is_signed(&self, note: &BacklogNote) -> bool {
        let slot = &self.notes[usize::from(note.signature.0[0]) % NOTES];
        if slot.read().expect("nothing panics under this lock").as_ref() != Some(note) {
            if !note.is_signed(self.listed.id(), self.trust().committee()) {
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
