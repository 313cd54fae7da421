//! How much work a leader lets each member put into its block.
//!
//! What a transaction costs is known only once it has run, so a member may overrun its share by one transaction, and
//! pays for that in the blocks after. Every server executes every block, so all leaders remember much the same. They
//! need not: a block is valid whoever's transactions fill it. See `journal/fair-shares.md`.

use std::{cmp::Reverse, collections::BTreeMap};
use troth_database::{Allowance, work};
use troth_model::{Rules, SignedTransaction};

use crate::block::{ALLOWANCE_MEMBERS_MAX, BODY_BYTES_MAX};

/// Room for about a hundred ordinary writes.
const WINDOW_BYTES_MIN: usize = 32 << 10;
/// Without this, a few small writes by a member's own key in each block would hold back a large one of its staff's for minutes.
const WINDOW_BYTES_PER_BLOCK: usize = 8 << 10;
/// Under back-pressure a member reaches its limit with about one part in so many of its usual share.
const BACK_PRESSURE_PARTS: u64 = 8;
/// The changes of a smaller block share fewer nodes, so it tells little of a full one.
const LARGE_BLOCK_WORK: u64 = 1_000_000;
/// A leader aims at this part of the limit on nodes, since what does not fit is logged in vain.
const NODES_FILLED: f64 = 0.95;
/// However scattered one member's changes are, the next block may be large enough to tell whether the others' are too.
const WORK_PER_NODE_BYTE_MIN: f64 = 0.035;
/// Ordinary changes make under 20 bytes of nodes for a unit of work, and those to deep keys many times as much.
const NODE_BYTES_PER_WORK_MAX: u64 = 32;

#[derive(Clone)]
pub struct BlockShares {
    member_work: u64,
    /// A member that has done less is far from its share.
    near_share: u64,
    /// Half of each member's work in the last block, a quarter of that in the one before, and so on.
    recent: BTreeMap<i64, u64>,
    /// For each member, its work divided by its [`work::least`], in the last block that had any of its transactions.
    cost_ratios: BTreeMap<i64, f64>,
    /// How many bytes of each of its lanes may be proposed, for a member whose last ones were logged in vain.
    windows: BTreeMap<i64, usize>,
    /// In the last large block. Scattered changes reach a block's limit on nodes before its limit on work.
    work_per_node_byte: f64,
}

impl BlockShares {
    /// A member may do `member_work` in every block, and twice that after a rest.
    pub fn new(member_work: u64) -> Self {
        Self {
            member_work,
            near_share: member_work,
            recent: BTreeMap::new(),
            cost_ratios: BTreeMap::new(),
            windows: BTreeMap::new(),
            work_per_node_byte: 1.0,
        }
    }

    pub fn note_back_pressure(&mut self, is_on: bool) {
        self.near_share = if is_on { self.member_work / BACK_PRESSURE_PARTS } else { self.member_work };
    }

    /// Takes each member's work in one block, and the part of it that was known beforehand.
    pub fn observe(&mut self, work: &BTreeMap<i64, u64>, least: &BTreeMap<i64, u64>) {
        for (&member, &work) in work {
            *self.recent.entry(member).or_default() += work;
            self.cost_ratios.extend(least.get(&member).map(|&least| (member, work as f64 / least as f64)));
        }
        self.recent.values_mut().for_each(|recent| *recent /= 2);
        self.recent.retain(|_, recent| *recent > 0);
    }

    /// Call it before [`Self::observe`]. A member can always make its transactions cost more than their estimates, and so
    /// have those behind them logged again and again. So after such a block its window closes, and opens by the bytes
    /// that are included, and a little with each block. A member that was far from its share is not to blame: others filled
    /// the block, or its leader lied.
    pub fn observe_bytes(
        &mut self,
        work: &BTreeMap<i64, u64>,
        included: &BTreeMap<i64, usize>,
        unfitted: &BTreeMap<i64, usize>,
    ) {
        self.windows.retain(|member, window| {
            *window += included.get(member).unwrap_or(&0) + WINDOW_BYTES_PER_BLOCK;
            *window < BODY_BYTES_MAX
        });
        for (member, &bytes) in unfitted {
            let spent: u64 = [work, &self.recent].into_iter().filter_map(|work| work.get(member)).sum();
            // An honest member at its share often has a few that do not fit.
            if spent >= self.near_share && bytes > included.get(member).unwrap_or(&0) / 2 {
                self.windows.insert(*member, WINDOW_BYTES_MIN);
            }
        }
    }

    /// Takes all the work of one block, and the bytes of the nodes that it made.
    pub fn observe_nodes(&mut self, work: u64, node_bytes: u64) {
        if work >= LARGE_BLOCK_WORK {
            self.work_per_node_byte = (work as f64 / node_bytes.max(1) as f64).max(WORK_PER_NODE_BYTE_MIN);
        }
    }

