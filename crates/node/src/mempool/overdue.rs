//! Finds the transactions that back-pressure must hold no longer, because writes would otherwise fail.
//!
//! A transaction is *overdue* if it may soon expire, or if its lane is so long and late that further ones may soon be refused.
//! A sender that waits for its receipts, as an import does, has few transactions here, and so is merely slowed.

use std::collections::{BTreeMap, BTreeSet};
use troth_model::{SignedTransaction, TransactionId};

use super::{Lane, Mempool, Queue, backlog::STRAGGLERS};

/// A transaction usually lives for 10 s or more.
pub const WAIT_TICKS_MAX: usize = 70;
/// A block that takes what is overdue does not end a surge.
const CONGESTED_TICKS: u32 = 50;

impl Mempool {
    /// The likely work of each member's overdue transactions, other than those in `except`.
    pub fn overdue_work(
        &self,
        except: &BTreeSet<TransactionId>,
        estimate: impl Fn(i64, &SignedTransaction) -> u64,
    ) -> BTreeMap<i64, u64> {
        let (queue, mut work) = (self.0.lock(), BTreeMap::new());
        for (signer, lane) in &queue.lanes {
            for transaction in queue.overdue(lane).filter(|one| !except.contains(&one.id())) {
                *work.entry(signer.member).or_default() += estimate(signer.member, transaction);
            }
        }
        work
    }

    /// Whether it has lately held overdue transactions among many late ones. A few fit into `limits.work_per_s` before they
    /// expire, whatever they cost.
    pub fn is_congested(&self) -> bool {
        self.0.lock().congested_ticks > 0
    }
}

impl Queue {
    /// Call it at each tick.
    pub(super) fn review_congestion(&mut self) {
        let lanes = self.lanes.iter().filter(|(signer, _)| !self.held_back.contains(&signer.member));
        let mut lanes = lanes.map(|(_, lane)| lane);
        let mut late = lanes.clone().flat_map(|lane| lane.by_arrival.range(..=self.last_late()));
        let is_congested = late.nth(STRAGGLERS).is_some() && lanes.any(|lane| self.overdue(lane).next().is_some());
        self.congested_ticks = if is_congested { CONGESTED_TICKS } else { self.congested_ticks.saturating_sub(1) };
    }

    fn overdue<'a>(&self, lane: &'a Lane) -> impl Iterator<Item = &'a SignedTransaction> + use<'a> {
        let last = if lane.by_arrival.len() > STRAGGLERS && lane.holds_any_up_to(self.last_late()) {
            self.arrived
        } else {
            self.arrived_before.get(WAIT_TICKS_MAX).copied().unwrap_or(0)
        };
        lane.by_arrival.range(..=last).map(|(_, transaction)| transaction)
    }
}

#[test]
fn only_many_late_transactions_that_could_be_proposed_are_congestion() {
    let is_congested = |old: u64, new: u64, held_back: &[i64]| {
        let mempool = Mempool::new(1 << 20, usize::MAX);
        let add = |member, expiry| _ = mempool.add(super::tests::member(member), &crate::fixtures::transaction(expiry));
        mempool.hold_back(held_back.iter().copied().collect());
        (0..old).for_each(|expiry| add(1, expiry));
        (0..=WAIT_TICKS_MAX).for_each(|_| mempool.tick());
        (0..new).for_each(|expiry| add(2, 1000 + expiry));
        mempool.tick();
        mempool.is_congested()
    };
    assert!(is_congested(33, 0, &[]));
    assert!(!is_congested(1, 100, &[]) && !is_congested(33, 0, &[1]));
}
