//! Which transactions a block may include. One that may not leaves no receipt, so strangers cannot fill the state.

use super::{quota::Accounts, servers};
use crate::State;
use rayon::prelude::*;
use std::{
    collections::BTreeMap,
    sync::{Arc, RwLock},
};
use troth_model::{
    Cell, Hash, PublicKey, Reason, SignedTransaction, Timestamp, Transaction, TransactionId, row,
    system::{keys, receipts},
};
use troth_trie::StoreError;

pub use troth_model::Signer;

/// This many are admitted in about a millisecond, so sharing fewer would cost CPU and save hardly any time.
const CANDIDATES_PER_THREAD_MIN: usize = 1024;

/// Anyone can send a transaction in the name of a new key.
const STANDINGS_MAX: usize = 1024;

/// Remembers what one state says of the keys that sign, as of one date. Few keys sign most transactions.
#[derive(Default)]
pub struct Standings(RwLock<Known>);

#[derive(Default)]
struct Known {
    /// The hash of the state's tries, and the date.
    as_of: Option<(Hash, Timestamp)>,
    by_key: BTreeMap<PublicKey, Standing>,
}

/// The member for which a key speaks, that member's accounts, and whether the key has expired or used up its share.
type Standing = Option<(Signer, Option<Arc<Accounts>>, bool)>;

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
    #[error("the server has announced itself a moment ago, or since this was signed, or as often as it may")]
    AnnouncedTooOften,
    /// Even the member's account for rejections is used up.
    #[error("{}", Reason::OverQuota { member: *.member, room_at: *.room_at })]
    OverQuota { member: i64, room_at: i64 },
    /// And the member's account for rejections is used up.
    #[error("the key has expired or is about to, or has used up its share of the storage quota")]
    KeyBarred,
}

impl State {
    /// Whether the next block, if dated `time`, may include `transaction`, and if so for which member it speaks.
    pub fn admits(
        &self,
        transaction: &SignedTransaction,
        time: Timestamp,
    ) -> Result<Result<Signer, Inadmissible>, StoreError> {
        self.admits_knowing(&Standings::default(), transaction, time)
    }

    /// The same for each of a block's candidates.
    pub(super) fn admits_each(
        &self,
        candidates: &[SignedTransaction],
        time: Timestamp,
    ) -> Result<Vec<Result<Signer, Inadmissible>>, StoreError> {
        let admit = |known: &mut Standings, candidate| self.admits_knowing(known, candidate, time);
        candidates.par_iter().with_min_len(CANDIDATES_PER_THREAD_MIN).map_init(Standings::default, admit).collect()
    }

    /// The same as [`Self::admits`], but quicker if `known` was last used with this state and this date.
    pub fn admits_knowing(
        &self,
        known: &Standings,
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
        Ok(match self.standing(known, transaction.signer(), time)? {
            Some((signer, Some(accounts), is_barred)) => accounts.payer(signer, transaction, is_barred).map(|_| signer),
            Some((signer, None, _)) => Ok(signer),
            None => {
                match self.server(&transaction.signer())?.map(|server| (server, servers::announced_after(transaction)))
                {
                    None => Err(Inadmissible::UnknownKey),
                    Some((_, None)) => Err(Inadmissible::NotAnnouncement),
                    Some((server, Some(last_at)))
                        if last_at == server.announced_at && server.may_announce(time.int() / 1000) =>
                    {
                        Ok(Signer::of_server(&server.key))
                    }
                    Some(_) => Err(Inadmissible::AnnouncedTooOften),
                }
            }
        })
    }

    /// Whether a mempool may hold `transaction`. It must be admissible, and must not turn into junk as time passes.
    ///
    /// Once a key with a share has expired, only the account for rejections is sure to pay for what it has signed. So while
    /// that account is empty, no transaction may outlive such a key.
    pub fn may_hold(
        &self,
        known: &Standings,
        transaction: &SignedTransaction,
        time: Timestamp,
    ) -> Result<Result<Signer, Inadmissible>, StoreError> {
        let admitted = self.admits_knowing(known, transaction, time)?;
        if admitted.is_ok_and(|signer| signer.is_staff)
            && let Some((signer, Some(accounts), _)) = self.standing(known, transaction.signer(), time)?
            && let Err(why) = accounts.payer(signer, transaction, true)
            && let Some(key) = self.scoped_key(&transaction.signer())?
            && key.scope.quota_percent.is_some()
            && key.expired_at(transaction.id().expiry).is_some()
        {
            return Ok(Err(why));
        }
        Ok(admitted)
    }

    /// No lock is held during a look-up, which may wait for the disk.
    fn standing(&self, Standings(known): &Standings, key: PublicKey, time: Timestamp) -> Result<Standing, StoreError> {
        let as_of = Some((self.tries(), time));
        let remembered = known.read().ok().filter(|known| known.as_of == as_of);
        if let Some(standing) = remembered.and_then(|known| known.by_key.get(&key).cloned()) {
            return Ok(standing);
        }
        let standing = match self.signer(&key)? {
            Some(signer) => {
                let accounts = self.accounts(signer.member, time)?;
                let is_barred = accounts
                    .as_ref()
                    .filter(|_| signer.is_staff)
                    .map_or(Ok(false), |accounts| self.is_barred(&key, accounts, time))?;
                Some((signer, accounts.map(Arc::new), is_barred))
            }
            None => None,
        };
        if let Ok(mut known) = known.write() {
            if known.as_of != as_of || known.by_key.len() == STANDINGS_MAX {
                *known = Known { as_of, by_key: BTreeMap::new() };
            }
            known.by_key.insert(key, standing.clone());
        }
        Ok(standing)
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
