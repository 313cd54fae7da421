//! Keeps a faulty leader from filling every block log with junk: transactions that can get no receipt.
//!
//! A vote reads no state, so it cannot tell junk. The executor can, a moment later. A leader whose blocks have held too much
//! is *suspended*: only its empty blocks get a first vote. Servers need not agree on that, since a vote may always be
//! withheld, and a block that a quorum has voted for is fetched and judged like any other.
//!
//! A leader proposes before it has executed the newest blocks, and one of those may turn what it holds into junk. So its first
//! block with transactions after such a change is excused. An honest leader has executed the change before it fills another.
//!
//! A leader owes 1 ms for each byte of junk, and is suspended while it owes over 64 s. Restarts forget the debt. With a
//! member's help, a faulty leader can be excused for two blocks for each candidate, which takes 1 to 3 MB of that
//! member's quota.

use std::{collections::BTreeMap, time::Duration};
use troth_database::InVain;
use troth_model::{Height, Timestamp};

/// So in the long run a leader can order 1,000 bytes of junk a second.
const DEBT_PER_BYTE: Duration = Duration::from_millis(1);
/// A leader is suspended while its debt is greater.
const DEBT_MAX: Duration = Duration::from_secs(64);

#[derive(Default)]
pub struct Suspensions {
    /// The date of the last block that was executed.
    now: Timestamp,
    /// By leader, the date at which its debt will have run out.
    debt_ends: BTreeMap<u16, Timestamp>,
    /// By leader, its last block with transactions.
    last_filled: BTreeMap<u16, Height>,
}

impl Suspensions {
    /// Takes each final block with transactions, and returns the bytes of junk for which its leader is to blame.
    pub fn blame(&mut self, leader: u16, height: Height, in_vain: &InVain) -> usize {
        let previous = self.last_filled.insert(leader, height).unwrap_or_default();
        if in_vain.invalidated_at >= Some(previous) { 0 } else { in_vain.junk_bytes }
    }

    /// Takes each final block, once it has been executed.
    pub fn observe(&mut self, leader: u16, time: Timestamp, junk_bytes: usize) {
        self.now = time;
        let debt_end = self.debt_ends.entry(leader).or_default();
        *debt_end = time.max(*debt_end).after(DEBT_PER_BYTE * junk_bytes as u32);
        if let Some(time_left) = self.time_left(leader).filter(|_| junk_bytes > 0) {
            let seconds = time_left.as_secs();
            tracing::warn!(leader, junk_bytes, seconds, "a leader has ordered junk, and may propose only empty blocks");
        }
    }

    pub fn is_suspended(&self, leader: u16) -> bool {
        self.time_left(leader).is_some()
    }

    fn time_left(&self, leader: u16) -> Option<Duration> {
        self.debt_ends.get(&leader)?.since(self.now).checked_sub(DEBT_MAX)
    }
}

#[test]
fn a_leader_that_orders_all_the_junk_it_can_averages_a_thousand_bytes_a_second() {
    let mut suspensions = Suspensions::default();
    let day_s = 24 * 3600;
    let mut total = 0;
    for second in 0..day_s {
        let junk = if suspensions.is_suspended(1) { 0 } else { 4 << 20 };
        suspensions.observe(1, Timestamp(1000 * second as u64), junk);
        assert!(!suspensions.is_suspended(2));
        total += junk;
    }
    assert!((1000 * day_s..1000 * day_s + 64_000 + (4 << 20)).contains(&total), "{total}");
}

#[test]
fn one_change_excuses_one_block_of_each_leader() {
    let mut suspensions = Suspensions::default();
    let mut blame = |leader, height, changed: Option<u64>| {
        let in_vain = InVain { junk_bytes: 9, invalidated_at: changed.map(Height), ..InVain::default() };
        suspensions.blame(leader, Height(height), &in_vain)
    };
    assert_eq!([blame(0, 4, None), blame(1, 5, None)], [9, 9]);
    assert_eq!([blame(0, 8, Some(5)), blame(1, 9, Some(5))], [0, 0]);
    assert_eq!([blame(0, 12, Some(5)), blame(1, 13, Some(5))], [9, 9]);
}
