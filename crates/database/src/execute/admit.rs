//! Which transactions a block may include. One that may not leaves no receipt, so strangers cannot fill the state.

use crate::State;
use troth_model::{
    Cell, PublicKey, Reason, SignedTransaction, Timestamp, Transaction, TransactionId, row,
    system::{keys, receipts},
};
use troth_trie::StoreError;

pub use troth_model::Signer;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Inadmissible {
    #[error("the transaction has expired")]
    Expired,
    #[error("the transaction expires more than an hour from now; check the signer's clock")]
    ExpiresTooLate,
    #[error("the key that signed the transaction is not a member's, or was revoked")]
    UnknownKey,
    #[error("the transaction is already included")]
    AlreadyIncluded,
    #[error("the block is full, or the member has had its share of it")]
    BlockFull,
    /// Even the member's account for rejections is used up.
    #[error("{}", Reason::OverQuota { member: *.member, room_at: *.room_at })]
    OverQuota { member: i64, room_at: i64 },
}

impl State {
    /// Whether the next block, if dated `time`, may include `transaction`, and if so for which member it speaks.
    pub fn admits(
        &self,
        transaction: &SignedTransaction,
        time: Timestamp,
    ) -> Result<Result<Signer, Inadmissible>, StoreError> {
        let id = transaction.id();
        Ok(if id.expiry < time {
            Err(Inadmissible::Expired)
        } else if id.expiry > time.after(Transaction::LIFE_MAX) {
            Err(Inadmissible::ExpiresTooLate)
        } else if self.has_receipt(id)? {
            Err(Inadmissible::AlreadyIncluded)
        } else if let Some(signer) = self.signer(&transaction.signer())? {
            let accounts = self.accounts(signer.member, time)?;
            accounts.map_or(Ok(signer), |accounts| accounts.payer(signer, transaction).map(|_| signer))
        } else {
            Err(Inadmissible::UnknownKey)
        })
    }

    pub fn has_receipt(&self, id: TransactionId) -> Result<bool, StoreError> {
        let like = [Cell::Null, Cell::Null, Cell::Int(id.expiry.int()), Cell::Bytes(&id.hash.0)];
        Ok(self.find(receipts::TABLE, &like)?.is_some())
    }

    pub(super) fn signer(&self, key: &PublicKey) -> Result<Option<Signer>, StoreError> {
        let Some(bytes) = self.find(keys::TABLE, &[Cell::Null, Cell::Null, Cell::Bytes(&key.0)])? else {
            return Ok(None);
        };
        let table = &self.catalogue().tables()[usize::from(keys::TABLE.0)];
        Ok(Signer::from_row(&row::decode(table, &bytes)?))
    }
}
