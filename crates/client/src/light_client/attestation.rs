//! Asks a server for a publisher's [`Attestation`] along with another call. One that holds takes the place of a cross-check.

use crate::{Call, Client, LightClientOn, Platform};
use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};
use troth_model::{Attestation, Nonce};

/// The nonce that a call has carried, and where the device puts what came back for it.
pub(super) struct Asked(Nonce, Arc<OnceLock<String>>);

impl<D: Platform> LightClientOn<D> {
    /// Spares it a cross-check for `time`. The caller must know, without relying on the device's clock, that the committee of
    /// its `network.json` cannot retire before then. A page that has just fetched a publisher's file from its own host does.
    pub fn vouch_for_committee(&self, time: Duration) {
        let now = self.now();
        self.client().vouched = Some((now, time));
    }

    pub(super) fn has_publishers(&self) -> bool {
        !self.client().signature_cache.publishers.is_empty()
    }

    /// Adds the request for an attestation to `call`, if this client knows of any publisher.
    pub(super) fn ask_for_attestation(&self, call: &mut Call) -> Option<Asked> {
        let nonce = self.has_publishers().then(|| Nonce(self.platform.random()))?;
        let (path, flags) = call.target.split_once('?').unwrap_or((&call.target, ""));
        let separator = if flags.is_empty() { "" } else { "&" };
        call.target = [path, "?", Attestation::PARAMETER, "=", &hex::encode(nonce.0), separator, flags].concat();
        Some(Asked(nonce, call.attestation.insert(Arc::default()).clone()))
    }
}

impl Client {
    /// Whether one of its own publishers has said, since the call was made, that the newest epoch it knows has not ended.
    pub(super) fn is_attested(&self, asked: Option<Asked>) -> bool {
        let check = || {
            let Asked(nonce, slot) = asked?;
            let attestation = Attestation::decode(&hex::decode(slot.get()?.clone()).ok()?)?;
            let is_named = self.signature_cache.publishers.contains(&attestation.publisher);
            Some(is_named && attestation.covers(self.signature_cache.trust().epoch_start(), nonce))
        };
        check().unwrap_or(false)
    }
}
