//! Which transactions a block may include. One that may not leaves no receipt, so strangers cannot fill the state.

use super::{quota::Accounts, servers};
use crate::State;
use rayon::prelude::*;
use std::collections::{BTreeMap, btree_map::Entry};
use troth_model::{
    Cell, PublicKey, Reason, SignedTransaction, Timestamp, Transaction, TransactionId, row,
    system::{keys, receipts},
};
use troth_trie::StoreError;

pub use troth_model::Signer;

/// This many are decoded or admitted in about a millisecond, so sharing fewer would cost CPU and save hardly any time.
pub(super) const CANDIDATES_PER_THREAD_MIN: usize = 1024;

/// For each key that has been looked up, the member for which it speaks and that member's accounts.
type Standings = BTreeMap<PublicKey, Option<(Signer, Option<Accounts>)>>;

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
    #[error("a server's key can sign nothing but an announcement")]
    NotAnnouncement,
    #[error("the server has announced itself a moment ago, or as often as its proposer has paid for")]
    AnnouncedTooOften,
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
        self.admits_knowing(&mut Standings::new(), transaction, time)
    }

    /// The same for each of a block's candidates. Few keys sign most of them, and each is looked up only now and then.
    pub(super) fn admits_each(
        &self,
        candidates: &[SignedTransaction],
        time: Timestamp,
    ) -> Result<Vec<Result<Signer, Inadmissible>>, StoreError> {
        let admit = |known: &mut Standings, candidate| self.admits_knowing(known, candidate, time);
        candidates.par_iter().with_min_len(CANDIDATES_PER_THREAD_MIN).map_init(Standings::new, admit).collect()
    }

    fn admits_knowing(
        &self,
        known: &mut Standings,
        transaction: &SignedTransaction,
        time: Timestamp,
    ) -> Result<Result<Signer, Inadmissible>, StoreError> {
        let id = transaction.id();
        if id.expiry < time {
            return Ok(Err(Inadmissible::Expired));
        }
        if id.expiry > time.after(Transaction::LIFE_MAX) {
            return Ok(Err(Inadmissible::ExpiresTooLate));
        }
        if self.has_receipt(id)? {
            return Ok(Err(Inadmissible::AlreadyIncluded));
        }
        let standing = match known.entry(transaction.signer()) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => place.insert(match self.signer(&transaction.signer())? {
                Some(signer) => Some((signer, self.accounts(signer.member, time)?)),
                None => None,
            }),
        };
        Ok(match standing {
            Some((signer, Some(accounts))) => accounts.payer(*signer, transaction).map(|_| *signer),
            Some((signer, None)) => Ok(*signer),
            None => match self.server(&transaction.signer())? {
                None => Err(Inadmissible::UnknownKey),
                Some(_) if !servers::is_announcement(transaction) => Err(Inadmissible::NotAnnouncement),
                Some(server) if !server.may_announce(time.int() / 1000) => Err(Inadmissible::AnnouncedTooOften),
                Some(server) => Ok(Signer::of_server(&server.key)),
            },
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
