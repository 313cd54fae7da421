//! How much work a leader lets each member put into its block.
//!
//! What a transaction costs is known only once it has run, so a member may overrun its share by one transaction, and
//! pays for that in the blocks after. Every server executes every block, so all leaders remember much the same. They
//! need not: a block is valid whoever's transactions fill it. See `journal/fair-shares.md`.

use std::collections::BTreeMap;
use troth_database::{Allowance, work};

pub struct Shares {
    member_work: u64,
    /// Half of each member's work in the last block, a quarter of that in the one before, and so on.
    recent: BTreeMap<i64, u64>,
}

impl Shares {
    /// A member may do `member_work` in every block, and twice that after a rest.
    pub fn new(member_work: u64) -> Self {
        Self { member_work, recent: BTreeMap::new() }
    }

    /// Learns from the execution of any block, whoever proposed it.
    pub fn observe(&mut self, work: &BTreeMap<i64, u64>) {
        work.iter().for_each(|(member, work)| *self.recent.entry(*member).or_default() += work);
        self.recent.values_mut().for_each(|recent| *recent /= 2);
        self.recent.retain(|_, recent| *recent > 0);
    }

    /// For a block that is to be `part` of the usual size.
    pub fn allowance(&self, part: f64) -> Allowance {
        let scaled = |work: f64| (work * part).ceil() as u64;
        let (block, member) = (scaled(work::BLOCK_MAX as f64), scaled(2.0 * self.member_work as f64));
        Allowance { block, member, used: self.recent.clone() }
    }
}

#[test]
fn a_member_that_always_takes_all_it_may_settles_at_its_share() {
    let mut shares = Shares::new(1000);
    let mut take = |overrun: u64| {
        let Allowance { member, used, .. } = shares.allowance(1.0);
        let left = member.saturating_sub(used.get(&1).copied().unwrap_or(0));
        shares.observe(&[(1, left + overrun)].into());
        left
    };
    assert_eq!([0, 0, 0, 3000, 0, 0].map(&mut take), [2000, 1000, 1000, 1000, 0, 750]);
}
