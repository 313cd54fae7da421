//! Gives a transaction its expiry, its salt and its signature.

use crate::{Client, TooLarge, TransactionBody};
use troth_model::{PublicKey, SecretKey, Signature, SignedTransaction, Timestamp, Transaction, wire};

impl Client {
    /// Sign once, and send the result as often as it takes. `time` is from [`Self::time`], and `salt` must be random.
    pub fn sign(
        &self,
        key: &SecretKey,
        intent: impl Into<TransactionBody>,
        time: Timestamp,
        salt: [u8; 16],
    ) -> Result<SignedTransaction, TooLarge> {
        let intent = intent.into().planned_by(self.memory.catalogue());
        Ok(Self::unsigned(key.public(), intent, time.after(self.limits.life()), salt)?.sign(self.history(), key))
    }

    pub(crate) fn unsigned(
        signer: PublicKey,
        intent: impl Into<TransactionBody>,
        expiry: Timestamp,
        salt: [u8; 16],
    ) -> Result<Transaction, TooLarge> {
        let intent = intent.into();
        let expiry = intent.stamped_at.map_or(expiry, |time| expiry.min(time.after(Transaction::LIFE_MAX)));
        let (reads, statements) = intent.into_parts();
        let transaction = Transaction { signer, salt, expiry, reads, statements };
        match wire::encode(&transaction).len() + size_of::<Signature>() {
            bytes if bytes > SignedTransaction::BYTES_MAX => Err(TooLarge { bytes }),
            _ => Ok(transaction),
        }
    }
}
