//! How a validator proves over HTTP who it is, so that its state sync does not compete with strangers.
//!
//! It signs the network, the recipient's key, the time and a nonce. The credential buys only a share of the recipient's
//! resources, never trust. A faulty recipient cannot use it elsewhere. It counts only once, or an eavesdropper could
//! replay it on many connections, and so evict the validator from its own share.

use arc_swap::ArcSwap;
use axum::http::HeaderValue;
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};
use troth_model::{Committee, Hash, OverloadNote, PublicKey, SecretKey, Signature, Timestamp, wire};
use troth_verify::TrustAnchor;

const SCHEME: &str = "Validator ";
/// Either way. A validator whose clock is further out is served as a stranger.
const AGE_MAX: Duration = Duration::from_secs(300);
/// How many used credentials are remembered for each validator. One that is older than all of those does not count.
const USED_MAX: usize = 1024;

/// A credential's time and nonce.
type Serial = (Timestamp, u64);

/// The committee, as one of its validators sees it. Its clones share a change of committee.
#[derive(Clone)]
pub struct Validators {
    network: Hash,
    key: SecretKey,
    committee: Arc<ArcSwap<Committee>>,
    /// For each share, the newest credentials that have been used here. There is one for each validator at the start.
    used: Arc<[Mutex<BTreeSet<Serial>>]>,
}

impl Validators {
    pub fn new(trust: &TrustAnchor, key: &SecretKey) -> Self {
        let committee = trust.committee().clone();
        let used = committee.0.iter().map(|_| Mutex::default()).collect();
        Self { network: trust.id(), key: key.clone(), committee: ArcSwap::from_pointee(committee).into(), used }
    }

    pub fn follow(&self, committee: &Committee) {
        self.committee.store(committee.clone().into());
    }

    /// This validator's number, unless it has left.
    pub fn own(&self) -> Option<u16> {
        self.committee.load().0.iter().position(|&key| key == self.key.public()).map(|number| number as u16)
    }

    /// How many shares there are. If the committee has grown since the start, some validators share one.
    pub fn count(&self) -> usize {
        self.used.len()
    }

    /// The `Authorization` header that this validator sends to another. `None` if the recipient is a mirror.
    pub fn credential(&self, recipient: usize) -> Option<String> {
        self.credential_at(recipient, now())
    }

    /// This validator's word that so many of a hundred new visitors should stay away. `None` if it has left.
    pub fn overload_note(&self, percent: u8) -> Option<OverloadNote> {
        Some(OverloadNote::sign(self.network, self.own()?, &self.key, now(), percent))
    }

    /// The share of the validator that made a request. `None` if its credential is bad or used.
    pub fn authenticate(&self, authorization: &HeaderValue) -> Option<usize> {
        let credential = hex::decode(authorization.to_str().ok()?.strip_prefix(SCHEME)?).ok()?;
        let (sender, serial, signature): (u16, Serial, Signature) =
            wire::decode(&credential, 128, "credential").ok()?;
        let is_recent = serial.0.0.abs_diff(now().0) <= AGE_MAX.as_millis() as u64;
        let message = self.message(self.key.public(), serial);
        let sender = usize::from(sender);
        let is_signed = is_recent && self.committee.load().0.get(sender)?.signed(&message, &signature);
        let share = sender % self.count();
        (is_signed && self.use_once(share, serial)).then_some(share)
    }

    fn use_once(&self, sender: usize, serial: Serial) -> bool {
        let mut used = self.used[sender].lock();
        used.insert(serial) && (used.len() <= USED_MAX || used.pop_first() != Some(serial))
    }

    fn credential_at(&self, recipient: usize, time: Timestamp) -> Option<String> {
        let serial = (time, rand::random());
        let signature = self.key.sign(&self.message(*self.committee.load().0.get(recipient)?, serial));
        Some(format!("{SCHEME}{}", hex::encode(wire::encode(&(self.own()?, serial, signature)))))
    }

    fn message(&self, recipient: PublicKey, serial: Serial) -> Vec<u8> {
        wire::encode(&(*b"troth state sync ", self.network, recipient, serial))
    }
}

fn now() -> Timestamp {
    Timestamp(0).after(UNIX_EPOCH.elapsed().unwrap_or_default())
}

#[cfg(test)]
pub mod tests {
    use super::*;

    fn key(number: u16) -> SecretKey {
        SecretKey::from_seed([number as u8; 32])
    }

    fn committee(keys: impl IntoIterator<Item = SecretKey>) -> Arc<ArcSwap<Committee>> {
        ArcSwap::from_pointee(Committee(keys.into_iter().map(|key| key.public()).collect())).into()
    }

    /// A committee of three.
    pub fn seen_by(own: u16) -> Validators {
        Validators {
            network: Hash::default(),
            committee: committee((0..3).map(key)),
            key: key(own),
            used: (0..3).map(|_| Mutex::default()).collect(),
        }
    }

    fn check(recipient: &Validators, credential: Option<String>) -> Option<usize> {
        recipient.authenticate(&credential?.parse().unwrap())
    }

    #[test]
    fn a_credential_counts_only_once_even_after_it_is_forgotten() {
        let recipient = seen_by(0);
        let observed = seen_by(1).credential_at(0, Timestamp(now().0 - 1000));
        assert_eq!([(); 2].map(|()| check(&recipient, observed.clone())), [Some(1), None]);
        assert!((0..USED_MAX).all(|_| check(&recipient, seen_by(1).credential(0)) == Some(1)));
        assert_eq!(check(&recipient, observed), None);
        assert_eq!(recipient.used[1].lock().len(), USED_MAX);
    }

    #[test]
    fn a_credential_counts_only_from_its_signer_for_its_recipient_and_network_and_for_a_while() {
        let check = |credential| check(&seen_by(0), credential);
        assert_eq!(check(seen_by(1).credential(0)), Some(1));
        for (fault, credential) in [
            ("another's key", Validators { committee: committee([0, 2].map(key)), ..seen_by(2) }.credential(0)),
            ("no such validator", Validators { committee: committee((0..10).map(key)), ..seen_by(9) }.credential(0)),
            ("another recipient", seen_by(1).credential(2)),
            ("another network", Validators { network: Hash([1; 32]), ..seen_by(1) }.credential(0)),
            ("too old", seen_by(1).credential_at(0, Timestamp(now().0 - 400_000))),
            ("too new", seen_by(1).credential_at(0, Timestamp(u64::MAX))),
            ("malformed", Some(format!("{SCHEME}00"))),
        ] {
            assert_eq!(check(credential), None, "{fault}");
        }
    }
}
