//! A message that travels through a relay, and the checks that keep the relay from forging or replaying it.
//!
//! The origin signs the message together with a nonce that the recipient chose, and with a sequence number. The recipient
//! accepts each number once, and draws a new nonce whenever either of the two has restarted. A relay can therefore only
//! delay or drop messages, as any network may.

pub mod fuzzing;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::DecodeExt;
use commonware_cryptography::{
    Blake3, Hasher, Signer, Verifier,
    ed25519::{PrivateKey, Signature},
};
use std::collections::BTreeSet;
use troth_model::wire;

use super::Channel;
use crate::PeerKey;

const SIGNATURE_BYTES: usize = 64;
/// How far a quick relay may be ahead of a slow one before the slow one's messages are dropped.
const REPLAY_WINDOW: usize = 4096;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Label {
    pub origin: u16,
    pub recipient: u16,
    pub nonce: u64,
    /// The origin draws this at each start.
    pub run: u64,
    pub sequence: u64,
    pub channel: u8,
    pub priority: bool,
}

/// An envelope that has been decoded, but whose signature has not been checked.
pub struct Envelope<'a> {
    pub(super) label: Label,
    signature: [u8; SIGNATURE_BYTES],
    pub channel: Channel,
    pub message: &'a [u8],
}

/// What a recipient has accepted from one origin under one nonce.
pub(super) struct Session {
    pub nonce: u64,
    run: Option<u64>,
    accepted: BTreeSet<u64>,
}

impl<'a> Envelope<'a> {
    pub(super) fn seal(label: Label, message: &[u8], namespace: &[u8], key: &PrivateKey) -> Vec<u8> {
        let signature = key.sign(namespace, &signed_bytes(label, message));
        [&wire::encode(&label), signature.as_ref(), message].concat()
    }

    pub fn decode(mut bytes: &'a [u8]) -> Option<Self> {
        let (label, signature): (Label, _) = BorshDeserialize::deserialize(&mut bytes).ok()?;
        let channel =
            Channel::all().find(|&channel| channel as u8 == label.channel && channel != Channel::Envelopes)?;
        Some(Self { label, signature, channel, message: bytes })
    }

    /// The number of the validator from which it claims to come.
    pub fn origin(&self) -> usize {
        self.label.origin.into()
    }

    pub(super) fn is_signed_by(&self, namespace: &[u8], key: &PeerKey) -> bool {
        Signature::decode(self.signature.to_vec())
            .is_ok_and(|signature| key.verify(namespace, &signed_bytes(self.label, self.message), &signature))
    }
}

fn signed_bytes(label: Label, message: &[u8]) -> Vec<u8> {
    wire::encode(&(label, Blake3::hash(&[message]).0))
}

impl Session {
    pub fn new(nonce: u64) -> Self {
        Self { nonce, run: None, accepted: BTreeSet::new() }
    }

    /// This needs no signature, so the copies of a message from further relays cost no verification.
    pub fn is_replay(&self, label: Label) -> bool {
        let is_below_window = self.accepted.len() == REPLAY_WINDOW && self.accepted.first() > Some(&label.sequence);
        let is_repeat = is_below_window || self.accepted.contains(&label.sequence);
        label.nonce != self.nonce || is_repeat && !self.is_from_other_run(label)
    }

    pub fn is_from_other_run(&self, label: Label) -> bool {
        self.run.is_some_and(|run| run != label.run)
    }

    pub fn accept(&mut self, label: Label) {
        self.run = Some(label.run);
        self.accepted.insert(label.sequence);
        if self.accepted.len() > REPLAY_WINDOW {
            self.accepted.pop_first();
        }
    }
}
