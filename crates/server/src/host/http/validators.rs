//! How a validator proves over HTTP who it is, so that its state sync does not compete with strangers.
//!
//! It signs the network, the recipient's key and the time. The credential buys only a share of the recipient's
//! resources, never trust. A faulty recipient cannot use it elsewhere, and an eavesdropper only for a few minutes.

use axum::http::{HeaderMap, header::AUTHORIZATION};
use std::time::{Duration, UNIX_EPOCH};
use troth_model::{Committee, Founding, Hash, PublicKey, SecretKey, Signature, Timestamp, wire};

use crate::Error;

const SCHEME: &str = "Validator ";
/// Either way. A validator whose clock is further out is served as a stranger.
const AGE_MAX: Duration = Duration::from_secs(300);

/// The committee, as one of its validators sees it.
#[derive(Clone)]
pub struct Validators {
    network: Hash,
    committee: Committee,
    pub own: u16,
    key: SecretKey,
}

impl Validators {
    pub fn new(founding: &Founding, key: &SecretKey) -> Result<Self, Error> {
        let committee = founding.committee.clone();
        let own = committee.0.iter().position(|&member| member == key.public()).ok_or(Error::Outsider(key.public()))?;
        Ok(Self { network: founding.id(), committee, own: own as u16, key: key.clone() })
    }

    pub fn count(&self) -> usize {
        self.committee.0.len()
    }

    /// The `Authorization` header that this validator sends to another. `None` if the recipient is a mirror.
    pub fn credential(&self, recipient: usize) -> Option<String> {
        self.credential_at(recipient, now())
    }

    /// The number of the validator that made a request. `None` if it has no credential, or a bad one.
    pub fn authenticate(&self, headers: &HeaderMap) -> Option<usize> {
        let credential = hex::decode(headers.get(AUTHORIZATION)?.to_str().ok()?.strip_prefix(SCHEME)?).ok()?;
        let (sender, time, signature): (u16, Timestamp, Signature) =
            wire::decode(&credential, 128, "credential").ok()?;
        let is_recent = time.0.abs_diff(now().0) <= AGE_MAX.as_millis() as u64;
        let message = self.message(self.key.public(), time);
        (is_recent && self.committee.0.get(usize::from(sender))?.signed(&message, &signature)).then_some(sender.into())
    }

    fn credential_at(&self, recipient: usize, time: Timestamp) -> Option<String> {
        let signature = self.key.sign(&self.message(*self.committee.0.get(recipient)?, time));
        Some(format!("{SCHEME}{}", hex::encode(wire::encode(&(self.own, time, signature)))))
    }

    fn message(&self, recipient: PublicKey, time: Timestamp) -> Vec<u8> {
        wire::encode(&(*b"troth state sync ", self.network, recipient, time))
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

    /// A committee of three.
    pub fn seen_by(own: u16) -> Validators {
        Validators {
            network: Hash::default(),
            committee: Committee((0..3).map(|n| key(n).public()).collect()),
            own,
            key: key(own),
        }
    }

    #[test]
    fn a_credential_counts_only_from_its_signer_for_its_recipient_and_network_and_for_a_while() {
        let check = |credential: Option<String>| {
            seen_by(0).authenticate(&HeaderMap::from_iter([(AUTHORIZATION, credential?.parse().unwrap())]))
        };
        assert_eq!(check(seen_by(1).credential(0)), Some(1));
        for (fault, credential) in [
            ("another's key", Validators { key: key(2), ..seen_by(1) }.credential(0)),
            ("no such validator", seen_by(9).credential(0)),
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
