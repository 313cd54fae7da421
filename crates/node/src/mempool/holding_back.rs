//! The members whose writes this server does not propose, because they would fill its disk.

use std::collections::BTreeSet;
use troth_model::{Governance, SignedTransaction, Statement, TransactionId};

use super::{Mempool, Signer};

/// Only short transactions are decoded, and each only once while its member is held back.
const EXEMPT_BYTES_MAX: usize = 4 << 10;

impl Mempool {
    pub fn hold_back(&self, members: BTreeSet<i64>) {
        let queue = &mut *self.0.lock();
        for (&signer, lane) in &mut queue.lanes {
            if !may_only_govern(&members, signer) {
                lane.governing.clear();
            } else if !may_only_govern(&queue.held_back, signer) {
                lane.governing =
                    lane.by_arrival.iter().filter(|(_, one)| only_governs(one)).map(|(&arrival, _)| arrival).collect();
            }
        }
        queue.held_back = members;
    }

    /// Returns the member of a pending `transaction` that this server will not propose.
    pub fn held_back_member(&self, transaction: &SignedTransaction) -> Option<i64> {
        let queue = self.0.lock();
        let &(signer, arrival) = queue.places.get(&transaction.id())?;
        let is_held = queue.held_back.contains(&signer.member) && !queue.lanes[&signer].governing.contains(&arrival);
        is_held.then_some(signer.member)
    }

    /// What the next block must leave out. One short transaction of each member's own key may pass, so that the member can
    /// still revoke a thief's key, and vote for other quotas.
    pub fn held_back(&self) -> Vec<TransactionId> {
        let (queue, mut ids) = (self.0.lock(), Vec::new());
        for (_, lane) in queue.lanes.iter().filter(|(signer, _)| queue.held_back.contains(&signer.member)) {
            let exempt = lane.governing.first().map(|arrival| lane.by_arrival[arrival].id());
            ids.extend(lane.by_arrival.values().map(SignedTransaction::id).filter(|&id| Some(id) != exempt));
        }
        ids
    }
}

/// Whether this is the own key of a member that is `held_back`.
pub(super) fn may_only_govern(held_back: &BTreeSet<i64>, signer: Signer) -> bool {
    !signer.is_staff && held_back.contains(&signer.member)
}

pub(super) fn only_governs(transaction: &SignedTransaction) -> bool {
    let writes_rows = |statement: &Statement| {
        statement.written_table().is_some()
            || matches!(
                statement,
                Statement::Erase(_) | Statement::ReserveIds { .. } | Statement::Govern(Governance::AdvanceJob)
            )
    };
    transaction.bytes().len() <= EXEMPT_BYTES_MAX && !transaction.transaction().statements.iter().any(writes_rows)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{fixtures::transaction, mempool::tests::member};
    use troth_model::{Condition, Hash, Height, SecretKey, TableId, Transaction};

    fn add(mempool: &Mempool, expiry: u64, statement: Statement) -> SignedTransaction {
        let unsigned = Transaction { statements: vec![statement], ..transaction(expiry).transaction() };
        let signed = unsigned.sign(Hash::default(), &SecretKey::from_seed([7; 32]));
        mempool.add(member(1), &signed);
        signed
    }

    fn add_writes(mempool: &Mempool, expiries: std::ops::Range<u64>) {
        for expiry in expiries {
            add(mempool, expiry, Statement::Delete { table: TableId(0), condition: Condition::TRUE });
        }
    }

    fn add_revocation(mempool: &Mempool, expiry: u64) -> SignedTransaction {
        add(mempool, expiry, Statement::Revoke { key: SecretKey::from_seed([9; 32]).public() })
    }

    #[test]
    fn later_writes_do_not_hide_a_held_back_members_revocations() {
        let mempool = Mempool::new(1 << 20, usize::MAX);
        let before = add_revocation(&mempool, 1);
        mempool.hold_back([1].into());
        let after = add_revocation(&mempool, 2);
        add_writes(&mempool, 100..200);
        for (height, revocation) in (1..).zip([before, after]) {
            let held_back = mempool.held_back();
            assert!(!held_back.contains(&revocation.id()) && held_back.len() == mempool.len() - 1);
            mempool.note_final(Height(height), &[revocation]);
        }
        assert_eq!(mempool.held_back().len(), 100);
    }

    #[test]
    fn a_held_back_members_revocations_do_not_back_its_lane_up() {
        let mempool = Mempool::new(1 << 20, usize::MAX);
        mempool.hold_back([1].into());
        add_writes(&mempool, 100..200);
        for height in 1..50 {
            add_writes(&mempool, 200 + 2 * height..202 + 2 * height);
            (0..3).for_each(|_| mempool.tick());
            mempool.note_final(Height(height), &[add_revocation(&mempool, height)]);
            assert!(!mempool.is_backed_up(member(1)), "after {height} revocations");
        }
    }
}
