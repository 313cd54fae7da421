//! Which of a block's transactions only a faulty leader would have ordered. Its members pay for the rest.
//!
//! A member must not be able to make an honest leader look faulty. So three kinds of transaction that get no receipt are not
//! junk: one that did not fit because others cost more than they seemed to, one whose key was revoked while it may have
//! waited in the leader's mempool, and one whose member or key ran out of quota, or whose key expired, meanwhile.
//!
//! The rules make nobody pay for what is left out because a key went from one role to another, or because a proposal lowered a
//! quota. So junk comes with the height of the last such change, and voters excuse a leader that could not know of it.

use super::{
    Failure, Inadmissible, Signer, keys,
    quota::{GRACE_BLOCKS, Ledger},
    servers,
    tables::Tables,
};
use crate::State;
use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::Arc,
};
use troth_model::{
    Announcement, Cell, ColumnId, Height, PublicKey, SignedTransaction, TableId, Timestamp, Transaction, Version, row,
    system::{self, headers},
};
use troth_trie::StoreError;

/// The bytes of a block's transactions that got no receipt.
#[derive(Default)]
pub struct InVain {
    pub junk_bytes: usize,
    /// The newest recent block that may have turned admissible transactions into this junk. No state depends on it.
    pub invalidated_at: Option<Height>,
    /// By member, those that did not fit and are not junk.
    pub unfitted_bytes: BTreeMap<i64, usize>,
}

pub(super) fn charge(
    parent: &State,
    ledger: &mut Ledger,
    time: Timestamp,
    candidates: &[SignedTransaction],
    left_out: &[(usize, Inadmissible)],
    may_start: &[bool],
) -> Result<InVain, StoreError> {
    let (mut in_vain, mut seen) = (InVain::default(), HashSet::new());
    let mut announced_bytes = BTreeMap::new();
    for &(place, why) in left_out {
        let candidate = &candidates[place];
        // A server has no quota to pay from. But a leader takes only so much from its queue, and cannot know that it is in vain.
        if matches!(why, Inadmissible::AnnouncedTooOften | Inadmissible::BlockFull | Inadmissible::UnknownKey)
            && servers::announced_after(candidate).is_some()
            && parent.has_been_server(&candidate.signer())?
        {
            let bytes: &mut usize = announced_bytes.entry(candidate.signer()).or_default();
            *bytes += candidate.bytes().len();
            if *bytes <= Announcement::TRANSACTION_BYTES_MAX {
                continue;
            }
        }
        let debtor = match why {
            Inadmissible::BlockFull if may_start[place] => parent.signer(&candidate.signer())?,
            Inadmissible::UnknownKey | Inadmissible::OverQuota { .. } | Inadmissible::KeyBarred => {
                parent.owner(&candidate.signer(), time)?
            }
            _ => None,
        };
        match debtor.filter(|_| seen.insert(candidate.id())) {
            Some(signer) if ledger.pay_in_vain(signer, candidate)? => {
                if why == Inadmissible::BlockFull {
                    *in_vain.unfitted_bytes.entry(signer.member).or_default() += candidate.bytes().len();
                }
            }
            _ => in_vain.junk_bytes += candidate.bytes().len(),
        }
    }
    if in_vain.junk_bytes > 0 {
        // Every signer counts. An announcement that has become a member's can push that member's others beyond the allowance.
        for key in BTreeSet::from_iter(candidates.iter().map(SignedTransaction::signer)) {
            in_vain.invalidated_at = in_vain.invalidated_at.max(parent.role_or_quota_changed_at(&key)?);
        }
    }
    Ok(in_vain)
}

impl State {
    /// Whether `key` is a member's or a server's, or was until it was revoked.
    pub fn has_granted(&self, key: &PublicKey) -> Result<bool, StoreError> {
        Ok(self.revoked_row(key)?.is_some() || self.signer(key)?.is_some() || self.has_been_server(key)?)
    }

    /// Who answers for what `key` has signed, in a next block that is dated `time`. A revocation does not end that at once.
    pub fn owner(&self, key: &PublicKey, time: Timestamp) -> Result<Option<Signer>, StoreError> {
        match self.signer(key)? {
            None => self.lately_revoked(key, time),
            signer => Ok(signer),
        }
    }

    /// Whom `key` spoke for, if it was revoked so lately that an honest leader may still order what it signed, in the next
    /// block and at `time`.
    fn lately_revoked(&self, key: &PublicKey, time: Timestamp) -> Result<Option<Signer>, StoreError> {
        let Some(revoked) = self.revoked_row(key)? else { return Ok(None) };
        let height = Version(self.integer(system::keys::TABLE, &revoked, ColumnId::UNTIL)?).height();
        // The newest header is not in the table yet.
        let revoked_at = match self.find(headers::TABLE, &[Cell::Null, Cell::Null, Cell::Int(height.0 as i64)])? {
            Some(header) => Timestamp(self.integer(headers::TABLE, &header, headers::TIME_MS)? as u64),
            None => time,
        };
        let is_late =
            self.height().next().0 > height.0 + GRACE_BLOCKS || time > revoked_at.after(Transaction::LIFE_MAX);
        let cells = row::decode(&self.catalogue().tables()[usize::from(system::keys::TABLE.0)], &revoked)?;
        Ok(Signer::from_row(&cells).filter(|_| !is_late))
    }

