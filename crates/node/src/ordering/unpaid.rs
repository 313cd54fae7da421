//! Bounds the bytes that a leader logs of transactions which get no receipt, and for which no member pays.
//!
//! An honest leader orders such bytes when transactions cost more than it expected, or a key or a quota has just ended. A faulty
//! one does so whenever it likes, and execution cannot tell them apart.
//!
//! So each leader has an allowance for each member, which only its own blocks can use up. An honest leader never has more of a
//! member's bytes under way than it has left, and voters count what goes well beyond that as junk. A faulty leader can therefore
//! neither spend a member's quota, nor narrow what the other leaders take of that member.

use std::collections::BTreeMap;
use troth_model::{Height, Timestamp};

type BytesByMember = BTreeMap<i64, usize>;

/// What a leader allows itself. It holds two whole blocks, so it limits no member whose transactions have got receipts.
const OWN_LIMIT: Limit = Limit { bytes: 8 << 20, bytes_per_second: 250 };
/// What voters allow it. That is more, since a leader forgets its own debts when it restarts.
const VOTERS_LIMIT: Limit = Limit { bytes: 24 << 20, bytes_per_second: 500 };

#[derive(Clone, Copy)]
struct Limit {
    bytes: usize,
    bytes_per_second: u64,
}

/// One leader's unpaid bytes, less those that time and the same member's included bytes have made up for.
#[derive(Default)]
struct Debts {
    by_member: BytesByMember,
    second: u64,
}

impl Debts {
    /// Takes one of the leader's blocks, and returns by how many bytes it has gone over the `limit`.
    fn observe(&mut self, limit: Limit, time: Timestamp, included: &BytesByMember, unpaid: &BytesByMember) -> usize {
        let second = self.second.max(time.0 / 1000);
        let forgiven = (second - self.second).saturating_mul(limit.bytes_per_second) as usize;
        self.second = second;
        self.by_member.values_mut().for_each(|debt| *debt = debt.saturating_sub(forgiven));
        for (&member, bytes) in unpaid {
            *self.by_member.entry(member).or_default() += bytes;
        }
        let mut excess = 0;
        self.by_member.retain(|member, debt| {
            *debt = debt.saturating_sub(included.get(member).copied().unwrap_or(0));
            excess += debt.saturating_sub(limit.bytes);
            *debt = limit.bytes.min(*debt);
            *debt > 0
        });
        excess
    }
}

#[derive(Default)]
pub struct UnpaidBytes {
    by_leader: BTreeMap<u16, Debts>,
    own: Debts,
    /// What this server has proposed at heights that it has not executed yet.
    under_way: BTreeMap<Height, BytesByMember>,
}

/// A final block that has been executed.
pub struct Observed<'a> {
    pub height: Height,
    pub time: Timestamp,
    pub leader: u16,
    pub included: &'a BytesByMember,
    pub unpaid: &'a BytesByMember,
}

impl UnpaidBytes {
    /// Takes each block, and returns the bytes that count as its leader's junk. This server's number is `server`.
    pub fn observe(&mut self, server: u16, Observed { height, time, leader, included, unpaid }: Observed) -> usize {
        self.under_way.retain(|proposed, _| *proposed > height);
        if leader == server {
            self.own.observe(OWN_LIMIT, time, included, unpaid);
        }
        self.by_leader.entry(leader).or_default().observe(VOTERS_LIMIT, time, included, unpaid)
    }

    /// Only one of the blocks that are proposed at a height can become final, so the greatest counts.
    pub fn note_proposed(&mut self, height: Height, bytes: &BytesByMember) {
        for (&member, &bytes) in bytes {
            let most = self.under_way.entry(height).or_default().entry(member).or_default();
            *most = bytes.max(*most);
        }
    }

    /// Returns how many bytes this server may propose at `height`, for each member that has less than the whole allowance.
    pub fn room(&self, height: Height) -> BytesByMember {
        let mut room = BytesByMember::new();
        let earlier = self.under_way.range(..height).map(|(_, bytes)| bytes);
        for (&member, &bytes) in earlier.chain([&self.own.by_member]).flatten() {
            let left = room.entry(member).or_insert(OWN_LIMIT.bytes);
            *left = left.saturating_sub(bytes);
        }
        room
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK: usize = 4 << 20;

    /// Has `leader`'s block at this height, and as many seconds after 1970, waste so many of member 1's bytes.
    fn waste(accounts: &mut UnpaidBytes, leader: u16, height: u64, bytes: usize) -> usize {
        let (included, unpaid) = (&BytesByMember::new(), &[(1, bytes)].into());
        accounts
            .observe(0, Observed { height: Height(height), time: Timestamp(1000 * height), leader, included, unpaid })
    }

    #[test]
    fn a_faulty_leader_soon_orders_junk_and_narrows_no_other_leaders_room() {
        let mut accounts = UnpaidBytes::default();
        let junk = Vec::from_iter((1..=8).map(|height| waste(&mut accounts, 1, height, BLOCK)));
        assert_eq!(junk[..6], [0; 6]);
        assert!(junk[7] > BLOCK - 1000, "{junk:?}");
        assert!(accounts.room(Height(9)).is_empty());
        assert_eq!(waste(&mut accounts, 2, 9, BLOCK), 0);
    }

    #[test]
    fn an_honest_leader_is_never_blamed_even_if_nothing_fits_and_it_restarts_every_day() {
        let (mut leader, mut voter) = (UnpaidBytes::default(), UnpaidBytes::default());
        let mut proposed = BTreeMap::new();
        for height in 1..3 * 86_400 {
            if height % 86_400 == 0 {
                leader = UnpaidBytes::default();
            }
            let bytes = leader.room(Height(height)).get(&1).map_or(BLOCK, |room| BLOCK.min(*room));
            leader.note_proposed(Height(height), &[(1, bytes)].into());
            proposed.insert(height, bytes);
            // Execution is two blocks behind.
            if let Some(bytes) = proposed.remove(&height.wrapping_sub(2)) {
                waste(&mut leader, 0, height - 2, bytes);
                assert_eq!(waste(&mut voter, 0, height - 2, bytes), 0, "at {height}");
            }
        }
    }

    #[test]
    fn included_bytes_and_time_give_the_room_back() {
        let mut accounts = UnpaidBytes::default();
        waste(&mut accounts, 0, 1, OWN_LIMIT.bytes);
        assert_eq!(accounts.room(Height(2))[&1], 0);
        waste(&mut accounts, 0, 5, 0);
        assert_eq!(accounts.room(Height(6))[&1], 1000);
        let (included, unpaid) = (&[(1, 1000)].into(), &BytesByMember::new());
        accounts.observe(0, Observed { height: Height(6), time: Timestamp(5000), leader: 0, included, unpaid });
        assert_eq!(accounts.room(Height(7))[&1], 2000);
    }
}