    pub fn windows(&self) -> &BTreeMap<i64, usize> {
        &self.windows
    }

    /// What a transaction will probably cost. One that is proposed and then does not fit takes room in the log for nothing.
    pub fn estimate(&self, rules: &Rules, member: i64, transaction: &SignedTransaction) -> u64 {
        let least = work::least(rules, transaction);
        let likely = least as f64 * self.cost_ratios.get(&member).copied().unwrap_or(1.0);
        (likely as u64).clamp(least, least + rules.transaction_work_max + rules.extra_change_work)
    }

    /// `restrict` may lower it. It travels in the block, so it names only the members that have done the most.
    pub fn allowance(&self, rules: &Rules, restrict: impl FnOnce(&mut Allowance)) -> Allowance {
        let member = self.member_work.saturating_mul(2);
        let fitting = rules.block_node_bytes_max as f64 * self.work_per_node_byte * NODES_FILLED;
        let block = rules.block_work_max.min(fitting as u64);
        let mut allowance = Allowance { block, member, used: self.recent.clone() };
        restrict(&mut allowance);
        let mut used = Vec::from_iter(allowance.used);
        used.sort_by_key(|&(_, work)| Reverse(work));
        used.truncate(ALLOWANCE_MEMBERS_MAX);
        Allowance { used: BTreeMap::from_iter(used), ..allowance }
    }
}

/// What each member has taken of a block, in units of work. Where nodes end a block too, they count if they come to more.
/// Otherwise a member could end every block with little work, and still go before those that had done more.
pub fn taken(rules: &Rules, work: &BTreeMap<i64, u64>, node_bytes: &BTreeMap<i64, u64>) -> BTreeMap<i64, u64> {
    let counted = |member| node_bytes.get(&member).copied().filter(|_| rules.block_node_bytes_max < u64::MAX);
    let of_nodes = |member| counted(member).unwrap_or(0) / NODE_BYTES_PER_WORK_MAX;
    work.iter().map(|(&member, &work)| (member, work.max(of_nodes(member)))).collect()
}

#[test]
fn a_member_that_ends_a_block_with_little_work_goes_after_the_others() {
    let (work, node_bytes) = ([(1, 200_000), (2, 600_000)].into(), [(1, 38_400_000), (2, 11_000_000)].into());
    let used_under = |rules| {
        let mut shares = BlockShares::new(600_000);
        shares.observe(&taken(rules, &work, &node_bytes), &BTreeMap::new());
        shares.allowance(rules, |_| {}).used
    };
    assert_eq!(used_under(Rules::V3), [(1, 100_000), (2, 300_000)].into());
    assert_eq!(used_under(Rules::V4), [(1, 600_000), (2, 300_000)].into());
}

#[test]
fn a_member_that_always_takes_all_it_may_settles_at_its_share() {
    let mut shares = BlockShares::new(1000);
    let mut take = |overrun: u64| {
        let Allowance { member, used, .. } = shares.allowance(Rules::NEWEST, |_| {});
        let left = member.saturating_sub(used.get(&1).copied().unwrap_or(0));
        shares.observe(&[(1, left + overrun)].into(), &BTreeMap::new());
        left
    };
    assert_eq!([0, 0, 0, 3000, 0, 0].map(&mut take), [2000, 1000, 1000, 1000, 0, 750]);
}

#[test]
fn a_leader_allows_only_as_much_work_as_has_lately_fitted_in_the_limit_on_nodes() {
    let mut shares = BlockShares::new(1000);
    let mut after = |work, node_bytes| {
        shares.observe_nodes(work, node_bytes);
        [Rules::V3, Rules::V4].map(|rules| shares.allowance(rules, |_| {}).block / 10_000)
    };
    assert_eq!(after(1000, 1_000_000), [200, 300]);
    assert_eq!(after(2_100_000, 38_000_000), [200, 199]);
    assert_eq!(after(1_000_000, 70_000_000), [200, 126]);
    assert_eq!(after(1_260_000, 10_000_000), [200, 300]);
}

#[test]
fn only_a_member_at_its_share_is_throttled_and_its_window_doubles_if_it_is_used() {
    let mut shares = BlockShares::new(1000);
    let unfitted = [(1, 1 << 20), (2, 1 << 20), (3, 500)].into();
    shares.observe_bytes(&[(1, 1000), (2, 999), (3, 1000)].into(), &[(3, 1000)].into(), &unfitted);
    assert_eq!(*shares.windows(), [(1, WINDOW_BYTES_MIN)].into());
    for _ in 0..7 {
        shares.observe_bytes(&[(1, 1000)].into(), &shares.windows().clone(), &BTreeMap::new());
    }
    assert!(shares.windows().is_empty());
}