    /// The newest block within the grace that granted or revoked `key` although it is a server's, or changed its member.
    fn role_or_quota_changed_at(&self, key: &PublicKey) -> Result<Option<Height>, StoreError> {
        let (row, column) = match self.find(system::keys::TABLE, &[Cell::Null, Cell::Null, Cell::Bytes(&key.0)])? {
            Some(row) => (Some(row), ColumnId::SINCE),
            None => (self.revoked_row(key)?, ColumnId::UNTIL),
        };
        let (Some(row), Some(ids)) = (row, self.0.schema.governance) else { return Ok(None) };
        let member = self.integer(system::keys::TABLE, &row, system::keys::MEMBER)?;
        let mut version = match self.find(ids.members, &[Cell::Null, Cell::Null, Cell::Int(member)])? {
            Some(member) => self.integer(ids.members, &member, ColumnId::SINCE)?,
            // The member has been dropped, and the row that dated its last quota has gone with it.
            None => self.integer(system::keys::TABLE, &row, column)?,
        };
        if self.has_been_server(key)? {
            version = version.max(self.integer(system::keys::TABLE, &row, column)?);
        }
        let height = Version(version).height();
        Ok((version > 0 && self.height().next().0 <= height.0 + GRACE_BLOCKS).then_some(height))
    }

    fn revoked_row(&self, key: &PublicKey) -> Result<Option<Arc<[u8]>>, StoreError> {
        let mut tables = Tables::new(self);
        tables.begin(Version::default(), u64::MAX);
        // With no limit on work, only the store can fail.
        match keys::find_revoked(&mut tables, key) {
            Err(Failure::Store(error)) => Err(error),
            found => Ok(found.unwrap_or_default()),
        }
    }

    fn integer(&self, table: TableId, bytes: &[u8], column: ColumnId) -> Result<i64, StoreError> {
        let cells = row::decode(&self.catalogue().tables()[usize::from(table.0)], bytes)?;
        Ok(row::cell(&cells, column).int().unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Allowance, StateBuilder, execute};
    use std::sync::Arc;
    use troth_model::{Catalogue, Committee, Genesis, Hash, Header, SecretKey, Statement};
    use troth_trie::MemoryStore;

    const HOUR: u64 = Transaction::LIFE_MAX.as_millis() as u64;

    fn signed(key: &SecretKey, expiry: u64, statements: Vec<Statement>) -> SignedTransaction {
        Transaction { signer: key.public(), salt: [0; 16], expiry: Timestamp(expiry), reads: None, statements }
            .sign(Hash::default(), key)
    }

    #[test]
    fn junk_is_exactly_what_an_honest_leader_never_orders() {
        let [member, staff, stranger] = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        let scratch = tempfile::tempdir().unwrap();
        let catalogue = Catalogue::new(system::tables());
        let mut genesis = StateBuilder::new(Arc::new(MemoryStore::default()), catalogue, scratch.path()).unwrap();
        genesis.add_key(0, member.public()).unwrap();
        let mut state = genesis.finish().unwrap();
        let committee = Committee(Vec::new());
        let founding = Genesis { time: Timestamp(0), committee, catalogue: Hash::default(), tries: state.tries() };
        let mut header = founding.header();

        // How many of the block's transactions get no receipt, and how many empty ones would be as long as its junk.
        let mut execute = |time: u64, block: &[SignedTransaction], allowance: &Allowance| {
            let time = Timestamp(time);
            let executed = execute::block(&state, &header, time, block, allowance, None, Default::default()).unwrap();
            let junk = executed.in_vain.junk_bytes / signed(&member, 0, Vec::new()).bytes().len();
            header = Header { height: header.height.next(), time, ..header.clone() };
            state = executed.state;
            (executed.left_out.len(), junk)
        };
        let empty = |key, expiry| signed(key, expiry, Vec::new());
        let whole = &Allowance::WHOLE;
        let proof = staff.prove_possession(founding.id(), 0);
        let grant = Statement::Authorise { key: staff.public(), name: String::new(), proof };
        let revoke = Statement::Revoke { key: staff.public() };

        assert_eq!(execute(10, &[signed(&member, 99, vec![grant.clone()]), empty(&member, 99)], whole), (0, 0));
        for junk in [empty(&member, 99), empty(&member, 9), empty(&member, 2 * HOUR), empty(&stranger, 99)] {
            assert_eq!(execute(11, &[junk], whole), (1, 1));
        }
        assert_eq!(execute(12, &vec![empty(&member, 98); 3], whole), (2, 2));
        let three = [95, 96, 97].map(|expiry| empty(&member, expiry));
        assert_eq!(execute(13, &three, &Allowance { block: 0, ..Allowance::WHOLE }), (3, 3));
        assert_eq!(execute(14, &three, &Allowance { member: 1, used: [(0, 1)].into(), ..Allowance::WHOLE }), (3, 3));
        // Checking a key costs more than the transaction's size shows, so only the last was plainly beyond the allowance.
        let three = [signed(&member, 94, vec![grant]), three[0].clone(), three[1].clone()];
        let block = execute::work::least(troth_model::Rules::NEWEST, &three[0]) + 1;
        assert_eq!(execute(15, &three, &Allowance { block, ..Allowance::WHOLE }), (2, 1));

        assert_eq!(execute(20, &[signed(&member, 99, vec![revoke]), empty(&staff, 99)], whole), (1, 0));
        assert_eq!(execute(20 + HOUR, &vec![empty(&staff, 2 * HOUR); 2], whole), (2, 1));
        assert_eq!(execute(21 + HOUR, &[empty(&staff, 2 * HOUR)], whole), (1, 1));
    }
}
