//! The members whose writes this server does not propose, because they would fill its disk.

use std::collections::BTreeSet;
use troth_model::{Governance, SignedTransaction, Statement, TransactionId};

use super::Mempool;

/// Only so many of a lane's newest transactions are decoded for a block, and only short ones.
const EXAMINED_MAX: usize = 64;
const EXEMPT_BYTES_MAX: usize = 4 << 10;

impl Mempool {
    pub fn hold_back(&self, members: BTreeSet<i64>) {
        self.0.lock().held_back = members;
    }

    /// What the next block must leave out. One short transaction of each member's own key may pass, so that the member can
    /// still revoke a thief's key, and vote for other quotas.
    pub fn held_back(&self) -> Vec<TransactionId> {
        let (queue, mut ids) = (self.0.lock(), Vec::new());
        for (signer, lane) in queue.lanes.iter().filter(|(signer, _)| queue.held_back.contains(&signer.member)) {
            let mut examined = lane.by_arrival.values().rev().take(if signer.is_staff { 0 } else { EXAMINED_MAX });
            let exempt = examined.rfind(|one| only_governs(one)).map(SignedTransaction::id);
            ids.extend(lane.by_arrival.values().map(SignedTransaction::id).filter(|&id| Some(id) != exempt));
        }
        ids
    }
}

fn only_governs(transaction: &SignedTransaction) -> bool {
    let writes_rows = |statement: &Statement| {
        matches!(
            statement,
            Statement::Insert { .. }
                | Statement::Update { .. }
                | Statement::Delete { .. }
                | Statement::Govern(Governance::AdvanceJob)
        )
    };
    transaction.bytes().len() <= EXEMPT_BYTES_MAX && !transaction.transaction().statements.iter().any(writes_rows)
}
