//! Gives a transaction its expiry, its salt and its signature.

use crate::{Client, Error, TooLarge, TransactionBody};
use troth_model::{
    Catalogue, Hash, Height, History, PublicKey, Restart, SecretKey, Signature, SignedTransaction, Timestamp,
    Transaction, wire,
};

impl Client {
    /// Sign once, and send the result as often as it takes. `time` is from [`Self::time`], and `salt` must be random.
    pub fn sign(
        &self,
        key: &SecretKey,
        intent: impl Into<TransactionBody>,
        time: Timestamp,
        salt: [u8; 16],
    ) -> Result<SignedTransaction, TooLarge> {
        let intent = intent.into();
        let history = self.history_of(&intent);
        let expiry = time.after(self.limits.life());
        Ok(Self::unsigned(key.public(), intent, self.memory.catalogue(), expiry, salt)?.sign(history, key))
    }

    /// The only history that `intent` may be signed for.
    pub(crate) fn history_of(&self, intent: &TransactionBody) -> History {
        let own = self.history();
        History { name: intent.meaning.history.unwrap_or(own.name), ..own }
    }

    /// Fails if the client has followed a restart since it was in the history with this `name`.
    pub(crate) fn check_history_is(&self, name: Option<Hash>) -> Result<(), Error> {
        let own = self.history().name;
        let Some(left) = name.filter(|&name| name != own) else { return Ok(()) };
        let restart = self.signature_cache.trust().restart_after(left);
        Err(Error::Restarted(restart.unwrap_or(Restart { history: own, from: Height(0) })))
    }

    /// `catalogue` is the one that planned the writes, unless `intent` knows better.
    pub(crate) fn unsigned(
        signer: PublicKey,
        intent: TransactionBody,
        catalogue: &Catalogue,
        expiry: Timestamp,
        salt: [u8; 16],
    ) -> Result<Transaction, TooLarge> {
        let expiry = intent.stamped_at.map_or(expiry, |time| expiry.min(time.after(Transaction::LIFE_MAX)));
        let (reads, statements) = intent.into_parts(catalogue);
        let transaction = Transaction { signer, salt, expiry, reads, statements };
        match wire::encode(&transaction).len() + size_of::<Signature>() {
            bytes if bytes > SignedTransaction::BYTES_MAX => Err(TooLarge { bytes }),
            _ => Ok(transaction),
        }
    }
}
