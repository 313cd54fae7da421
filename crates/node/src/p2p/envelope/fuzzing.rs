//! For `troth-fuzz`: no envelope passes for a validator's but those that it sealed.

use commonware_cryptography::{Signer, ed25519::PrivateKey};

use super::{Envelope, Label};

const NAMESPACE: &[u8] = b"fuzzing";

pub fn seeds() -> Vec<Vec<u8>> {
    let label = Label { origin: 1, recipient: 2, nonce: 3, run: 4, sequence: 5, channel: 0, priority: true };
    [&b""[..], b"a vote"].map(|message| Envelope::seal(label, message, NAMESPACE, &PrivateKey::from_seed(1))).into()
}

pub fn run(bytes: &[u8]) {
    let is_signed = |envelope: Envelope| envelope.is_signed_by(NAMESPACE, &PrivateKey::from_seed(1).public_key());
    assert!(!Envelope::decode(bytes).is_some_and(is_signed) || seeds().contains(&bytes.into()));
}
