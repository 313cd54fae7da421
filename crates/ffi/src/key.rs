//! A key that signs writes.

use crate::{
    error::{Result, invalid},
    phone::Phone,
};
use troth_model::SecretKey;

/// An Ed25519 key, held in memory.
#[derive(uniffi::Object)]
pub struct Key(pub(crate) SecretKey);

/// Makes a key. It can write once a member has run GRANT KEY with its public key and its proof of possession.
#[uniffi::export]
pub fn generate_key() -> Key {
    // A generator in memory would give both sides of a fork the same key.
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).expect("the operating system has no randomness");
    Key(SecretKey::from_seed(seed))
}

/// Reads the text of a key file.
#[uniffi::export]
pub fn import_key(text: &str) -> Result<Key> {
    SecretKey::from_hex(text).map(Key).map_err(invalid)
}

#[uniffi::export]
impl Key {
    /// In hex, as GRANT KEY takes it.
    pub fn public_key(&self) -> String {
        self.0.public().to_string()
    }

    /// In hex, as GRANT KEY takes it after WITH PROOF. It serves only this member of the phone's network.
    pub fn prove_possession(&self, phone: &Phone, member: i64) -> String {
        self.0.prove_possession(phone.core.network(), member).to_string()
    }

    /// The text of a key file. Whoever reads it can sign, so store it as a password is stored.
    pub fn secret_text(&self) -> String {
        self.0.to_hex()
    }
}
