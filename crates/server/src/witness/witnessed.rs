//! The newest header of a witness, and the proofs of the epochs that lead to it.
//!
//! Dates order the headers of one history, and proofs order histories. A history that was given up may be dated after the one
//! that replaced it, since the operators may have restarted to escape wrong dates.

use std::{fs, io, path::Path, sync::Arc};
use troth_model::{EpochProof, Hash};
use troth_node::veto::Evidence;
use troth_verify::TrustAnchor;

use super::header_file::HeaderFile;
use crate::{
    Error,
    folder::{WITNESSED, WITNESSED_EPOCHS, cannot},
    membership::roster::{continues, shared_epochs},
};

pub struct Witnessed {
    file: HeaderFile,
    newest: Option<Evidence>,
    /// What it was certified under. `servers.json` may be deleted, or may go on to another history.
    trust: Arc<TrustAnchor>,
    /// The [start](TrustAnchor::epoch_start) of the newest epoch in the file of proofs.
    saved_start: Hash,
}

impl Witnessed {
    /// Earlier releases saved no proofs, so those that are `known` serve if they fit the header.
    pub fn open(dir: &Path, known: &Arc<TrustAnchor>) -> Result<Self, Error> {
        let ((file, newest), path) = (HeaderFile::open(dir, WITNESSED, known.id())?, dir.join(WITNESSED_EPOCHS));
        let bytes = match fs::read(&path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Vec::new(),
            read => read.map_err(cannot("read", &path))?,
        };
        let first = Arc::new(known.as_of(0));
        let saved = first.follow(&EpochProof::decode_all(&bytes).unwrap_or_default()).map_or(first.clone(), Arc::new);
        let fits = |trust: &&Arc<TrustAnchor>| newest.as_ref().is_some_and(|own| holds_under(trust, own));
        let trust = [&saved, known].into_iter().find(fits).unwrap_or(&first).clone();
        Ok(Self { file, newest, trust, saved_start: saved.epoch_start() })
    }

    pub fn newest(&self) -> Option<&Evidence> {
        self.newest.as_ref()
    }

    /// See [`HeaderFile::place`].
    pub fn place(&self) -> String {
        self.file.place()
    }

    /// Its own proofs if they go beyond the `known` ones, and otherwise those.
    pub fn longest(&self, known: Arc<TrustAnchor>) -> Arc<TrustAnchor> {
        if continues(&self.trust, &known) { self.trust.clone() } else { known }
    }

    /// Whether `offered` is to take the place of its header, if it holds under the `known` proofs.
    ///
    /// If both chains have restarted since they parted, the proofs cannot order them. The one that `is_running` then wins.
    pub fn is_before(&self, offered: &Evidence, known: &TrustAnchor, is_running: bool) -> bool {
        let Some(own) = self.newest.as_ref().filter(|own| own.header.time >= offered.header.time) else { return true };
        let parted = shared_epochs(&self.trust, known).min(own.header.epoch);
        known.restart_since(parted).is_some()
            && (is_running || self.trust.as_of(own.header.epoch).restart_since(parted).is_none())
            && !holds_under(known, own)
    }

    pub fn replace(&mut self, newest: Evidence, trust: Arc<TrustAnchor>) {
        (self.newest, self.trust) = (Some(newest), trust);
    }

    /// The proofs come first, so that a power cut leaves no header without them.
    pub async fn save(&mut self) -> Result<(), Error> {
        let Some(newest) = &self.newest else { return Ok(()) };
        if self.trust.epoch() > 0 && self.saved_start != self.trust.epoch_start() {
            self.file.write_beside(WITNESSED_EPOCHS, EpochProof::encode_all(self.trust.proofs())).await?;
            self.saved_start = self.trust.epoch_start();
        }
        self.file.keep(newest).await
    }
}

pub fn holds_under(trust: &TrustAnchor, evidence: &Evidence) -> bool {
    trust.certify(evidence.header.clone(), &evidence.certificate).is_ok()
}
