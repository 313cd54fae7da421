//! Which of a block's transactions only a faulty leader would have ordered. It changes no state and no receipt.
//!
//! A member must not be able to make an honest leader look faulty. So two kinds of transaction that get no receipt are not
//! junk: one that did not fit because others cost more than they seemed to, and one whose key was revoked while it may have
//! waited in the leader's mempool.

use super::{Executed, Failure, Inadmissible, keys, tables::Tables};
use crate::State;
use std::collections::HashSet;
use troth_model::{
    Cell, ColumnId, PublicKey, SignedTransaction, TableId, Timestamp, Transaction, Version, row,
    system::{self, headers},
};
use troth_trie::StoreError;

impl Executed {
    /// `candidates` and `time` are those of the block that was executed.
    pub fn junk_bytes(&self, candidates: &[SignedTransaction], time: Timestamp) -> Result<usize, StoreError> {
        let mut seen = HashSet::new();
        let mut bytes = 0;
        for &(place, why) in &self.left_out {
            let candidate = &candidates[place];
            let is_excused = match why {
                Inadmissible::BlockFull => self.may_start[place],
                Inadmissible::UnknownKey => self.state.was_revoked_lately(&candidate.signer(), time)?,
                Inadmissible::Expired | Inadmissible::ExpiresTooLate | Inadmissible::AlreadyIncluded => false,
            };
            if !(is_excused && seen.insert(candidate.id())) {
                bytes += candidate.bytes().len();
            }
        }
        Ok(bytes)
    }
}

impl State {
    /// Whether a transaction that was admitted before `key` was revoked can still be unexpired at `time`.
    fn was_revoked_lately(&self, key: &PublicKey, time: Timestamp) -> Result<bool, StoreError> {
        let mut tables = Tables::new(self);
        tables.begin(Version::default(), u64::MAX);
        let revoked = match keys::find_revoked(&mut tables, key) {
            Ok(Some(revoked)) => revoked,
            Err(Failure::Store(error)) => return Err(error),
            _ => return Ok(false),
        };
        let until = self.integer(system::keys::TABLE, &revoked, ColumnId::UNTIL)?;
        let height = Cell::Int(Version(until).height().0 as i64);
        // The newest header is not in the table yet.
        let Some(header) = self.find(headers::TABLE, &[Cell::Null, Cell::Null, height])? else { return Ok(true) };
        let revoked_at = Timestamp(self.integer(headers::TABLE, &header, headers::TIME_MS)? as u64);
        Ok(time <= revoked_at.after(Transaction::LIFE_MAX))
    }

    fn integer(&self, table: TableId, bytes: &[u8], column: ColumnId) -> Result<i64, StoreError> {
        let cells = row::decode(&self.catalogue().tables()[usize::from(table.0)], bytes)?;
        Ok(row::cell(&cells, column).int().unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Allowance, Genesis, execute};
    use std::sync::Arc;
    use troth_model::{Catalogue, Committee, Founding, Hash, Header, SecretKey, Statement};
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
        let mut genesis = Genesis::new(Arc::new(MemoryStore::default()), catalogue, scratch.path()).unwrap();
        genesis.add_key(0, member.public()).unwrap();
        let mut state = genesis.finish().unwrap();
        let committee = Committee(Vec::new());
        let founding = Founding { time: Timestamp(0), committee, catalogue: Hash::default(), tries: state.tries() };
        let mut header = founding.header();

        // How many of the block's transactions get no receipt, and how many empty ones would be as long as its junk.
        let mut execute = |time: u64, block: &[SignedTransaction], allowance: &Allowance| {
            let time = Timestamp(time);
            let executed = execute::block(&state, &header, time, block, allowance).unwrap();
            let junk = executed.junk_bytes(block, time).unwrap() / signed(&member, 0, Vec::new()).bytes().len();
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
        let block = execute::work::least(&three[0]) + 1;
        assert_eq!(execute(15, &three, &Allowance { block, ..Allowance::WHOLE }), (2, 1));

        assert_eq!(execute(20, &[signed(&member, 99, vec![revoke]), empty(&staff, 99)], whole), (1, 0));
        assert_eq!(execute(20 + HOUR, &vec![empty(&staff, 2 * HOUR); 2], whole), (2, 1));
        assert_eq!(execute(21 + HOUR, &[empty(&staff, 2 * HOUR)], whole), (1, 1));
    }
}
